# G8: after a forward was removed, a running client made a second volume

Found by independent testing of the Go client on 5b613b91.

## How it showed

`/films` was removed from the second cell, its forward was unlinked, and it was made in the first. An older client got `NOT_FOUND`, and made another in the second.

## Cause

`followForwards` began at the remembered cell, and took a name that was missing there for one that was free and at home.

## Fix

The client remembers the entry's inode, and trusts its memory only while that entry is there. Otherwise it begins at the first cell. A path whose top-level name is missing in another cell is checked so too (`checkHome`).

## Cost, and what remains

A name that is free costs reads of the first cell, and gives `NO_MAJORITY` while that is down, as it does for a new client.

Paths below a remembered name still go straight to its cell. So if an administrator unlinks a forward by gRPC while its volume exists, or a stray is then made in the former home, a running client goes on using that.
Only a gateway's refusal to remove a forward that still counts would close this. [TE7](TE7-moved-forward.md) brought that.

## Test

`TestAClientFindsAVolumeWhoseForwardWasRemoved`.

## Attacked

Its script passes with and without its trigger. A reading of the change for names that have moved twice found nothing more.

# G4: a short pause led a client to a stray for good

Found by independent testing of the Go client on 5b613b91.

## How it showed

The first cell was paused for 0.6 s as a client first used `/films`. It took root's stray of that name in the second cell, and wrote there ever after.

## Cause

`showsHome` took "no other user can have made it" for "it is the home". An administrator, or the user herself, can make a stray too.

## Fix

Outside the first cell only a voucher is believed, and gateways vouch for every volume. The client no longer asks that the root be sticky, since gateways refuse a user's write of the vouchers whatever its mode.
To check a guess once the first cell is back was rejected: writes would have gone to the stray meanwhile.

## Cost, and what remains

Each new volume outside the first cell waits for its voucher. While the first cell is down, a client that has yet to use a name waits for that cell in these cases, where it once believed a closed directory or root:

- The cell has over 4,096 volumes, and this one has no voucher.
- The entry is no directory.
- No upgraded gateway has swept yet, which takes a minute; or the root is locked and the cell still follows rules 5.

## Test

`TestNoStrayIsBelievedForItsOwnerOrForAClosedRoot`. `TestTheOtherCellsServeWithoutTheFirst` now depends on the new vouchers.

## Attacked

Its script passes with and without its trigger. Volumes were also made and renamed through a mount, and sought by new clients with the first cell cut off. A root of mode 711 showed [RG3](RG3-unreadable-root.md).

# N5. One user made an administrator's calls by number fail

## How it showed

A user made files with short backlinks behind 100,000 names of the same prefix. Of an administrator's 64 calls by those numbers, some got `OVERLOADED`.

## Cause

To find such a file, a gateway lists every name with the prefix, and nothing bounds those.

## Fix

The gateway drops `Prefix` from the requests of anybody but an administrator, so their files have whole backlinks. No reply to a user shows the difference.
No command and no mount sends a `Prefix`, and the typed API has none, so a shared mount gives its users no way round.

More patience, or one listing for many searches, would only raise the number of names that it takes, so neither was built.

## Left open, as N5a

Short backlinks that exist, or that an administrator gives in a directory where a user can add names, are still searched for in that way. A cure needs a rule that bounds the names behind one.

## Cost

A user's bulk deposit by the Go client keeps each name twice, as every file does that is made by a command or a mount. That was not measured. The lab fills as an administrator, and is unchanged.

## Test

`TestShortBacklinksCannotFailAnAdministratorsCallsByNumber`, in `test/`, and `gateway.TestAUsersPrefixIsDropped`.
Three tests of the gateway's search, and that of the first API, now have an administrator make the user's file, so that they still search.

## Attacked

By reading, no route lets a user's `Prefix` through. But a file that keeps moving ends a search with `OVERLOADED` too, and one such answer ended a whole collection.
`collect` now keeps that file's blobs, counts them, and goes on (`blob.TestAFileThatCannotBeFoundStopsNoCollection`). The calls by number themselves still fail, so N5a stays open.

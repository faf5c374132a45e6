# M5 and M13: a default retention sealed a file too soon, or a close stored nothing

Rules 5 have replaced this fix, and cured what it left: see [M5a](M5a-drafts.md).

## How it showed

Beneath a default retention:

- M13: `{ echo one; echo progress >&2; echo two; } > log` left only `one`, locked for the whole period. Any reader's `fsync` sealed a file too.
- M5: a child's `close` returned 0 with the store full, and the file stayed empty.

A vault has neither bug, since a save does not lock a file there. Default retention still exists beside vaults.

## Cause

The cell seals such a file with its first contents, so the mount must choose the one close at which to save. It chose the opener's first, which is neither
always the last nor the only one that counts.

## Fix

Every writer's close saves, unless the save would seal the file and some process still has a descriptor that can write it. The kernel says which close was the
last only after it has returned, so `sealing.go` looks in `/proc`. It uses `AT_STATX_DONT_SYNC`, and so asks no file system's server, its own included. A reader's
`fsync` or unlock, and the release of one writer among several, seal nothing.

## What remains

Under these rules a file cannot be stored without being sealed, so a close that is not the last stores nothing, and it is the last that reports a failure.
`/proc` can err in two ways:

| | Result |
|---|---|
| The search takes more than 3 s. | The close returns 0, and the release saves the file. |
| A writer is not to be seen: it is outside the mount's PID namespace, hidden from a mount that is not root's, has only a mapping, or its descriptor is in a socket. | Another's close seals the file, and that writer then gets `EPERM`. |

The whole cure is a rule that seals when the last handle for writing is closed, and not at a save. It needs a new version of the rules in every variant.

## Cost

The last close of each new file beneath a default retention reads the descriptors of every process twice. A process that keeps an inherited descriptor delays the save until it closes it.

## Test

`sealing_test.go` in `internal/tools/mount` runs each case beneath a default retention, where it fails without the fix, and in a vault.

## Attacked

The original reproductions pass. `TestEveryCloseStoresBeneathADefaultRetention` and `TestAWriterThatProcDoesNotShowIsNotSealedOut`, with the build tag `known`, show what remains.
On a busy machine the search took 0.13 s, and 0.47 s with 15,000 more descriptors. So about 130,000, which any user may open, should make it run out of time;
every last close then returns 0 before the file is stored. The test of a child's close gives the search a minute, so that other processes cannot make it fail.

A third reader read that change to the test. By reading, it demands the same of a search that finishes, and no longer shows that one finishes in the time that a mount gives it.

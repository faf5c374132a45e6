# M5b: a file could be changed just after its last close

## How it showed

Under rules 5, beneath a default retention, `echo a > f; echo b >> f` or a `chmod` could succeed, though `f` had no writer left.

## Cause

The cell seals a draft when its last write handle is closed. The mount closes that at the kernel's release, which nobody waits for.

## Fix

An open for writing, a change of attributes or xattrs, a link and `access(W_OK)` of a file that has a default first wait for the releases of its writers (`awaitSealing`).
Linux queues a release before the `close` returns, and root's mount notes it before it takes the next request, so nothing overtakes it there.
go-fuse's own server, which a mount without a loop device uses, takes requests side by side. So if every writer has had a `close`, the call also waits up to 100 ms for a release to appear.

## What remains

Another machine can change the file until the release has reached the cell. So can the same machine if a release takes more than 100 ms to appear:
without a loop device, or while 256 reads or writes of pages are waiting, behind which Linux holds it back. Nothing that was saved is lost unseen, and the file cannot be moved or removed meanwhile.

A mount cannot close the handle before `close` returns, since a flush does not say whether it is the last, and a sealed file cannot be opened again. Guessing was the [earlier fix](M5-sealing-by-the-last-close.md), and sealed files half written.
Refusing every second open for writing would break `exec 3>> f; echo one >> f`, and `chmod` cannot be told from the `fchmod` that `cp -a` needs.

## Cost

Those calls wait 100 ms for an unsealed file whose writers have each closed one descriptor and kept another, as a shell's redirection does.

## Test

`TestAFileIsSealedOnceItsLastCloseHasReturned`. `TestAnotherMountFindsAFileSealedOnceItsCloseHasReturned`, with the build tag `known`, shows what remains.

## Closed by deleting default retention

M5b, M5c, M23a and K38 all follow from locking a file at its last close, which Linux reports only afterwards. A vault locks after a settling time, and has none of them.
So the mount now refuses writes beneath a default retention, and `sealing.go` and `rules4.go` are gone. The tests that nothing is locked half written now run in a vault (`deposit_test.go`).

**Under [rules 6](../rules-6.md).** Default retention is gone, and with it drafts (M5b, M23a, K38) ([the move](../moving-to-rules-6.md)).

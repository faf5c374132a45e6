# TB2: a write under a lost lock was saved later

## Who found it

Independent testing of mounts on several cells and buckets, on 5b613b91.

## How it showed

A mount was cut off, a `close` failed, and the program gave up its lock. The append was saved when the link returned, under the next holder's lock.

## Cause

The release was still trying to save. `forgetLostLeases` passed over a file with no open writer, and forgot the lease that would have stopped it.

## Fix

It also waits for, and drops, a draft that has no writer left.

## Cost

Giving up a lost lock may wait for such a release, for as long as that waits for the cell.

## What remains

By the code, another thread's change of a name that is still being tried when the lock is given up can take effect afterwards. So can a release's save after a lock on another file was given up normally.

## Test

`TestAReleaseSavesNothingThatWasWrittenUnderALostLock` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.

## The second fix

An unlock waits for each change that its user began while the lock was held: a call of another thread, a save, or a release (`attempts.go`).
To wait for all of the user's changes would let one call to a cell that is down delay every unlock. To fail them would fail programs that have nothing to do with the lock.

A change that has ended in `EIO` may still lie in a gateway. The client now follows it with the probe that it had for opens, and no lease is released until that is answered. After 30 s the mount ends its session, which fences the change.
Ending the session at once was rejected, since it costs all other users their locks.

What the locker's own process wrote through a mapping of another file, and cannot be saved, is dropped, and the unlock fails. It used to be saved later. Another process's is still tried again: nothing shows that the lock guards it, and nobody could be told of the loss.

Tests: those of `attempts_test.go`, and `TestALockFileIsNotGivenUpInSilenceBeforeWhatWasMappedIsSaved`.

## The second fix, attacked

The drop lost writes that 0.6.0 kept, when the store was away for 2 s. A lock that ended by `close` or exit told nobody, and an unlock dropped the writes of a mapping that was still in use.

| Option | Verdict |
|---|---|
| Try again later, as 0.6.0 did. | The save lands under the next holder's lock. |
| Have the `close` wait. | A process could not exit while its quota is full. |
| End the lock here, and keep its lease until the file is saved. | Chosen. This machine shows the unsaved changes, so only others need wait. |

Only the opener's own unlock still drops, and only what nobody has open or mapped. The lease is also kept for a file that another process of the user opened under the lock, which ends that remainder for `flock(1)`.
To keep it for all of the user's files would let one that is over its quota stop each of her locks on every other machine.

Tests: `TestALockThatNobodyCanBeToldAboutLastsUntilWhatWasMappedIsSaved` and `TestAFailedUnlockDropsNothingThatIsStillMapped`.

## A lock that never ended

Only a release tried the save again. If the mount could not see a mapping that was still there, none came, and other machines got no lock until that ended, though the store was back. The wait for the save now makes its own tries.

Test: `TestALockThatOutlastsAHiddenMappingEndsOnceTheStoreIsBack`.

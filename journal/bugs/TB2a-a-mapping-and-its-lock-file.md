# TB2a: a mapped file was saved after its lock file was unlocked

## Who found it

It was suspected by the author of the fix for TB2, and then shown by a test.

## How it showed

A program locked one file, and wrote another through a mapping whose descriptor it had closed. With the store away, the unlock succeeded, and the writes were saved later.

## Cause

Only the release saves such a file, and an unlock saved only its own.

## Fix

Giving up an exclusive lock first saves what Linux has handed over of that user's closed mappings. If that fails, the call gives `EIO` to the process that opened the file.

## Cost

Such an unlock waits for those saves.

## What remains

After the error the mount still keeps trying, since dropping the writes would lose those of a program that never meant the lock for them. They then merge or conflict like any others.
Before Linux 6.18 the pages may come only after the unlock.

## Test

`TestALockFileIsNotGivenUpInSilenceBeforeWhatWasMappedIsSaved` in `internal/tools/mount`. It fails without the fix.

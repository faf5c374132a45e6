# An `admit` that lost rounds let a revoked certificate in again

## Who found it

A reading of the fix of J54, and then a script on a9c50f9f.

## How it showed

An administrator was revoked while one of three machines was away. The others' disks were rolled back, and after `admit --accept-loss` she made a directory.

## Cause

Only `recover` read the folder's notes of revocations.

## Fix

`admit --accept-loss` repeats them in its cell, if its configuration is that of the authority's folder, and fails if it cannot. The cell serves for a moment before that. An `admit` from elsewhere repeats none, so a revocation is then lost like any write.

## Cost

One order for each revocation that was ever noted. If there is any, the command fails unless the cell answers within a minute, although the admission holds.

## Test

`TestAnAdmissionRepeatsTheRevocationsThatTheFolderHasNoted` in `test/`, which fails without the fix.

The moment in which the cell served first is now [closed](../revocations-before-serving.md).

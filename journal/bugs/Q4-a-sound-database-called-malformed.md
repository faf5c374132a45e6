# Q4: SQLite called a sound database malformed

## Who found it

Independent testing of every promise on 5b613b91.

## How it showed

After a pause of 18 s in a transaction, the next `SELECT` gave `SQLITE_CORRUPT`.

## Cause

A read under a lost lock gave `EIO`, which SQLite takes for damage.

## Fix

It gives `ESTALE`, and the log says why.

## Cost

None.

## What remains

A read while the store is away still gives `EIO`, as the manual promises and as a local disk that is away does.

## Test

`TestAReadUnderALostLockDoesNotCallTheFileDamaged` in `internal/tools/mount`. It fails without the fix.

## Attacked

The change was read, and the reproduction passes with and without its trigger.

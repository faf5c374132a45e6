# C13: with several cells, a true condition was answered as false

## How it showed

With a stale map, or through a symlink to another cell, a write on the condition of the file's present version got `VERSION_MISMATCH`, and one fenced by a lease on the same path got `CROSS_VOLUME`.

## Cause

The client refused a number of another cell by itself, going by the cell that it only guessed the path to lead to.

## Fix

Before such a refusal it follows the forwards and symlinks of the path, as it does after `NOT_FOUND`. The refusal stands only if the path stays in that cell.

## Cost

Such a write takes a few reads more.

## Test

`client.TestAConditionalWriteFindsItsCell`, which fails without the fix.

## Attacked

The original reproduction passes, and the test fails with the fix taken out. The rest was attacked only by reading, and nothing was found.

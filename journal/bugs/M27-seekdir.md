# M27: `seekdir` skipped entries that exist

## How it showed

After 20 early entries were removed, going back to the 10th position and then on to the 300th resumed at the 320th entry.

## Cause

A listing forgot the names of all later positions when it went back, and then counted afresh.

## Fix

A position keeps its name until the listing starts again from 0. An entry that was made between two marked names has no position, and is left out, as POSIX allows for one made after `opendir`.

## Cost

None was found. `seekdir` to 0 cannot be told from `rewinddir`, and still forgets the positions.

## Test

`TestAListingsPositionsOutlastRemovals` in `internal/tools/mount`. It fails without the fix.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.

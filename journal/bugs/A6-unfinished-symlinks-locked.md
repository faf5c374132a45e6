# A6: an interrupted `put` had a vault lock unfinished symlinks

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. Symlinks kept root as their owner and the deposit's time, and every later `put` failed with `RETAINED`.

## Cause

Such an entry was made under its real name, and given its attributes by a later write.

## Fix

It is finished under a partial name. In a vault the making, the attributes and the rename leave in one frame, and any part that failed is repeated though the run has been stopped.

## Cost

One more write for each. If the cell delays a part of that frame and `put` is killed just then, a vault can still lock the entry as it is. To end that, the rules would have to let the making carry the attributes.

## Test

In `client/archive`, and failing without the fix: `TestAnInterruptedPutLeavesNoUnfinishedSymlinkOrFIFO`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. Symlinks went into a held vault while a mount listed it, and by a run that was killed and resumed.

# A24: a resumed `verify` passed files that it never read

## How it showed

It was found by independent testing of the commands on 5b613b91. After a hold on the root, or with another tree at the path, `--resume` and `--every` said "0 bad" of a damaged tree.

## Cause

Any checkpoint under the path's name was trusted.

## Fix

A checkpoint has the top's inode, and is used only after a write to its record has succeeded. The part before it is listed again, and what is new there by its ctime is read. A checkpoint passes no directory that could not be listed, and no bad file that is not in the set.

One case remains: an old directory that is moved to before the point, and then gains or loses an entry, looks like one that was always there. Its old files wait for the next run. Reading all beneath every changed directory would keep a schedule that is often restarted from ever ending.

## Cost

A resumed run lists the whole tree. A checkpoint of 0.5.0 is not resumed.

## Test

Failing without the fix: `TestAResumedVerifyReadsWhatHasTakenAPathSince` and `TestVerifyResumesNoCheckpointThatAHoldHasFrozen`, in `client/archive`.

## Attacked

Two cases are open, and both end with "0 bad" and exit 0: the moved directory above, and a run that ends under a hold on the root, whose checkpoint is resumed once the hold is lifted.

# RC4. A mark that another history had released was missed for good

Found by independent testing of the fixes to the content store.

## How it showed

Two copies of a cluster shared a store. One exported, the other ran `collect`, and the first released its mark. In the other, the mark was then missing, so `store set` refused a whole store. A missing mark also spares every blob.

## Cause

The fix of [Y24](Y24-a-mark-that-a-copy-lacks.md) brought it. `collect` puts every finished mark on its own roll, and a release left no sign in the store.

## Fix

A release leaves an empty `released-ID`. A mark with one is not missing, and `collect` takes it off the roll.

The program of 0.5.0 leaves none, and nor does a release in a store that is full. The store then looks like a copy from before the export, so the mark must still be released a second time.

## Cost

One empty object stays for each released mark.

## Test

`blob.TestAMarkThatAnotherHistoryHasReleasedIsNotMissed`.

# RJ3: two files with no name did not outlast a pause

## Who found it

Independent testing of the fixes to the mount's contents, on 511f982f.

## How it showed

After a pause of 18 s, two descriptors got `ESTALE`. One's file had been saved without a name through another, which was closed since. The other's mount had once lost both sessions, to `revoke`.

## Cause

Only the handle that saved was given an anchor, and a lost anchor was never replaced.

## Fix

A save anchors each handle of the file that needs it, and so does the opening again after a loss.

## Cost

Two more writes to the cell for each such descriptor.

## Test

`TestASaveWithoutANameKeepsTheFileForEveryDescriptor` and `TestAFileIsAnchoredAgainAfterBothSessionsHaveEnded` in `internal/tools/mount`, seen to fail without the fix.

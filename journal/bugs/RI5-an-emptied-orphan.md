# RI5: a file that was emptied after its removal came back empty

## How it showed

Independent testing of the redesigned `undelete` found it. A file was removed while it was open, and truncated through its descriptor. `trash` listed its bytes, and `undelete` brought back none, with exit 0.

## Cause

J7's fix gives such a file the contents that were saved last, whatever they are.

## Fix

If those are empty, it comes back as it was removed.

## Cost

None.

## Test

In `client/archive`, and failing without the fix: `TestAFileThatWasEmptiedAfterItsRemovalComesBackAsItWasRemoved`.

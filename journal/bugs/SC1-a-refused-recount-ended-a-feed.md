# SC1: a refused recount ended the owner's feed

## How it showed

Independent testing of rules 7 on 207b3a69 found it. An administrator whose uid is not 0 ran `quota recount` on a volume of that uid. It was refused, but the owner's reader got `CURSOR_EXPIRED`, and lost her unread events. No release has it.

## Cause

The fix of TI3 has the count watch with the gid `NoGroup`. To an owner's feed that is another set of groups, so the `Watch` replaced it. The cell refused only the later `SetUsage`.

## Fix

The count refuses anybody but an operator before it watches. That costs nothing, since nobody else could finish one.

## Test

`ledgerline.TestARefusedCountLeavesTheOwnersFeed`, which fails without the fix.

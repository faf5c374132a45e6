# SB2: a `Link` to a taken top-level name heeded a `Rename`'s guards

## Who found it

Independent testing of the fix of [TJ2](TJ2-a-missing-source-gave-exists.md) on de463a2e.

## How it showed

With several cells, such a `Link` with `IfTarget` gave `VERSION_MISMATCH`. One cell ignores that field, and gives `EXISTS`.

## Cause

That fix checked the target's guards for both operations.

## Fix

Only a `Rename` checks them.

## Cost

None.

## Test

A case in `TestAMissingSourceCountsBeforeATakenTopLevelName`, which fails without the fix.

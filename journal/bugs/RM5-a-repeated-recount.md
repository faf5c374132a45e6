# RM5: a repeated recount lacked the removed files that were open

## Who found it

Independent testing of the fix of N1b.

## How it showed

A recount failed to copy the cell. The next exited 0, with 7,000 bytes of 12,000.

## Cause

The copy was spared if the count confirmed the figure, which the failed run had set.

## Fix

Every recount surveys a copy.

## Cost

A copy of the cell also where the figure was right.

## Test

`ledgerline.TestARecountMendsOneThatEndedBeforeItsSurvey`.

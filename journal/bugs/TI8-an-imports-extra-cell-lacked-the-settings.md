# TI8: an import's extra cell lacked the cluster's settings

## How it showed

Independent testing of the operator's tools on a8b21141 found it. A cell that the backup lacked kept its trash for a week, and took retentions beyond the longest term.

## Cause

It was marked as neither imported nor added, so it inherited nothing.

## Fix

It counts as added.

## Cost

It first serves once the first cell does.

## Test

`TestACellThatTheBackupLacksInheritsAsAnAddedOneDoes` in `cmd/ledgerline`.

## Attacked

A backup of two cells went onto three, with one machine of three not seeded. No read missed a volume while they started. The third cell had the trash's period, drew new numbers, and refused another cell's name.

# TF6: `store set` accepted a copy with half a mark

## How it showed

Independent testing of the operator's commands on 1bceb6ac found it. The copy was made during an export, and the restored backup could not read a file.

## Cause

A mark whose first part was there counted as unfinished, and nothing of such a mark is checked.

## Fix

Only finished marks are on the cell's roll. So one of those that a store shows unfinished counts as missing.

## Cost

None.

## Test

`TestACopyFromTheMiddleOfAnExportIsRefused`.

## Attacked

The change was read, and its script passed with and without the trigger.

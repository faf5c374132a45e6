# Y25, Y22: overwrites within the hour were kept for two hours, and not counted

## How it showed

Independent testing of the trash on 5b613b91 found both. A good save that was spoilt within the hour was collected, and `undelete` gave an older draft (Y25). Sixty overwrites filled the store with fifteen times the trash's limit (Y22).

## Cause

Rules 6 gave the second and later overwrites of a span a record of their own kind, with a short deadline and no charge.

## Fix

[Rules 7](../rules-7.md) have only one kind. Every overwrite is kept for the period, and counts.

Keeping only each hour's last contents was rejected: two bad saves in a row would still lose the good one. So was a short deadline for the saves of one handle, since a database is spoilt through the handle that it has had open all day.

## Cost

A file that is saved often is kept whole for each save: for 168 hours, where it was one or two. A database of 10 MB that commits once a second takes 6 TB, against 72 GB. That is arithmetic. In a volume with a quota its writer now meets the trash's limit, and gets `NO_SPACE`. A cell has the fix only once it is switched.

## Test

`spec/cases/20-overwrites.txt`, beside `20-trash.txt`, which shows rules 6.

# H10: a hold froze the first half of a deposit

## How it showed

Independent testing of security on 5b613b91 found it. A file was made, its vault was held, and its first `fsync` froze it.

## Cause

The rule looked at the present size, and not at the size when the hold was placed.

## Fix

[Rules 7](../rules-7.md) note in the node the write that gave a file contents under a hold, and only a later hold freezes it. The file's version would not do in its place, since closing stamps a frozen file.

## Cost

Up to eight bytes for each file that is deposited under a hold. A cell has the fix only once it is switched.

## Test

`spec/cases/11-filled.txt`, which shows both versions.

## Attacked

The change was read, and its script passed with and without the trigger.

# Y18: `undelete` did not say that an overwrite had left no record

## How it showed

Independent testing of the trash on 5b613b91 found it. Empty files were overwritten. `undelete --since --replace` exited 0, and left them spoilt.

## Cause

Rules 6 put no record for a file without contents.

## Fix

Where there is a record of an empty file, it comes back. Where there is none, a file that existed at the time, and whose earliest known state was written later, is named and left alone. See [the design](../undelete.md).

## Cost

Setting a file's mtime alone to the present looks the same. It is named too, unless the caller sees the whole trash, the rules record every overwrite, and the time is within the period.

## Test

In `client/archive`, and failing without the fix: `TestAnOverwriteThatLeftNoRecordIsNamed`. When rules 6 were dropped, `TestAnOverwriteThatLeftNoRecordIsNamedAfterTheSwitch` took over its cases.

## Attacked

On rules 7 its script passes, with and without its trigger. Redirections found RI1, and new copies RI4. An empty file that a shell overwrote comes back with the mtime of that `O_TRUNC`, which leaves no record.

# Y18a: an overwrite from before the switch is passed over in silence

## Who found it

A reading of the fix of [Y18](Y18-an-overwrite-without-a-record.md), and then a script on a9c50f9f.

## How it showed

An empty file was written under 0.5.0. After the switch to rules 7, `undelete --since --replace` left it as it was, and exited 0. Before the switch it named the file.

## Cause

`undelete` trusts a cell of rules 7 to have recorded every overwrite, and no cell tells when it was switched.

## Fix

At first there was none. Without that trust, every file whose mtime was set would fail a run for good ([RI4](RI4-a-new-copy-with-an-old-atime.md)), to cover one period after the switch. A fix needs the time of the switch in the cell's status.

Rules 8 note the time of their own switch, which bounds that one. The trust now needs evidence. See [the design](../undelete-and-missing-records.md).

## Cost

For a time before the switch, a quiet cell names a file whose mtime alone was set.

## Test

`archive.TestAnOverwriteThatLeftNoRecordIsNamedAfterTheSwitch`.

# Q2: `status` hid a lost file from a distant administrator

## How it showed

It was found by independent testing of the commands on 5b613b91. With 24 verified paths and 100 ms to the cell, it said "healthy".

## Cause

The records were read one after another within 2 s, and the error was dropped. The console allowed 1 s.

## Fix

They are read side by side within 15 s, and a failure is an alarm. The console reads beside its polling, and exports no 0 that it is not sure of.

## Cost

`status` can wait longer for a cell that votes but does not answer.

## Test

Failing without the fix: `TestAStatusThatCannotReadTheFindingsRaisesAnAlarm`, in `cmd/ledgerline`, and `TestAConsoleThatCannotReadTheFindingsDoesNotSayThatThereAreNone`, in `internal/tools/console`.

## Attacked

Pausing each gateway and monitor in turn raised no false alarm. The sums of the trash still drop their errors, but a slow link did not show that: at 2.1 s `status` does not connect.

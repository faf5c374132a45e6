# SD11: a killed helper left a whole file unlocked

## Who found it

Independent testing of the fixes of CLI5 and J85.

## How it showed

A program filled a mapped deposit, ran a helper by Python's `subprocess`, and ended that with SIGTERM. The file was closed without an error, and never locked. 0.7.0 locked it.

## Cause

The child closes its copy of the descriptor before its `exec`, when it still has the mapping. So CLI5's fix watched it, and counted its death long after it had become another program.

## Fix

The mount looks at a watched child again after 1 ms, and then at doubling intervals of up to a second. It stops watching one that runs another program and has neither a descriptor nor a mapping.
A helper that is killed before that look still leaves a part, which can be finished. Its exit status does not show whether it had got as far as `exec`.

## Cost

One read of `/proc` a second for each forked process that has a deposit mapped.

## Test

`TestAKilledHelperLeavesAMappedDepositWhole` in `internal/front/mount`.

# J20: two commands worked under one exclusive lease

## Who found it

A reading of the journal, and then a script on 5b613b91.

## How it showed

The command went on if holder and supervisor were both stopped, or both killed beneath another `lease hold`.

## Cause

Only those two processes kept the deadline. A nested command was traced by the outer supervisor, so its own could not trace it.

## Fix

A kernel timer kills the supervisor at the deadline, and so all that it traces. The command is started with `CLONE_UNTRACED`, so each supervisor traces its own. A command that cannot be traced is not run.

## Cost

`lease hold` runs no command where ptrace is forbidden. A supervisor that stays stopped loses its command, even if the lease is still renewed.

## Test

`TestNothingThatACommandStartedOutlivesItsLease` ("both are stopped") and `TestNothingOutlivesANestedHolderAndItsSupervisor` in `cmd/ledgerline`.

## Attacked

The change was read, and its script passed with and without the trigger. Nested holders, and commands that fail or cannot start, behaved.

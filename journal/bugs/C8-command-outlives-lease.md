# C8: `lease hold` left its command running after the lease had gone

## How it showed

The command was a script that ran one program. When the holder was cut off, or got SIGTERM or SIGKILL, the program went on working while another had the exclusive lease.

## Cause

The holder killed only its direct child, and nothing if it was killed or stopped itself.

## Fix

The command runs under a supervisor (`internal/tools/supervisor`), which inherits all its orphans and has a process group of its own. The holder keeps sending it the lease's deadline.
The supervisor kills every descendant a fifth of the TTL, or at most a second, before that deadline, and at once when the holder goes. If the supervisor is killed, the holder kills them.
The lease is released only when none is left. The command stays in the holder's process group, so it keeps the terminal.

## Cost

A command is killed that much sooner when renewals fail. `lease hold` now waits for what the command left in the background.
Only the fencing token protects against work handed to a daemon that the command did not start.

## Test

`TestNothingThatACommandStartedOutlivesItsLease`, in seven ways, and `TestALeaseIsHeldUntilWhatItsCommandStartedHasFinished`, in `cmd/ledgerline`. Both fail without the fix.

## Attacked

The original reproduction passes, and the test fails with the fix taken out. On a terminal the command can read, and Ctrl-C ends it.

Found and fixed: the supervisor's pipes took descriptors 3 and 4, so `lease hold ... 3>log` no longer gave the command its file (`TestACommandUnderALeaseInheritsItsCallersFiles`).
If holder and supervisor were killed together, what the command started went on. That was [C8a](C8a-holder-and-supervisor-killed-together.md).

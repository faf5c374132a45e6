# TK3: after a long outage, a vault did not lock a repeated deposit

## Who found it

Independent testing of the mount. 0.5.0 has it too.

## How it showed

The cell stood still for 40 s during some copies into a vault. Those that failed were repeated, and succeeded. They could be overwritten until the mount ended.

## Cause

A `Create` with `AndOpen` ended in `OUTCOME_UNKNOWN`, and took effect when the cell went on. The session outlasted the outage, with a writer's handle whose number nobody knew.
A file with a writer never settles. An `Open` could leave such a handle too, and so could a `Close` that was given up.

## Fix

With `Session.OnLateOpen`, which only the mount calls, the client keeps the slot of such a request. It sends a write that can only fail under the same ID, until the cell answers.
That gives the first reply, or ensures that the request never takes effect. The mount closes the handle. It first marks a file that the failed create made as a part,
unless that has changed since, or else the vault would lock it empty. Every `Close` is repeated until the cell answers or the session is lost.

Giving up the session would have been shorter, but would have ended the locks of every program on the mount.

## Cost

One probe for each such request, repeated throughout the outage. Rules 5 have no such mark, so there the mount keeps the handle, and reads the file's attributes once a second until it changes.
A reader's handle that is lost in this way still lasts as long as the session. It keeps no file from settling.

## Test

`TestAVaultLocksADepositThatIsRepeatedAfterAnUnansweredCreate`, `TestAVaultLocksADepositAfterAnUnansweredOpen` and `TestAVaultLocksADepositAfterARefusedClose` in `internal/tools/mount`, each seen to fail without the fix.

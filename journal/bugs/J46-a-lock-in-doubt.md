# J46: a lock whose outcome is unknown may not protect every path

## Who found it

A review of the documents and the journal, as a suspected bug.

## How it showed

The cell refused a `Pin` that followed a `Hold`. The caller got `OUTCOME_UNKNOWN`, the file showed its hold, and the directory of another link could be renamed.

## Cause

A file can have 65,000 parents, so the gateway protects them one write at a time, after the lock. Only it and the client know that some are left. A client's own retries finish the work, so it takes a fault that outlasts them, or the client's death.

## What was considered

`Pin` does nothing for a lock that is not there, so the paths cannot go first. More retries in the command help neither if it dies nor while the cell is down.

## The rule that would fix it

`Hold`, and `Retain` with a mode, put a job for a file whose nlink is above 1. In each turn of that job the purge does what `Pin` does for the next parent. That bounds the gap, and no rule can close it without visiting every parent in one write.

## Why rules 7 have no such rule

These were weighed, and none was built.

| Rule | Why not |
|---|---|
| That job | The lock still shows before its paths are protected, so the bug only gets shorter. A file has one job, which feeds use, and the purge would pin against an `Unhold` that is under way. |
| The write itself protects every parent, up to a bound | The bug stays for files beyond the bound, and there are two mechanisms for one job. |
| No directory moves while any lock is unfinished | An owner whose `Retain` breaks off would stop everybody's renames. |
| Attributes hide a lock until it is whole | A file would be `RETAINED` with no lock to be seen, and nothing records how far a retention has come. |

## Fix

[Rules 8](../rules-8.md#a-lock-protects-every-path-in-one-write-j46) take the second row. Its objection falls once a file beyond the bound is refused: the steps then happen only where an operator has asked for them with `--stepwise`, or lifts a hold that was placed so.
The command sends that flag only after a refusal, because rules 7 lack it.

## Test

`client.TestALockThatShowsProtectsEveryPath`, which fails under rules 7, the two tests beside it, and `ledgerline.TestAFileWithVeryManyPathsIsLockedOnlyStepwise`. The tests of the gateway's steps run under rules 7, where four links are enough to need them.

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

## Verdict

Open. No confirmed lock lacks a path, and the command says that it must be repeated.

## Test

The known test `client.TestALockThatShowsProtectsEveryPath`.

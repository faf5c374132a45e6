# MON6: a node that moved back started on a former life's folder

## How it showed

It was found by independent testing of the monitors across partitions on 1270936f. A machine was drained, the cell began again, and `deploy --apply` moved the nodes back. The cell lost its leader, or the move never ended.

## Cause

That of [MON5](MON5-an-old-disk-undoes-a-beginning.md). A folder of the same life is only a stale copy, which the cell copes with.

## Fix

The returning monitor gives its log up, and the warden keeps the stores aside. [lives](../lives.md) has the mechanism.

## Cost

As for MON5.

## Test

Those of MON5, and `TestAStoreIsJudgedByTheLifeThatItsExecutorStartedOn` in `internal/daemon/warden`.

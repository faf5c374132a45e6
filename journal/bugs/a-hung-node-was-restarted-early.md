# A test saw a hung node restarted early

## Who found it

CI, on a9c50f9f, under the race detector.

## How it showed

`TestOnlyAHungNodeIsRestarted` demanded 9.5 s between the hang and the restart, and measured 9.41.

## Cause

The warden restarts a node after 20 failed checks in a row, which take 10 s. A check also fails while a process is too new to serve HTTP. The test began to count only once the monitors showed two nodes running, so it left such checks out.

That follows from the arithmetic, since the run's log is lost. Neither a delayed start nor 42 runs on two crowded cores repeated it.

## Fix

The test was wrong. It now counts from before the node's start, and demands the whole 10 s.

## Test

`TestANodeIsHungOnlyAfterTenSecondsOfChecksInARow` counts the checks themselves. It fails if a good answer does not clear the earlier failures.

# A test saw a hung node restarted early

## Who found it

CI, on a9c50f9f, under the race detector.

## How it showed

`TestOnlyAHungNodeIsRestarted` demanded 9.5 s between the hang and the restart, and measured 9.41.

## Cause

The warden restarts a node after 20 failed checks in a row, which take 10 s. A check also fails while a process is too new to serve HTTP. The test began to count only once the monitors showed two nodes running, so it left such checks out.

That follows from the arithmetic, since the run's log is lost. Neither a delayed start nor 42 runs on two crowded cores repeated it.

A second reading found no other way to 9.41 s. No two checks share a tick, no bound on resources applies to a gateway, and the test gives no directive and touches no folder. A node that was starved after its start would look the same as one that started late. Only the log could exclude a kill from outside.

## Fix

The test was wrong. It now counts from before the node's start, and demands the whole 10 s.

## Test

`TestANodeIsHungOnlyAfterTenSecondsOfChecksInARow` counts the checks themselves. It fails if a good answer does not clear the earlier failures, or if 19 are enough. It uses a simulated clock: on the real one it had to allow 19, and two stalls could still fail it.

A second reader judged the pair as strict as the old test, and put the new one on a simulated clock.

# VS4: a returning machine stopped the cell

**Found by** a stress test of 75836594.

**How it showed.** A machine that had missed 300,000 creates returned over a link of 20 Mbit/s, and up to 59% of all requests failed.

**Cause.** Its monitor and executors fetched as fast as TCP let them, and the votes waited in the same queue.

**Fix.** All catching up shares one budget, which follows the delay that the leader measures ([the design](../bulk-transfers.md)). A resync between machines now begins slowly, which is the known issue BK1.

**Test.** `sim.TestAMachineThatReturnsOverASlowLinkAtMostDoublesTheMedianWait`.

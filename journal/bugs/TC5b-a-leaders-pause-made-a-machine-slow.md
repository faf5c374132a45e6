# TC5b: a pause of the leader made another machine slow

**Found by** the simulator, at two seeds of 640 in `sim.TestSeeds` on f572fae7. No release had it.

**How it showed.** A holder that was paused for 300 ms was ejected for holding the cell up from a slow machine, soon after a pause of the leader for 300 ms.

**Cause.** The wardens' reports queued during the leader's pause: three of some wardens, and four of others. Four of sixteen reach the upper quartile, so those machines were slow beside the rest for 1.5 s.

**Fix.** A report that arrives together with the one before it, in under half the time between their stamps, has no delay of its own. One pause of any length then counts once.
A fixed 50 ms was tried first, and missed the reports that a warden sends between its ticks.

**Test.** `census.TestReportsThatQueueBehindOnePauseShowNoDelay` fails without the fix, as does seed 73.

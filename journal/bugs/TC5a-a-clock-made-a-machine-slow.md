# TC5a: a clock that paused or drifted made its machine slow

**Found by** an independent reading of 68d39290. No release had it.

**How it showed.** In a unit test only. A pause of 1 s with the clock left a delay of a second, which fell by a thousandth of the time. A clock that was 1% slow had 0.9 s after 100 s.

**Cause.** A warden's report was compared with the quickest ever seen, with a thousandth allowed for drift.

**Fix.** A report is late only beside quicker ones both before and after it, among the last 32. A drift or a step of any size then shows nothing, and the allowance is gone.
To compare with only the three before it was tried first. That took a drift of 2% for slowness.

**Cost.** A delay that stays, or only grows, now passes for a clock's. Without a round trip nothing tells them apart.
In the simulator, a seat on a link with a fiftieth of the speed was ejected in three runs of six, and now stays. Nothing is refused either way.

**Test.** Two cases of `census.TestAMachinesDelayIsWhatItsWardenOftenAddsToItsQuickest` fail without the fix.

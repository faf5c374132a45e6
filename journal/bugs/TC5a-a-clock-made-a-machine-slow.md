# TC5a: a clock that paused or drifted made its machine slow

**Found by** a tester's reading of 68d39290. No release had it.

**How it showed.** In a unit test only. A pause of 1 s with the clock left a delay of a second, which fell by a thousandth of the time. A clock that was 1% slow had 0.9 s after 100 s.

**Cause.** A warden's report was compared with the quickest ever seen, with a thousandth allowed for drift.

**Fix.** It is compared with the three before it, and the allowance is gone. A step then touches three reports of sixteen, which the upper quartile ignores. A drift of 1% comes to 3 ms, and a machine is slow from 5.

**Cost.** A delay that never varies now passes for distance. Without a round trip, nothing tells it from a step of a clock. A clock that is 2% slow still makes its machine slow.

**Test.** Two cases of `census.TestAMachinesDelayIsWhatItsWardenOftenAddsToItsQuickest` fail without the fix.

# L10, P16 and K6: a slow liar kept its seat

**How it showed.** A seat that sent everything 1.2 to 1.7 s late, or trickled old votes, left two votes for as long as it liked.

**Cause.** Between 0.5 and 2 s behind, a seat was neither voting nor late, and only its own variant could replace a slow one.

**Fix.** Arrears add up from 0.5 s, and a standby of any free variant can [overtake](../overtaking.md) the seat.

**Cost.** A healthy holder that is slower than its standby can lose its seat, though not its data (F2a, F2b).

**Test.** `TestALyingVariantIsOvertaken`, `sim.TestRuseSeeds` and `sim.TestThreeVoteSoonAfterFaultsThatOverlap`.

**Attacked.** In each first reproduction the liar was overtaken, after about 2 s. We looked for a delay that neither votes nor loses the seat, in the simulator with two seeds:
at 450 ms the seat stayed and three always voted, and at 520 and 600 ms it was replaced within 5 s. With only three variants, a liar's seat can still pass only to its own copies.

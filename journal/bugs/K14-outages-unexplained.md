# K14 and K15: outages that were never explained

**How it showed.** One seed missed the 5 s when a machine with the leader and two seats was cut off one way (K14). Two outages of 6 s and one of 12 s were each seen once, and in seed 247 a wiped seat was ejected 5.04 s after its fault (K15).

**Cause.** In K14 the second seat's debt began only when the first had been replaced. The seat of seed 247 matches a script in which the ejection is right, and the oracle's limit was wrong. The causes of the three outages are not known.

**Fix.** [Overtaking](../overtaking.md) challenges both seats at once. Its journal has the script failing in 10 seeds of 12 under the old judge.

**Cost.** That of overtaking.

**Test.** `sim.TestThreeVoteSoonAfterTheLeaderAndTwoSeatsAreCutOffTogether` and `sim.TestASeatWhoseDiskIsLostWhileNobodyLeadsIsReplacedFairly`.

**Still open.** No test can show the three outages. They were on real processes, did not recur, and ran a judge and variants that have since been replaced. We know of no fault to inject for them, so we cannot say that they are cured.

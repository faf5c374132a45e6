# J18: an export or a resync believed a rotten copy and a liar

**Found by** a reading of the project's own manual and journal on 5b613b91.

**How it showed.** With the other copies away or slow, a resync in a test of real store managers became whole with a false record. An export waited half a second for them.

**Cause.** So that a silent liar should have no veto, both did without any copies that were silent, however many variants those were of.

**Fix.** If the unheard copies are of two variants, one is honest, and to wait gives no liar a veto (`quorum.IncludesHonest`). Copies that are empty, damaged, stranded or held back are not waited for. A resync that waits also asks peers that had failed it. Without that, one missed answer stopped it for a minute, which `TestALiarCannotStopADoubtedResync` found.

**Cost.** With too few copies left and two variants away, an export fails after a minute. A resync waits, with an alarm, for one to return or for `trust`.

**Test.** `checkpoint.TestAResyncWaitsForAWitnessWhileTwoVariantsAreAway` and `gateway.TestAnExportTakesNothingFromTwoCopiesWhileAnHonestOneIsUnheard`.

**What remains.** If all unheard copies are of one variant, the messages are those of two honest copies and a silent liar, which must not stop either. That takes a pool of three variants in which the rotten copy has no fellow that can serve.

## Attacked

On separate processes, two of five executors forged their ranges, two were away and one was empty. The export of 0.5.0 exited with 0. This one's waited, and so did the resync, with its alarm. Both ended within 5 s once the forgers had stopped and one executor was back.

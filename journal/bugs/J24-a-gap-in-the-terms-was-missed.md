# J24: a leader could miss an admission

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** Only in a test of the monitors: a leader whose log ended near the term that an admitted monitor had skipped to made no leap.

**Cause.** The gap in the terms was the only sign of an admission that outlasted a restart.

**Fix.** The monitor notes the word on its disk before it can vote, and says so with each message of Raft, until it has applied a round of its present term. A leader that has heard that leaps.

**Cost.** One empty file, and one field between monitors. A crash at the wrong moment can cause a second leap.

**Test.** `monitor.TestALeaderThatIsElectedOnAnothersWordLeapsWithoutAGapInTheTerms`.

**What remains.** A leader of 0.4.0 has no leap after `admit`, and one of 0.5.0 goes by the gap alone. That ends with their upgrade.

## Attacked

Only by reading. Nothing was found.

## Ended in 0.7.0

By [dropping the old releases](../dropping-old-releases.md). What stayed took a leader of 0.4.0 or 0.5.0. This release refuses every cell of their rules, and their monitors exit at the first round of rules 7, so neither can lead a cell that it serves.
The script is replaced by the refusals in `TestACellOfRules5ComesForwardByWayOfTheLastRelease` and `monitor.TestAMonitorRefusesAnOlderLogUnlessAnotherShowsThatItIsStale`.

# VS6: a lost site split the votes

**Found by** a stress test of 75836594.

**How it showed.** With five monitors in three sites, the loss of the leader's site took up to six terms and 2.9 s.

**Cause.** A candidate gave up too soon, since its distance to a majority counted monitors that were gone. The survivors also stood together.

**Fix.** Those that are still heard stand in turn, and each is left the time that its majority needs ([the steps, and what is left](../a-lost-site.md)).

**Test.** `sim.TestTheLossOfTheLeadersSiteTakesOneElection`.

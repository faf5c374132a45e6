# A candidate threw away an election that it had won

**Found by** CI, once changes to the simulator's clients and to the nodes' messages had moved its random draws. The code before those failed 2 other seeds of 40.

**How it showed.** After the leader's disk hung, a request waited 399 ms, where the test allows 308.

**Cause.** The candidate had its peer's vote, but the write of its own took 110 ms. Meanwhile it stood again, and granted that peer a pre-vote. So it lost the first election, and the two split the second.

**Fix.** A candidate whose own vote is still being written neither stands again nor grants a pre-vote. No election that needs it could end before that write does, and any other needs no pre-vote of its.

**Cost.** None is known. It only delays or drops pre-votes, so it bears on no promise.

**Test.** `sim.TestClientsSeeAnElectionOnlyAsAWait/hung_disk`, seed 1, with its limit unchanged.

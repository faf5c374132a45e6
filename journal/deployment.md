# Deployment: seats, moves and upgrades

**Keeping seats apart.** If a machine hosts only one variant of a cell, no promotion can put two seats on it. But
with three machines that puts all of a variant's copies on one, and its loss leaves two-way voting until a resync
ends. So placement first spreads each variant, keeps variants apart only with the machines that are left, and the
judge does the rest. Its first version changed a seat only when that alone made the cell safer. A layout with
three standbys showed a seating from which the first of two changes gains nothing, so it now tries all of them:
27 with six standbys.

**A deputy for each machine.** A warden must re-key its executors without an operator. The deputy's certificate
lists its nodes, and a move starts a new *generation* of a million incarnations, so the rule that a higher
incarnation retires a lower one also revokes the machine that a node has left. No list of revocations is needed.

**Addresses change in place.** Restarting nodes in turn to tell them a new address cannot work: a turn waits for
a whole cell, and the cell is not whole until the others know where the moved node is. The warden writes the
new addresses to each node's standard input instead.

**Upgrades have no coordinator.** Wardens report outdated nodes, and each sees from the same view whose turn it
is. The second for which a turn must stand is a margin and not a lock: two wardens that stall at the wrong moment
could restart two nodes at once, which costs availability and no promise. An ordinary rotation wipes the executor
that leaves, which would make each upgrade three full resyncs, so an upgrade uses one that does not.

On three loopback "machines" of one very busy machine, at 500 operations a second, the test that restarts all 15
nodes took 32 s from start to end, with no ejection, refusal or unknown outcome among 29,156 checked answers.

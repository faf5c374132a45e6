# The design family, and why this shape

**The problem.** Answer correctly while every process of one implementation is hostile, at 120,000
operations a second, where ordinary replication assumes that replicas only stop.

**The options.** These were weighed on paper, from the published work; only the last was built.

| Shape | Replicas that execute | Why not |
|---|---|---|
| Byzantine agreement (PBFT and its heirs) | 3f+1 = 4 | It distrusts the order too, so four *different* implementations of agreement would be needed, and a signature or MAC for each message of each phase. |
| A voter over free-running executors, repaired afterwards (mimic storage) | 3 | Timers and randomness make healthy executors differ. The voter cannot tell drift from a lie. |
| A trusted order above 2f+1 executors (Yin et al.; BASE for the abstract state) | 3 | Chosen. The order is small, never reads a request, and is Raft from a well-tried library. |

What is ours is the monitor's handling of *internal* events: executors report them, and the monitor orders
one outcome for all. `TestDriftIsReal` switches that off, for each of leases, keepalives, purges and
handles, and healthy variants then disagree within seconds.

**Three decisions inside that shape.**

*A variant is a store and a machine.* The design has standbys apply checkpoints and actives execute. Giving
each variant two ways of writing its disk would have doubled the code that must survive a power cut. So an
active's store is fed certified checkpoints exactly as a standby's is, and the machine is a layer in memory
that remembers the rounds since. It has paid three times over: nothing reaches a disk that two variants did
not agree on; giving up a seat is dropping the machine, with nothing to roll back; and ranges and audits are
scanned from the store between two checkpoints, with no snapshot and off the path of requests. The price is
that an active holds its sessions and leases twice, and that `Start` is on the path of a promotion (120 to
290 ms with 400,000 live records).

*Every node is an actor with no I/O of its own.* That is why the simulator runs the real monitor, voter, host
and resync. The price is a trip through the loop between the stages of a round.

*A wiped monitor keeps its Raft ID.* The design gives it a new one. But a monitor cannot tell that its disk
was rolled back either, so [the rule for coming back](coming-back.md) has to make *any* old disk safe, and an
empty disk is the oldest. With one mechanism there is no change of Raft's membership at all. The leader's
memory of what the follower had acknowledged is cleared by handing the lead to the third monitor.

**Wrong guess.** We expected the first cell to spend days failing to start. It ran at once, and every bug
that mattered was in a rare order of faults: see [simulator](simulator.md) and [model-check](model-check.md).

# How a monitor comes back

Demotion has since [been deleted](no-demotion.md). The rest stands.

## The problem

A monitor whose disk was rolled back has forgotten votes and acknowledgements, and cannot tell. The first rule, the
*survey*, let all nine executors stand in for an absent peer. A check from outside lost confirmed writes to it, with one liar
and one machine's disk. `TestALiarAndOneMachinesDiskLoseNoWrite` repeats that in 12 s. On the survey it printed 108 violations:
19 acknowledged writes lost, 6 retries that ran again, fencing tokens that fell, and 14 ejections as early or wrong.

A write is confirmed by two executors. If one is the liar and the other shared the lost disk, no executor knows of it.
So no rule that asks executors can be safe.

## The options

| Rule | Loses writes | Stops for one lost machine and one restart |
|---|---|---|
| The survey | yes | yes, 12 times of 12 |
| Always hear both peers | no | yes |
| That, or a warden's word, or one peer's while the third is demoted | no | only if the restart takes the warden or the disk too, within 2 s of the loss |

The third was built ([ARCHITECTURE.md](../docs/developing/ARCHITECTURE.md#coming-back)). It differs from the design in four places.

**A demoted monitor is not a Raft learner.** Raft's changes of membership hold once they are applied, and a vouching peer needs the
demotion to hold from the moment that it is in a log: the model loses an entry if it does not. Any two of three monitors
are a majority whoever is demoted, so Raft's configuration need never change. A leader or candidate just does not count the demoted
one. The operator's command once made it count again, which [was wrong](bugs/O2-admit-and-a-lost-disk.md). The demoted monitor is promoted as soon
as it answers, before it has caught up, which only shortens the time in which a second death needs an operator.

**The peers are asked twice.** The model check found this after the rule had passed every test on real processes. A leader sends
an entry before saving it. A follower acknowledges it, loses its disk, and asks the third monitor, which lacks the entry. The third
then gets it, and the leader commits on the two acknowledgements and crashes. Asked now, the leader lacks it too.
Counting only entries that are on the leader's own disk would mend that as well, but a slow disk under the leader would then always stop commits.

**Among five, hearing three peers is not enough.** The fourth may be the leader, which adds a later acknowledgement from one of the three to the
forgotten one. So a monitor that has answered a new life passes that on with every message of Raft's, and a leader or candidate that
learns of it begins a new term. These are the crash vectors of Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects
Without Stable Storage" (2017). Three monitors do not need them, since the leader is always asked, and neither do four, whose majorities share two members.

**Four machines in three sites get three monitors.** Two of four would share a site, whose loss would then stop the cell.

The warden's word is a file in memory that it hands to each life. The monitor writes there after each sync and before each
acknowledgement, so the warden has nothing to keep up with. It includes what the monitor has yet to make up, or a second restart would hide a rollback.

## The model check

`internal/core/monitor/rejoin` drives the real rules over a small Raft, through every order of elections, writes, demotions, promotions, restarts with
and without the warden, and rollbacks of one disk to an empty one or to a backup taken in any state. In no state may a committed entry be lost or a term have
two leaders. From every state the monitors must be able to elect a leader once all hear each other.

| Monitors | `make test` | `make model-check` adds | The most of each in any one model |
|---|---|---|---|
| 3 | 3.5 million states | 63 million | 2 elections, 3 changes of membership, 2 rollbacks, 1 crash of another monitor |
| 4 | 0.4 million | 5 million | 2 elections, 2 rollbacks |
| 5 | 0.6 million | 10 million | 1 election, 1 rollback; and a crash at one chosen moment |

Each model also has at most one write. Except in a new cell, it begins after a first election and a first write.

`make model-check` also weakens 19 rules, one at a time, and the search must find each. One precaution is not among them, since the search
finds nothing without it: an answer waits until what it reports is on the disk. It stays, because the model saves terms and votes at once and the real monitor does not.

It is bounded. A request and its answer are one move, so a message that outlives its sender is left to the simulator, as are snapshots.
The simulator runs the real Raft with three, four and five monitors, and its oracle no longer excuses any dropped round. It passed 1,000 seeds with three, 1,000 with four or five, and 1,000 with whole machines as faults.

## Wrong guesses

- That one round of answers was enough, and that three of four peers were, as above.
- That the newest log a monitor has heard of is a safe floor for ever. It may end in entries that were never committed, and that are then lost with
  that peer's disk. Nobody could be elected again. So a monitor goes on asking until it has caught up, and later answers may lower its floor.
- That an empty log means a lost disk. The simulator lost one in a cell's first second, while another monitor had yet to be admitted, and the
  two then waited for an operator. Now an admission leaves a trace on the disk, and a cell's first entry waits until every monitor has one.
- That a log which contradicts the leader's is damaged. It may be the only true one, so it is now kept, and raises an alarm.

## What is left

- A cell keeps its number of monitors, so one that grows from three machines to five stays with three.
- A machine whose memory is rolled back with its disk deceives its warden too. That is not covered.

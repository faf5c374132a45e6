# Followers leave a leader that commits nothing

## The problem

Four rules moved the lead from a monitor that still spoke: a comparison of defects, a disk that lagged behind the commits, deafness, and an upgrade. The leader applied each to itself, they picked a successor in three ways,
and none remembered a failure. A second fault beside a sick disk defeated them all, and the cell stayed down beside two sound monitors
([E3](bugs/E3-a-hung-leader-and-a-cut-link.md), [E4](bugs/E4-a-hung-leader-and-a-restarted-follower.md), [E5](bugs/E5-a-hand-over-without-end.md)).

## The options

Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| The leader steps down when it commits nothing | It cannot tell its own fault from one that all share, or whether anybody could replace it. |
| A follower goes by Raft's commit index | That rises without the leader's disk, and the leader can then deliver nothing. |
| A follower ignores such a leader at once | With the third monitor away, a slow cell becomes one that is down. |
| A follower forces an election | The same, and it may lack the last entry. |
| A follower says that it is unserved, and ignores the leader once a majority says so | Chosen. The usual election follows, with its pre-vote. |

[The architecture](../docs/developing/ARCHITECTURE.md#who-leads) has the rule. The leader's rules for a lagging disk and for deafness are gone.
One hand-over remains, for a leader that commits but is slow, cut off from gateways or executors, or outdated. Followers cannot always do that: the only good successor may need the leader's vote.
It has one way to pick a successor, and counts as failed until that one has led.

## Why it is safe

To Raft, leaving is a loss of messages. A read is confirmed by a majority that is still in the leader's term, and a follower's term rises before it votes. So no change of leader can make a read stale, however early it comes.
In the simulator's plots the old leader keeps its gateways and executors, and the oracle checks every read.

A monitor of 0.5.0 never says that it is unserved, and as a leader tells no headway and keeps its own rules. So a new leader beside old followers relies on the hand-over, and on Raft's check of the quorum, which takes up to 1.2 s if it is deaf.

## What was wrong at first

- A deaf leader was left only for its lack of commits, which allows 75 ms for a disk. A request waited 323 ms where the test allows 308. Its headway now says how long it has been deaf.
- A slow leader handed over to a quick follower although the third monitor had no vote. The slow disk was still needed, and the election cost over 1 s. Only voters' disks are compared now.
- A follower's own pre-vote made its disk look slower, so it went back to the leader. And its patience counted the disk twice, since the timeout has it too. A hung disk then cost 353 ms in one seed of 60, where 296 are allowed.
- The pre-vote waited for a sync, which a hand-over had not needed. Two seeds of 30 missed the limit. A follower that has left now answers it at once.

## Attacked

Independent testing ran five machines under a checked load with hung and slow disks, cuts, kills, power cuts and rollbacks. Nothing was lost or stale.
Three machines with slow disks on all, and with round trips of 0.2 s, served about as 0.5.0 does. Four with one away showed [RT1 and RT2](bugs/RT1-a-leader-without-a-majority.md).
In one run of two with flushes of 450 ms on all disks, a session of 3 s ended although it was kept alive. That is not explained.

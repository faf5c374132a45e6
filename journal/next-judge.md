# The next judge

> **This is a design. None of it is built.** Its times are worked out, not measured, and assume that a standby catches up in 0.3 s.

The present judge ejects a late seat and hopes that the successor is better. Nine exemptions soften that guess, and a liar hides behind them.
One rule replaces them: **a live seat is never evicted; it is overtaken by a challenger that has proved itself.**

## Packages

A *holder* has a seat, and only holders answer clients or decide timers. A *challenger* is a standby that a committed
entry has told to execute for one seat. Successors, understudies and tie-breakers all become challengers.

| Package | Lines | Its job |
|---|---|---|
| `core/quorum` | 50 | `Poll` keeps each executor's first claim, and finds two equal claims of different variants, and the dissenters. The voter and the resync use it too. |
| `monitor/judge` | 350 | It turns duties into a `Standing` for each executor, and contradictions into `Finding`s. |
| `monitor/seating` | 380 | It turns standings, findings and orders into control entries. |
| `monitor/certify` | 220 | It cuts, certifies, audits and trims, as today. Challengers' statements count, and the log is kept for them. |

That is 1,000 lines in place of 1,900. The census, the view and the commands move out. Time is the leader's ticks, which stop while its log is stalled.

```go
type Standing struct {
	Marks   [Duties]RoundNumber // how far it has delivered each duty
	Behind  bool                // something has been due from it for 0.5 s
	Proved  bool                // another variant has matched one of its votes
	Current bool                // proved, and nothing has been due for 0.1 s
}
```

## Duties

Every tick with news, an executor sends one `Duty` message with its signed statements and its reports. The view shows its marks, and on a new link
it repeats all that lies beyond them. A new leader opens its polls at the last certified checkpoint. So a broken link loses nothing and needs no excuse.

A round is *settled* when two variants, holders or challengers, agree on it. It is *due* from the rest at that moment plus its
*allowance*, and never before the previous round. The allowance is the longer of the times that those two took over it, each counted
from the round's sending or their previous vote, whichever is later. It is normally a tick. No other duty of a round is due before its vote.

| Duty | Its mark | Due once |
|---|---|---|
| Vote | the last round voted on | the round is due |
| Digest | the last checkpoint attested | two variants have attested it |
| Report | the last round whose decisions it has all confirmed | two other variants have confirmed them |
| Reply | the round before the oldest reply that a gateway lacks | two variants' ballots have matched at that gateway |
| Audit | the last before one that it has not answered since it was named | two variants agree, and it says that it has passed that checkpoint or is not whole, or 60 s have gone by |

**Timers.** The host remembers what its variant has fired, for 3 s of unhurried polls. It *confirms* each decision, in order, once that timer has fired or its own execution has found it void.
The leader compares that stream with its log, so the tally loses its debts and void lists. The tally keys reports by variant, and is never wiped.

**Replies.** Probes go, because every reply is checked. A gateway keeps each agreed reply's digest for 10 s. Every 10 ms, or 50 when idle, it sends the leader a `Receipt`, which lapses in 250 ms.
That gives its lowest unanswered bundle and, for each holder and challenger, the newest round answered and the ranges of rounds missing, reads and writes apart.
Only a first ballot that matches pays. A hole is dropped after 1 s if later ballots match. The leader strikes out reads that it did not send to
that executor. It spares a lagging one only reads that a receipt shows answered, and not those of a random sixteenth of the rounds.

Executors get receipts too, and keep up to 64 MiB of replies until then. They send them through the leader if they have no link to the gateway, or no
receipt in 250 ms. Relayed replies and repeated duties are charged to the sender's share of the leader's loop.

**Nobody can be framed.** Something is due only after two variants have delivered it, and one of them is honest. An executor's word about itself can only
hasten its own debt. A gateway's word can cause an overtaking, but no rebuild. A standby that is behind with audits raises an alarm, and is chosen last.

## A seat's state machine

Each variant has *arrears*. They rise by each tick in which its holder is behind, up to 1.5 s, and otherwise fall at a tenth of that pace.
So one debt fills them in 2 s, and paying every debt after 1.9 s fills them too. Clock probes copy them to the followers, so they survive an election.

A seat is **held**, **contested** (it has a holder and challengers) or **vacant**. It *wants* a challenger when it is vacant, when its holder is behind or ordered to leave, or when
its holder lacks a round that has been unsettled for 0.5 s. `Decide` applies these rows in order to every seat, in one entry.

| When | The entry |
|---|---|
| An executor is Wrong, Early or Dead, as today | ejects it. A holder's seat becomes vacant. |
| The seat is vacant, and a challenger is proved and not behind | seats it. |
| The holder is behind with full arrears, and a current challenger has delivered what it owes, or a later item of that duty to the same receiver | ejects the holder as Late and seats the challenger. The holder's own variant waits 1.5 s more, if another is eligible. |
| The holder is ordered to leave, and a challenger is current | exchanges them. |
| The holder has been behind for 30 s with no mark moving, and the other two are settling rounds | ejects it as Silent, to be restarted. |
| The seat wants a challenger and has none | names one. |
| It still wants one 1 s after the last was named, and the eligible variant longest without a finding has none current | names a rival of each eligible variant, and doubles that wait. The wait is 60 s while no holder has voted on the unsettled round. |
| A challenger has not voted, and its store has not advanced for 1 s | lowers its base to the checkpoint that it holds. |
| The seat has wanted none for 10 s | sends its challengers back. |

A Late ejection names no life, so the executor keeps its process and is a standby at once. Any non-holder whose store stands still for 30 s while checkpoints are certified is restarted, with its data.
A seat has three challengers at most, and after 30 s the oldest makes room for an untried one.

**Who is named.** Any standby that the log can bring forward is eligible, unless its variant is quarantined or holds another seat. In order, the judge prefers one that:

1. is not behind with audits, and is within 12 checkpoints;
2. if it must replay, is not its variant's last idle standby;
3. is of a variant that challenges no other seat;
4. is of the variant longest without a finding, counting the holder's debt as the newest;
5. shares no machine, and then no site, with another seat;
6. has the newest checkpoint.

If the other two holders are settling rounds, its base is a checkpoint cut by that entry, so it never executes the request that felled the holder. Otherwise it replays from its own.
That is the whole tie-break: its votes settle the round, and show which holder is Wrong.

**Orders.** `eject` and `rebuild` wait 1 s for a current challenger, and an upgrade 30 s. The holder then leaves anyway, if the other two are settling rounds. A rotation, or a move to a safer machine, lapses after 30 s.

**Invariants**, asserted after every entry and in the model check:

1. Holders are of three different variants. Seating one sends back other seats' challengers of its variant.
2. Only a proved challenger is seated. It keeps its epoch and its running machine.
3. Lateness rebuilds nobody, ejects no challenger, and empties no seat whose holder has delivered anything in 30 s.
4. Nothing is due from an honest executor that no other honest one has delivered.
5. No executor's word about itself postpones a row for another variant.

## State and messages

| Where | Change |
|---|---|
| `State`, `View` | `challengers`, each a `Seat` with the index that it is for, replace the fourth seat. `leaving` holds each seat's order. |
| `Control` | `challenge`, `rebase`, `withdraw`, `promote` and `leave` apply after the ejections and the cut. |
| `Ejection` | It gains `SILENT`, the duty, and `owed_ms`, so that the time to three votes counts from the first debt. |
| `Round` | It gains `proven_time`. |
| Messages | `Duty`, `Receipt` and `Ping` are new. `ClockProbe` and `Reading` carry the times, arrears and fitness described here. |

This is **link protocol 4**. Old monitors cannot apply the new entries, so those wait for the switch to the next version of the rules, after which protocol 3 is refused. Until then
`seating/previous.go` writes the old form: a vacancy is filled unproved, and the one challenger is the understudy. The converter splits a `Duty` into the old messages.
An old executor owes no confirmations. An old gateway is owed no replies, and its reads are spared once settled. Both files go in the following release.

## Admission by measured work

Each `Duty` carries the executing stage's total busy time. The median holder's figure, which lies within the honest ones' range, gives a *price* for a unit of cost over the last 200 ms.
With two holders the price is kept as it was. The *queue* is the work that two holders have yet to vote on: its age, or its cost times the price if that is more.

1. Everything is refused with `NO_MAJORITY` while two holders have agreed on nothing for 0.7 s.
2. Renewals and keepalives are admitted up to a queue of 1.2 s, and other work up to 0.7 s, or 0.1 s while shedding.
3. While the slowest holder is 150 ms behind, other work is held to the rated load.
4. For the first 30 s in which a seat wants a challenger and one of them is not current, it is held to 70% of what the price allows.
5. Writes are shed while standbys of two variants are past half of the log or checkpoints kept for them. Today's bounds on stores stay.

Each reply carries its bundle's share of the round's time, outside the compared bytes. The gateway charges the lesser of the first two figures to the callers' names by cost, and halves the charges every second.
While the leader sheds, names charged above the mean are refused first. Once the specification counts each request's work, that count replaces the cost.

## Upgrades, keys and rebuilds

Wardens still take turns by the view, which also works under an old leader, but stop asking whether the cell is whole. Standbys go first, then holders by an order to leave, then gateways, followers and the leader.
An executor's turn ends when it is back, or after 10 s. A monitor's waits for the other monitors alone.

Turns pause only while copies of **two** variants, which were current before their turns and whose wardens are heard, are not back. One of those is honest. `deploy` follows the same rule, and takes the wardens' word on keys.
So a program that is bad in one variant reaches all its copies, with an alarm. The cell is built to survive that.

Beside today's checks, a durable copy is given up only if at most one other variant has an unfinished rebuild, and its own has none that was ordered in the last minute. A liar can occupy only one of those places.

## A leader that is half broken

Every monitor pings every gateway and executor each 50 ms, and *reaches* one whose echo is under 200 ms overdue. Each `Reading` lists those, the gateways' median round trip, and the *disk wait*: the longer of the last sync and the one under way.
An idle monitor writes and syncs a block every 250 ms. Logging drops lines and never blocks. Monitors are compared on three points, and the first that differs decides:

1. One is *cut off* if it reaches no gateway, or if rounds are unsettled and the other reaches two variants that it does not. One variant is not enough, since a liar chooses whom it answers.
2. One is *slow* if its disk wait or its round trip is over 100 ms, and over four times that of each of a majority.
3. Reaching more gateways is better.

When a follower has been better for 200 ms, the leader hands over to the best by Raft's transfer, which needs nothing of its own disk. Point 3 never returns the lead within 30 s to a monitor that gave it up.
A leader that has heard no majority for 400 ms steps down and says so, and its followers treat that as a closed link. That limit, the one for a stalled log and the pause between campaigns grow by two round trips.

**Demotion.** A monitor with a hung disk still answers heartbeats, so today it counts as present. It will be absent once its disk wait reaches 2 s, and promoted once that is under 1 s. Absence is counted across terms. A disk that merely crawls loses the lead and keeps its vote.
Only timing changes, which the model of `rejoin` already leaves free. Nobody hands over to a monitor that is demoted or behind. While one is demoted, a second bad disk slows or stops the cell, and `status` names it.

## Honest status

A gateway that has sent nothing for 250 ms reads the root's attributes. `status` says "not answering" if that gateway has released no voted reply in the last second, or has refused with `NO_MAJORITY` since the last.
Otherwise it says "healthy" if today's conditions hold and no holder is behind, and else "degraded". It names the debts, challengers, slow disks and missing links.

## Lease time

Today one probe is open at a time and a step is capped at 20 ms, so lease time slows with distance. The cure separates the time that *dates* a lease from the time that *ends* it.

- The leader sends a probe every tick, without waiting, with its term, the **stamp** S and the **proven time** Q.
- Each monitor, the leader too, keeps a time P, which runs by its own monotonic clock and never passes the highest stamp H that it has heard. At each probe it sets P = min(P + elapsed, H), then P = max(P, Q), and only then raises H. It answers with P.
- Q is the second-highest P of this term. S becomes max(S, Q + lead). Neither rises while renewals cannot be accepted.
- The lead is 20 ms plus 1.25 round trips, and at most 500 ms. The round trip is the last second's median, in ticks, to the furthest follower that answers.
- A timer is decided when its deadline is at most min(S, Q + 40 ms). Wall time runs on by Q's steps.
- A new term takes S from the last committed round, and Q and every P from its `proven_time`, or else from S − 500 ms.

**Never shorter.** Let a committed round date a lease with stamp s at real time t₀, which is after the holder sent its request. Call a value *sound* at time t if it is at most s + (t − t₀). At t₀ no P or Q of that term exceeds s.
Afterwards a true clock's P rises only at the pace of real time, or to an earlier Q. Q is at most the P of two monitors, of which one has a true clock. So by induction Q stays sound, and a later term starts from an earlier Q.
The deadline is s + TTL + 50 ms, so its decision needs Q ≥ s + TTL + 10 ms, and hence t − t₀ > TTL. This assumes nothing about delays or the lead.

**Never much longer.** A stamp returns as a P within a round trip and three ticks. The lead exceeds that, so Q keeps real pace while two true clocks answer. A lease starts the lead ahead of Q, and so is decided after TTL + 10 ms + lead, or TTL + 50 ms if that is more.
With 100 ms each way, that is 2.28 s for a TTL of 2 s. The way in, the commit and the reply add at most 0.5 s.

Until the switch of rules the lead is at most 40 ms, so that an old leader may resume from the stamp.

## What happens

| Fault | Course |
|---|---|
| A round takes every variant 30 s | Three challengers are named at 0.5 s, and no rivals. Refusals start at 0.7 s. Nothing is settled, so nothing is due. Service resumes with the second holder, and the third has 30 s more. |
| A liar trickles, dawdles, or withholds replies or reports | It is behind at 0.5 s, and the reserve variant takes the seat at 2 s. If that standby fails, rivals come at 1.5 s. Should the liar's own copy win at 3.5 s, it inherits the arrears. |
| It breaks its links, or answers only what is checked | Nothing is forgiven, and all is checked, so it goes at 2 s. |
| It claims to be rebuilding | A holder owes the next audit within 0.5 s, and goes 2 s later. A standby is not named. |
| It obstructs an election, an upgrade or new keys | It has no say in the first. In the others it can only use up its own turns: 10 s a standby, and 30 s for a seat that no other variant can take. |
| The leader's disk hangs or crawls | It is slow at 0.1 s and hands over at 0.3 s. Replies resume by 0.5 s. |
| The leader is cut off from gateways or executors | It hands over at 0.4 s, and replies resume by 0.6 s. |
| A machine is lost, and later monitors restart | Their wardens or the demotion admit them, as today. The election takes 0.5 s, the check of the log 1 s, and refilling seats 0.5 s. That check counts challengers as seats. |
| After a power cut one machine does not boot | As today, `status` names it and `ledgerline admit`. Four machines go on, and its seat is overtaken in about 2.5 s. |
| A site returns | Its gateway holds requests until it has a view, and gets replies through the leader until its links are up. Seats move back only by exchange. |
| 100 ms between monitors | A lease of 2 s lasts 2.3 to 2.8 s. |
| Starvation, or twice the load | Admission follows the price, and leaves challengers and standbys room. Seats may be exchanged, but only 30 s without progress empties one. |
| The false ejection at start-up | The stalled process is still a challenger, so it is not ejected. A rival comes at 1 s. |
| A successor cut off from its checkpoint's holders | At 1 s its base is lowered. It replays from the leader, and is seated by 1.5 s. |
| The machine with the leader and two seats is lost | There is a leader at 0.5 s. Both seats get challengers at 1 s, which settle rounds at 1.3 s. Both debts run together, and three vote at 3.3 s. |
| Unsigned lies with true probes | Such ballots pay nothing, so the liar goes at 2 s. |
| An executor stays down in an upgrade | The next turn begins after 10 s. |
| Seven rebuilds at once | Two are accepted, of different variants. A holder among them first hands over. |

**What remains.** With three variants, a liar's seat can pass only to its own copies. A liar may stay under 0.5 s behind, be behind a tenth of the time, or report timers only once they are decided, which looks like being 10 ms slow.
Losing two seats at once stops replies for about 3 s. After most monitors restart, a silent liar beside a dead seat still holds the check of the log for 10 s.
Bundles in flight at a hand-over get explicit errors and are retried; carrying them over, and hedging, belong to the work on the tail.

## The lab on separate machines

`ledgerline-lab plan` turns a seed or a workload into timed faults. `ledgerline-lab inject --plan P --machine M --start-at T` runs on each machine, does its part, and logs when each fault truly began and ended.
Faults done from outside are logged in the same form. The load records every status and ejection, and each log bounds its clock's offset from the gateways'.

`ledgerline-lab judge` merges these and runs the code that judges a local cell. An ejection without a fault to that node or its links is false, so `--config` with no fault log allows none. A missing log, a clock uncertain by 100 ms, a missed 5 s or too long a gap fails the run.
The lab and the simulator gain every fault in the table above.

## The old transcripts

Every scenario keeps its commands, and gains a challenge before each seating.

| File | What else changes |
|---|---|
| `trimming`, `quarantine`, `custody`, `framing`, `tie-break` | No verdict changes. Answers to probes become ballots. |
| `findings` | Lateness ends in overtaking, and a pause of nearly 2 s in a withdrawn challenge. Arrears survive a new leader. Each slow seat is run with a faster challenger, which overtakes, and an equally slow one, which does not. |
| `excuses`, `audit` | Evading or silent holders are overtaken and keep their data. Such a standby gets an alarm. Links that all break eject nobody. |
| `second-fault` | Hung seats are overtaken together. A successor that does not vote gets a rival. |
| `operator` | An understudy that never catches up goes back at 30 s, and a fault no longer ends a rotation. |

The model check gains challengers' work, broken links and withheld replies as moves, and must find each invariant's weakening. A second reader checks every changed verdict.

## Rejected options

| Option | Why not |
|---|---|
| Seating a successor before it has voted | It must then be timed and ejected, which caused both false ejections. |
| No allowance | A challenger that starts after a slow round would overtake a healthy seat that is still in it. |
| Silent at 5 s | Overtaking already gives P5, and starvation would empty seats. |
| Rivals only after 2 s | A lying standby would use up most of the 5 s. |
| Delivering rounds that the leader has not synced | Raft's library applies only saved entries, and a bad disk must lose the lead anyway. |
| A larger grace | It lengthens every lease, and still limits the distance. |

## What an attack on paper found

A fresh reader found no way to end a lease early or lose data, but eighteen other faults in the first draft. Committed turns would have deadlocked this very upgrade. The shorter of two times made the allowance zero. A liar could keep its seat
by a bare timer mark, an old protocol or a ballot for another round. It could dodge audits, veto its own rebuild, throttle the cell and bounce the lead. Two seats named one variant, a slow round reached every standby, and a hung standby was never restarted.
The text above has the mends, which nobody has attacked yet.

Two proposed mends were not taken. Counting spared reads as lateness would eject a seat that is catching up from a 300 ms pause, so some reads are never spared instead. Overtaking sooner when no majority forms would let a silent liar shorten an honest seat's 2 s.

## Order of work

Each change of behaviour lands with a test on real processes that failed before it.

1. Add the lab's faults, `plan`, `inject` and `judge`.
2. Extract `quorum`, the census and `certify`, with the simulator's fingerprints unchanged.
3. Change the wardens' turns, and limit rebuilds.
4. Add protocol 4, honest status, hand-over and the timing of demotion.
5. Raise the rules' version, and replace the clock, with a property test over delays and one bad clock.
6. Send `Duty` and `Receipt`, and support challengers in the state, feed, host and voter, while the old judge still runs.
7. Build `judge` and `seating` beside it, against the transcripts and the model check.
8. Switch over, and delete the old judge, probes and timer debts in the same commit.
9. Add measured admission. Then run every row, under load and on separate machines.

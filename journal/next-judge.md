# The next judge

> **This is a design. None of it is built.** Its times are worked out, not measured. They assume that a standby
> becomes current 0.3 s after it is named, as on small state today.

The present judge ejects a late seat and hopes that the successor is better. Nine exemptions soften that guess, and
a liar hides behind them. One slow round once emptied every seat in turn, 83 times in 63 s. One rule replaces them:
**a live seat is never evicted; it is overtaken by a challenger that has proved itself.**

## Packages

A *holder* has a seat, and only holders answer clients or decide timers. A *challenger* is a standby that a committed
entry has told to execute for one seat. Successors, understudies and tie-breakers all become challengers.

| Package | Lines | Its one job |
|---|---|---|
| `core/quorum` | 50 | `Poll[K]` keeps each executor's first claim, and returns two equal claims of different variants and the dissenters. The voter and the resync use it too. |
| `monitor/judge` | 350 | It turns duties and receipts into a `Standing` for each executor, and contradictions into `Finding`s. It names nobody to a seat. |
| `monitor/seating` | 380 | It turns standings, findings and orders into control entries. It reads no digest. |
| `monitor/certify` | 220 | It cuts, certifies, audits, trims and forgets, as today. Challengers' statements count, and the log is kept for them. |

That is 1,000 lines in place of 1,900. The census, the view and the commands, 300 more, move to `monitor/census` and `monitor`. All are
state machines without I/O. Time is the leader's ticks, which stop while its own log is stalled.

```go
type Duty int // Vote, Digest, Report, Reply, Audit

type Standing struct {
	Marks  [5]RoundNumber // how far it has delivered each duty; a mark never falls
	Behind bool           // something has been due from it for 0.5 s
	Proved bool           // another variant has matched one of its votes
}
```

## Duties

Every tick with news, an executor sends one `Duty` message. It holds the signed statements that exist today, and a signed
timer mark. On a new link, or to a new leader, it repeats all of them since the last certified checkpoint, and its last audit.
A new leader opens its polls from that checkpoint. So nothing is lost with a link, and nothing has to be forgiven.

A round is *settled* when two variants, holders or challengers, agree on it. It is *due* from the rest at that moment plus its
*allowance*, and never before the round before. The allowance is the shorter of the two times that those variants took over it.
The leader measures each from the round's sending or that executor's previous vote, whichever is later. It is normally a tick. After a
round of 30 s it is 30 s, so a variant may be half as fast as its peers. No other duty of a round is due before its vote.

| Duty | Its mark | Due once |
|---|---|---|
| Vote | the last round voted on | the round is due |
| Digest | the round of the last checkpoint attested | two variants have attested it |
| Report | the round through which every decision has fired here, or proved void here | two other variants' marks have passed it |
| Reply | the round before the oldest reply that a gateway lacks | that gateway reports it as released |
| Audit | the round of the newest audit answered | two variants agree on it, and the executor says that it has passed that checkpoint, or says that it is not whole, or 240 more are certified |

**Timers.** The host keeps the timers that its variant has fired, and the decisions that have yet to fire, and computes the mark. It
forgets a fired timer that has not fired again in 3 s of polls with room to spare. No peer's list of void decisions is needed, so the tally
loses its debts. A liar can sign a false mark. That gains it no more than echoing each decision, which no judge can tell
from being 10 ms slow, and the two honest seats still decide every timer.

**Replies.** Probes go. A gateway keeps the digest of each released reply for 10 s. Every 10 ms with news, and at least every 50 ms, it sends the leader a `Receipt`.
That gives its lowest unanswered bundle and, for each holder and challenger, the newest round answered and the ranges of rounds not answered, reads and writes apart.
An executor's first ballot is final, and one that differs without a valid signature stays missing. The leader strikes out the reads that it did not itself send to
that executor, and ignores a receipt after 250 ms. It spares a lagging seat a read only once a receipt shows it answered.

Each executor gets its own part of the receipt, and keeps its replies until then, up to 64 MiB. It sends them through the leader if it has no link to that gateway, or no
acknowledgement in 250 ms. No bundle is marked as checked, because all are.

**Why nobody can be framed.** Something is due only after two variants have delivered it, and one of them is honest. An executor's word about itself can only
hasten its own debt. A gateway's word can cause an overtaking, but never an empty seat or a rebuild.

Standbys owe only audits. One that is behind with them raises an alarm and is chosen last, and keeps its data.

## A seat's state machine

Each variant has *arrears*. They rise by a tick for each tick in which its holder is behind, up to 1.5 s, and otherwise fall at a tenth of that pace.
So one debt fills them in 2 s, and so, a little later, does paying every debt after 1.9 s. The leader copies them to its followers in each clock probe, so they survive an election.

A seat is **held**, **contested** (it has a holder and challengers) or **vacant**. It *wants* a challenger when it is vacant, when its holder is behind or ordered to leave, or when
its holder lacks a round that has stayed unsettled for 0.5 s. A challenger is *current* when it is proved and not behind. `Decide` applies these rows in order to every seat, in one entry.

| When | The entry |
|---|---|
| An executor is Wrong, Early or Dead, as today | ejects it. A holder's seat becomes vacant. |
| The seat is vacant, and a challenger is current | seats it. |
| The holder is behind with full arrears, and a current challenger has delivered what it owes, or a later item of that duty to the same receiver | ejects the holder as Late and seats the challenger. |
| The holder is ordered to leave, and a challenger is current | exchanges them. |
| The holder is behind, its marks have not moved for 5 s (30 s if it has a challenger), and the other two holders are settling rounds | ejects it as Silent. |
| The seat wants a challenger and has none | names one. |
| It wants one, and none is current 1 s after the last was named | names a rival of each eligible variant. The wait then doubles. |
| A challenger has not voted, and its store has not advanced for 1 s | lowers its base to the checkpoint that it holds. |
| The seat has wanted none for 10 s | sends its challengers back. |

A Late executor keeps its data and its process, and is a standby at once. A Silent one is restarted, as is a Late one that is then unheard for 30 s.
A seat has three challengers at most. When all three have failed for 30 s, the oldest makes room for an untried one.

**Who is named.** Any standby that the log can bring forward is eligible, unless its variant is quarantined or holds another seat. The order of preference is:
not behind with audits; within 12 checkpoints; the variant longest without a finding, where the holder's debt counts as the newest; a variant that challenges no other seat; a machine, and then a site, with no other
seat; the newest checkpoint. If the other two holders are settling rounds, its base is a checkpoint cut by that entry, so it never executes the request that felled the holder. Otherwise it replays from its own.
That is the whole tie-break: its votes settle the round, and show which holder is Wrong.

**Orders.** `eject` and `rebuild` wait 1 s for a current challenger, and an upgrade 30 s. The holder then leaves anyway, if the other two are settling rounds. A rotation, or a move to a safer machine, lapses after 30 s.

**Invariants**, asserted after every entry and in the model check:

1. Holders are of three different variants. Seating one sends back the other seats' challengers of its variant.
2. Only a proved challenger is seated. It keeps its epoch and its running machine.
3. No entry leaves a seat vacant for lateness while its holder has delivered anything in the last 5 s.
4. Lateness never rebuilds anybody, and a challenger is never ejected for it.
5. Nothing is due from an honest executor that no other honest one has delivered.
6. No executor's word about itself postpones a row for another.

## State and messages

| Where | Change |
|---|---|
| `State`, `View` | `challengers`, each a `Seat` with the index that it is for; `leaving`, an order for each seat; `turn`. The fourth seat goes. |
| `Control` | `challenge`, `rebase`, `withdraw`, `promote`, `leave` and `turn`, applied after the ejections and the cut. |
| `Ejection` | The reason `SILENT`, the duty owed, and `owed_ms`, so that the time to three votes counts from the first debt. |
| `Round` | `proven_time`. |
| New messages | `Duty`, `Receipt`, and `Ping` with its echo. |
| `ClockProbe`, `Reading` | The term, the stamp, proven time, arrears and `resigned`; the monitor's own proven time and its fitness. |

This is **link protocol 4**, and 3 is still spoken. The converter splits a `Duty` into the old messages, and gives an old executor a timer mark equal to its vote. An old gateway sends no receipts, so nothing is owed to it and its reads are spared when settled.
Old monitors cannot apply the new entries, so those wait for the switch to the next version of the rules. Until then `seating/previous.go` writes decisions in the old form:
a vacancy is filled unproved, and there is one challenger, as the understudy. That file goes in the release after.

## Admission by measured work

Each `Duty` carries the total time for which the executing stage has been busy. The leader takes the median holder's figure, or the lesser of two, so a liar cannot move it outside the honest ones' range.
Over the last 200 ms that gives a *busy share*, and a *price* for a unit of a bundle's cost. The queue is the larger of its age and its cost times that price, and counts until two holders have voted.

1. Everything is refused with `NO_MAJORITY` while two holders have agreed on nothing for 0.7 s.
2. Renewals and keepalives are admitted up to a queue of 1.2 s, and other work up to 0.7 s, or 0.1 s while shedding.
3. While a seat is vacant or the slowest holder is 150 ms behind, other work is admitted only within the rated load and below a busy share of 70%.

So a challenger has room to catch up, and a dawdler can take away only that last 30%. The bounds on stores' lag stay. Each reply carries its bundle's share of the round's time, outside the compared bytes.
The gateway charges the lesser of the first two figures to the callers' names by cost, and halves the charges every second. While the leader sheds, the gateway first refuses the names that are charged above the mean.
Once the specification counts each request's work, that count replaces the cost.

## Upgrades, keys and rebuilds

Wardens stop asking whether the cell is whole. The leader commits a `turn` that names one outdated life, and the warden restarts it if it too finds it outdated. Standbys go first, then holders by an order to leave, then gateways, followers and the leader.
A turn ends when the node is back, or for an executor after 10 s. A node that is down needs no turn. A monitor's turn waits for the other monitors, and for no executor.

A change of programs pauses only while renewed copies of **two** variants, whose wardens are heard, are not back. One of those is honest, so the new program is at fault or still starting. A change of keys, and `deploy`, go by the wardens' word alone.
The price is that a program which is bad in one variant reaches all its copies, with an alarm. The cell is built to survive that.

A durable copy is given up, by `rebuild` or a rotation, only if every other copy of its variant is durable, and at most one other variant has a condemned copy that is not yet durable again. The present checks stay too. A liar can occupy only one of those two places.

## A leader that is half broken

Every monitor pings every gateway and executor each 50 ms. It is *in touch* with one whose echo is under 200 ms old, beyond their usual round trip. Each `Reading` lists those, and the monitor's *disk wait*: the longer of its last sync and the one under way.
A monitor with nothing to write syncs every 250 ms. Logging drops lines and never blocks.

The leader compares itself with each follower on three points, and the first that differs decides:

1. A disk is bad if its wait is over 100 ms, and over four times that of each of a majority of the monitors.
2. A monitor is cut off if it is out of touch with two holders that the other reaches. One is not enough, since a liar chooses whom it answers.
3. More gateways in touch is better.

When a follower has been better for 200 ms, the leader hands over by Raft's transfer, which needs nothing of its own disk. A new leader first waits 1 s. A leader that has heard no majority for 400 ms sends `resigned` and steps down, and its followers treat that as a closed link.
The limit for a stalled log, that for resigning, and the pause between campaigns each grow by two round trips.

**Demotion.** A monitor with a hung disk still answers heartbeats, so today it counts as present. It will be absent once its disk wait reaches 2 s, and promoted once that is under 1 s. A disk that merely crawls loses the lead and keeps its vote.
Only the timing changes, and the model of `rejoin` already allows demotions at any time. Nobody hands over to a demoted monitor. While one is demoted, a bad disk under either of the others is a second fault: the cell waits for it, and `status` names it.

## Honest status

A gateway that has sent nothing for 250 ms reads the root's attributes, in an ordinary bundle. `status` says "healthy" only if that gateway released a voted reply to a bundle sent in the last second, a round was committed in that second, and three holders are not behind.
It says "not answering" if either of the first two fails, and otherwise "degraded". It names the debts, challengers, bad disks and missing links, and shows the busy share. It never says "healthy" more than a second into an outage.

## Lease time

Today one probe is open at a time and a step is capped at 20 ms, so lease time slows with distance. The cure is to separate the time that *dates* a lease from the time that *ends* it.

- The leader sends a probe every tick, without waiting, with its term, the **stamp** S and the **proven time** Q.
- Each monitor, the leader too, keeps a time P, which runs at the pace of its own monotonic clock and never passes the highest stamp H that it has heard. At each probe it sets P = min(P + elapsed, H), then P = max(P, Q), and only then raises H. It answers with P.
- Q is the second-highest P reported in this term. The stamp is max(S, Q + lead). Neither rises while renewals cannot be accepted.
- The lead is 20 ms plus 1.25 round trips, and at most 500 ms. The round trip is the last second's median, in ticks, to the furthest follower that answers.
- A timer is decided when its deadline is at most min(S, Q + 40 ms). Wall time runs on by Q's steps.
- A new term starts S from the last committed round, and Q and every P from its `proven_time`, or from 500 ms before its stamp if it has none.

**Never shorter.** Let a committed round date a lease with stamp s at real time t₀, which is after the holder sent its request. Call a value *sound* at time t ≥ t₀ if it is at most s + (t − t₀). At t₀ no P or Q of that term exceeds s, since none passes the stamp.
Afterwards a true clock's P rises only at the pace of real time, or to an earlier Q. Q is at most the P of two monitors, of which one has a true clock. So by induction Q stays sound, and a later term starts from an earlier Q.
The deadline is s + TTL + 50 ms, so its decision needs Q ≥ s + TTL + 10 ms, and hence t − t₀ > TTL. This assumes nothing about delays, the lead or the leader's clock.

**Never much longer.** A stamp returns as a P one round trip and at most three ticks later. The lead exceeds that, so P never waits for H, and Q keeps real pace while two true clocks answer. A lease starts the lead ahead of Q, and so is decided after TTL + 10 ms + lead, or TTL + 50 ms if that is more.
With 100 ms each way, that is 2.28 s for a TTL of 2 s. The request's way in, the commit and the reply add at most 0.5 s, which stays under 3 s. Between near monitors nothing changes.

Until the switch of rules the lead is at most 40 ms, so that an old leader may resume from the stamp, and readings keep their old fields.

## What happens

| Fault | Course |
|---|---|
| A round takes every variant 30 s | Challengers are named at 0.5 s and stick in the same round. Refusals start at 0.7 s, and lease time stands. Nothing is settled, so nothing is due. Service resumes with the second holder, and the third has 30 s more. |
| A liar trickles, dawdles, or withholds replies or reports | It is behind at 0.5 s, the reserve variant is current at 0.8 s, and takes the seat at 2 s. If that standby fails, rivals come at 1.5 s. Should the liar's own copy win, it inherits full arrears, and goes 0.5 s into its first debt. |
| It breaks its links, or answers only what is checked | A new link forgives nothing, and every reply is checked: 2 s. |
| It claims to be rebuilding | As a holder it owes the next audit, within 0.5 s, and goes 2 s later. As a standby it is not named. |
| It obstructs an election, an upgrade or new keys | It has no say in the first. In the others it can use up its own turns: 10 s a standby, and 30 s for a seat that no other variant can take. |
| The leader's disk hangs or crawls | It is bad at 0.1 s and hands over at 0.3 s. Replies resume by 0.5 s. A seat on that disk is overtaken at 2 s, and a hung monitor is demoted then. |
| The leader is cut off from the gateways, or the executors | It is out of touch at 0.2 s and hands over at 0.4 s. Replies resume by 0.6 s, with no ejection. |
| A machine is lost, and later monitors restart | They are admitted as today, by their wardens or by the demotion. The election takes 0.5 s, the check of the log 1 s, and refilling the seats 0.5 s. |
| After a power cut one machine does not boot | As today: `status` names it and `ledgerline admit`. Four machines go on, and its seat is overtaken about 2.5 s after the first round. |
| A site returns | Its gateway holds requests until it has a view, and its replies come through the leader until its links are up. A monitor that is behind is never handed the lead. Seats move back only by exchange. |
| 100 ms between monitors | A lease of 2 s lasts 2.3 to 2.8 s. |
| Starvation, or twice the load | Admission follows the measured price, and rule 3 lets the slowest catch up. Seats may be exchanged, but nobody is restarted or rebuilt. A seat could be emptied only by 30 s without any progress. |
| The false ejection at start-up | A process that stalls for 3 s is still a challenger, so it is not ejected. A rival comes at 1 s, and the first to be current is seated. |
| A successor cut off from its checkpoint's holders | At 1 s its base is lowered, and it replays from the leader. It is seated at about 1.5 s, unless a rival is first. |
| The machine with the leader and two seats is lost | There is a leader at 0.5 s. Both seats get challengers at 1 s, whose votes settle rounds at 1.3 s. Both debts run together, and three vote at 3.3 s. |
| Unsigned lies with true probes | Each such ballot stays missing, so the liar is overtaken at 2 s. |
| An executor stays down in an upgrade | Its turn ends after 10 s, and the upgrade goes on. |
| Seven rebuilds at once | Two are accepted, of different variants. A holder among them first hands over. |

**What remains.** With only three variants, a liar's seat can pass only to its own copies. A liar may stay under 0.5 s behind, or be behind a tenth of the time. Two seats on one hung disk stop replies for about 3 s.
After most monitors restart, a silent liar beside a dead seat still holds the check of the log for 10 s.

## The lab on separate machines

The lab needs no agent. `ledgerline-lab plan` turns a seed or a workload into a timed list of faults. `ledgerline-lab inject --plan P --machine M --start-at T` runs on each machine, does its part, and logs when each fault truly began and ended.
Faults done from outside are written in the same form. The load records every status and ejection, and each log records its clock's offset from the gateways, with a bound on the error.

`ledgerline-lab judge` merges these and runs the code that judges a local cell. An ejection without a fault to that node or its links is false, so a run with `--config` and no fault log allows none. A missing log, an error over 100 ms, a missed 5 s or a gap over the scenario's limit fails the run.
The new faults are a slow round, each liar above, a frozen or throttled disk, cuts by kind of node and direction, delay between monitors, and starvation. The simulator gets them too, and its oracle asserts the invariants.

## The old transcripts

Every scenario keeps its commands. All gain a line for the challenge before each seating.

| File | What changes |
|---|---|
| `trimming`, `quarantine`, `custody` | No verdict. The unsigned answer to a probe becomes an unsigned ballot. |
| `findings` | Wrong, Dead and Early stay. The four kinds of lateness end in overtaking at 2 s, and a pause of nearly 2 s in a withdrawn challenge. Arrears now survive a new leader. The six scenarios of slow seats are run twice: with a faster challenger, which overtakes, and with an equally slow one, which does not. A reply that a gateway would drop stays missing. |
| `excuses` | Both evading holders are overtaken in seconds. The evading standby gets an alarm, and no rebuild. Links that all break, and a stalled store, still eject nobody. |
| `audit` | Altered records are Wrong as before. Silence is Late, and keeps its data. |
| `framing` | Nobody healthy is ejected, as before. A void timer is settled by the seat's own mark. |
| `second-fault` | Hung seats are overtaken together. A successor that does not vote gets a rival and is not ejected. With no standby, a late executor still keeps the second seat. |
| `tie-break` | The same verdicts, with the seating after the deciding vote. |
| `operator` | Understudies are challengers. One that never catches up goes back at 30 s. A fault no longer ends a rotation. A third rebuild is refused. |

The model check gains the moves "challenger works", "break link" and "withhold reply". It must find each invariant's weakening. A test whose verdict changes is replaced by one as strict, which a second reader checks.

## Options that were rejected

| Option | Why not |
|---|---|
| A tenth exemption | Each one is a place for a liar to hide. |
| Seating a successor before it has voted | It must then be timed and ejected, which caused both false ejections. Waiting costs one commit. |
| Overtaking only for one debt of 2 s | A liar would pay each after 1.9 s. |
| No allowance | A challenger that starts after a slow round would overtake a healthy seat that is still in it. |
| Rivals after 2 s, of variants that challenge nowhere else | A lying standby could block the reserve variant, or use up most of the 5 s. |
| Delivering rounds that the leader has not synced | Raft's library applies only local entries, and a bad disk must lose the lead anyway. It remains a way to shorten the 0.5 s. |
| A larger grace for leases | It lengthens every lease, and still sets a greatest distance. |

## Order of work

Each step lands with a test on real processes that failed before it.

1. Add the lab's faults, `plan`, `inject` and `judge`.
2. Extract `quorum`, `census` and `certify`. The simulator's fingerprints must not change.
3. Add protocol 4 with its converter, then honest status, fitness, hand-over and the timing of demotion.
4. Raise the rules' version, and replace the clock, with a property test over delays and one bad clock.
5. Send `Duty` and `Receipt`, and relay replies. The old judge ignores the new marks, and probes still run.
6. Teach the state, the feed, the host and the voter about challengers, while the old judge names only one.
7. Build `judge` and `seating` beside the old package, against the carried transcripts and the model check.
8. Switch the leader over, and delete the old judge, probes and timer debts in the same commit.
9. Add measured admission, turns and the limit on rebuilds. Then run every row above, under load and on separate machines.

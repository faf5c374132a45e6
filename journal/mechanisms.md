# The mechanisms and their thresholds, at 0.7.0

ARCHITECTURE.md had grown to 7,400 words, since each mended bug added its rule and threshold there. Nobody could learn the design from it, and each number was stated twice.
It now [explains the design](../docs/developing/ARCHITECTURE.md), and the thresholds are in the code. This is the detail as it stood that day, with the reasons. It is not kept up to date.

## Actors

A lone request never waits. Rounds are spaced further apart the more work the seats have in hand, up to 4 ms, and a timer ends each gap (`monitor/spacing.go`).

**A burst runs on the goroutine that brings its event**: a link's reader, a worker with nothing left to do, a gateway's lane, or the
timer (`process/loop.go`). It ends by writing what the kernel takes without a wait, so a small message passes through a node on one thread.
Idle gateways and executors sleep, and get the ticks that they slept through before their next event (`node.Sleeper`). Monitors take every tick on time.

## One write

The monitors order a write and commit it, three executors execute it, and the gateway compares their replies.

1. The client gives the request an ID (`client/cellsession.go`) and sends it in a frame (`client/link.go`).
2. The gateway takes the frame (`gateway/bare.go`, or `stream.go` for gRPC). `intake.Conn.Admit` adds the caller from the
   certificate, checks the request and counts it against a quota, as it does for a typed call. `Conn.Submit` takes it through the fair queue to the voter, which puts it in a bundle.
3. The monitor's leader keeps the bundle until the seats have room for it (`core/flow`), and closes a round around what
   is waiting (`round.go`). While Raft commits the round (`replica.go`), the seats already get it as a *preview*. Once it is committed,
   `leader.deliver` need send them only its hash (`feed.go`).
4. Each active executor takes the round through four stages:
   - From the preview, the variant fetches the records that the requests need, as *plans* (`executor/prepare.go`).
   - Once the round is committed, `Machine.Apply` executes its writes (`execute.go`, `step.go`). The resulting *view* of the state is kept for reads.
   - The round is written to the executor's journal, and synced.
   - Only then are the replies sent, with one signature for all gateways (`answer.go`, `sign.go`).
5. `Voter.count` releases the reply when two seats of different variants have sent the same bytes. **The client waits for nothing more.** The gateway goes on to check the third reply, and any challenger's.
   - If that differs and is properly signed, the gateway shows the leader all three as evidence.
   - If it is missing, or proves nothing, the gateway lists it as an *omission* in its next receipt to the leader (`voter/receipt.go`), which keeps count (`monitor/obligation`).
     If the omission lasts, the leader has the executor send those replies again, both directly and through the leader (`executor/resend.go`).
6. Once a tick, each active signs one vote for the rounds that it has answered, and `Judge.Vote` compares them.
7. Four times a second a round cuts a checkpoint. Each active merges its changes (`Manager.Make`), and the judge
   certifies the digest that two variants agree on. The standbys fetch the changes, and every executor hands them
   to its store (`checkpoint/manager.go`), in turn so that their bursts do not meet (`turn.go`). Only now does the
   write reach a storage engine.

## One read

A read is not in the log, and waits for no sync ([the design](reads-outside-the-log.md)):

1. The leader *places* its bundle in the seats' streams, just after the last committed round (`monitor/placed.go`). Reads that are waiting when a round is committed go before it.
2. Each seat answers from that round's view, and signs the round, its hash and the digest of the calls with the reply (`executor/placed.go`).
3. Meanwhile the leader asks its followers whether they are still in its term (`monitor/leadcheck.go`). Once a majority is, it *confirms* the placement to the gateway.
4. The gateway releases two matching replies only if they match the confirmation too (`voter/placed.go`). So the read sees every write
   acknowledged before it began, and no clock is involved. After an election the gateway sends it again.

A seat votes on a round only once it has answered the reads before it. One that lags is spared most of the reads that their gateway has already answered, and the
gateway is told which. Reads are refused once no round has been committed for 2 s, or no two seats have agreed on one for 0.7 s and two round trips.

## What a gateway repeats

The gateway acts on some answers itself, and the client sees only the final one.

| The executors answer | The gateway |
|---|---|
| `CACHED` | Tells the clients that cache the directory to release it (`gateway/recalls.go`), and repeats the write until their cache leases have ended (`intake/blocked.go`). |
| `NEEDS_HEAVY` | Sends the request again with a larger allowance of work. |
| `PLACE_NEEDED` | First looks for the file that was named only by its inode number. This and the last are *follow-ups*, and each client has only a few under way (`intake/followup.go`). |
| that a file with several links is now locked | Holds that answer back until it has sent a `Pin` for each link, which protects its path (`intake/pins.go`). |

A bundle names one Raft term, and only that term's leader may order it. When the leader changes, the gateway sends its reads again, and asks the new leader about its
writes (`voter/leader.go`). That one looks for them in its log, and the gateway sends again those that are absent (`monitor/resolve.go`). So clients see an election as a wait.
If a gateway loses track of a bundle in any other way, it never sends it again. It answers `OUTCOME_UNKNOWN` if a write may
have been ordered and `NO_MAJORITY` if not; the client repeats the request with the same ID, and the
executors' retry record gives the one true result.

## A client's gateways

A client sends through one gateway. After about a second it also connects to a spare, drawn at random, and it keeps both while it uses the cell (`client/links.go`, `client/idle.go`).

| When | The client |
|---|---|
| Its connection breaks | Sends every call that can be repeated through the spare at once. |
| No prompt answer has come for four times its usual wait, but 30 to 200 ms | Sends a `stat` of the root through each connection. It moves only if another gateway answers in under half the time, or answers while its own leaves a ping unanswered, so a slow cell gets no call twice (`client/choice.go`). |
| It has moved to another gateway | Repeats there every overdue renewal and keepalive, and the overdue reads and writes that have a request ID. Those and the `stat`s add at most a sixteenth to its requests. A write without a session goes on waiting for its own gateway. |
| The gateway that it left has answered nothing for 0.5 s | Drops that limit, and also repeats a session's beginning or end, and a change of a hold or retention. |
| Its own calls are backed up in its connection, and it has a session | Sends renewals and keepalives through a second connection to that gateway, until 10 s after the backlog (`client/bypass.go`). |
| A gateway owes it as many replies as it has sent in the last 1 to 2 s, and at least 1,024 | Holds new calls back, but for renewals and keepalives. It refuses them as `OVERLOADED` after a second, of which an outage counts as half at most. It never parts the writes of one `DoTogether`. In the gateway's socket their outcome would be unknown (`client/intake.go`). |
| Fewer than two gateways answer its pings without saying that they are cut off, or none has served it for 5 s | Dials another. A shorter stall of the cell causes no handshake. |
| Every 5 s or so | Replaces a lost spare, and returns to its preferred gateway if that answers promptly. |
| A gateway is short of descriptors | Is refused a spare there before any cryptography, and does not ask again for 2 to 4 minutes. If the gateway fills further it says so, and the client closes an idle spare that it has there (`client/spares.go`, `gateway/capacity.go`). |

Once a write has been repeated, only a voted answer settles it. Any refusal is reported as `OUTCOME_UNKNOWN`.

## Watchers

A `Watch` stream that has caught up reads again only when its feed may have changed. Each seat tells the gateways which feeds its rounds have changed, and a gateway believes
what two variants say (`core/notice`). If it misses a notice, it wakes its streams in turn, 2,000 a second (`gateway/watchers.go`).
Every event still comes in a voted reply. The Go client's watcher polls for a second, and then waits on such a stream.

## Load control

The leader makes one budget, and each gateway spends its part of it (`core/flow`, [the reasons](one-flow-controller.md)). Work is counted in [weight](../spec/SPEC.md#17-what-gateways-and-clients-do).

| Part | Rule |
|---|---|
| The window (`window.go`) | This bounds the work that has been ordered and not yet answered, to what the two fastest seats do in 50 ms plus twice the *delay*. The delay is what a round takes without a backlog, in syncs and on wires, up to 0.6 s. A full cell measures it now and then with an empty round, and counts the second delay as at most 0.1 s while its pace is level (`plateau.go`). Renewals and keepalives may pass a full window, at up to a quarter of its pace. |
| The floor (`floor.go`) | The cell also waits for its slowest seat, challenger or store in four cases: it is offered more than its rated load, it cannot do that load, a holder and its challenger of another variant both lag, or an ejected holder's successor of another variant falls behind within 12 s (`judge/succession.go`). In that last case it waits for no store, and for no holder's challenger. The burst after an outage is no excess, and it does not go below the rating for retries, nor for a store while the seats can do that load ([why](refusals-that-feed-themselves.md)). So [a rating that is too high](a-rating-that-is-too-high.md) needs no correction: the cell goes at that pace until it has seen no such sign for 8 s. Renewals and keepalives have a rating of the same size to themselves. [A liar's gain from that](../docs/concepts/SECURITY.md#not-covered) is bounded. |
| The budget (`gate.go`) | The leader announces the window in each view, its regular message about the cell. The gateways that have calls waiting share it equally. The leader refuses a bundle that has waited for 0.8 s. Its gateway sends the calls of names that it is not shedding once more (`voter/modest.go`). |
| The fair queue (`queue.go`) | While a gateway's part is in flight, names take turns. Renewals and keepalives go first, in up to three quarters of the part. Within a name, the steps of heavy requests take turns with its other calls. A name with little in flight may pass a full part after 0.6 s. A call is refused once it has waited for a second. From then on its name's excess is refused on arrival, and only 50 ms of its calls wait, until the gateway has room again. |
| A user's pace (`pace.go`) | While other names are at work, [one user cannot fill the cell](../docs/concepts/SECURITY.md#a-users-pace). |

Renewals and keepalives go first in every queue, and every limit keeps room for them (`meta/urgent.go`). A user's overdrawn ration of a gateway's time stops only those of her connections that ask for much (`gateway/effort.go`).

Overload should not cost a client its leases. So lease time stops once a renewal or a keepalive has waited 0.6 s for room, and stands still while that is refused and retried (`renewals.go`). Two limits keep that from being abused:

- An administrator's renewals always count. A user's count only at a *reasonable rate*: she is getting less than her pace, and had at most 4,096 waiting at the gateway when they were first held up.
  So one user's flood does not stop lease time in a cell that can give her that pace.
- While other renewals get through, a stop lasts 30 s at most. Lease time then runs for one second in five, so that a dead client's leases do end. Each second that it runs earns back four of the 30.

## Bulk transfers

Missed checkpoints, a resync's ranges and a monitor's missed rounds give way to clients on the links between machines (`core/bulk`, [the reasons](bulk-transfers.md)).

- The leader probes every other machine 25 times a second. Only the first echo from a machine counts, and only where a monitor or two variants answer, so a liar can neither show a queue nor hide one.
  The view says *crowded* while two of a machine's last eight probes were 10 ms later than those of its calmest recent second. Those that come back together, as after a stall, count as one. A trial of 3.5 s, in which transfers are held back, shows which delays are only jitter.
- Each node that is behind has a rate, from 128 kB to 1 GB a second. All cut theirs by 40% at that one signal, and raise it while they use it. Checkpoints come in parts of 20 ms' worth.
- What the cell writes meanwhile comes on top, so a node that is behind always gains. Nothing waits that stays on one machine, that a holder or challenger needs, or while a seat has neither.

## A variant's store and machine

A standby runs only a variant's *store*. A seat adds a *machine*, which executes rounds on top of it ([the contract](../internal/core/variant/variant.go)).
A file's attributes are in its directory's entry, and directories are a table apart, so that a `stat` needs one disk read.

The store may lend the machine the tables that it keeps in memory. So while a machine runs, the store is given only checkpoints which that very machine made
and which were then certified (`Manager.logNext`). If the machine is outvoted, the store waits. Stopping the machine takes back all that the store has not been
given, and only then are the true checkpoints fetched. A checkpoint is made only of rounds whose views have been released, so the store never passes a view.

## The way to the disk

Clients wait for the syncs of the Raft logs and the journals, so all other writes keep out of their way (`daemon/background`, [the reasons](logs-go-first.md)).

- A store writes, syncs and frees blocks through its `Writer`, which has one piece of 256 KiB in flight. It rests when a piece has had to queue, and less the fuller the store's buffers are.
  Processes share nothing but the device, so none can hold another up. Kept checkpoints go in such pieces too, but never rest.
- Kept checkpoints are a store's log. Its files may lag by up to a minute, so that what is soon overwritten never reaches them. After a crash that much is applied again.
- Each copy of a variant has its own *phase*, so they do not flush or merge together.
- All three logs are compressed (`wal/pack.go`).

Syncs would also wait behind a new seat's reads ([the reasons](cold-successors.md)). So each executor reads its store into the page cache in the background when it starts (`osdisk/warm.go`).
And the executors of a machine divide 128 reads in flight, though each has at least 24 (`daemon/pagecache`).

## One lease expiry

Three executors' timers would fire at different moments, and their states would then differ. So an executor only reports a timer, and the log decides when the lease ends.

1. The round that grants the lease dates its deadline in *lease time*, which the leader advances by the
   median of the monitors' clocks, and stops while nobody could renew (`monitor/clocks.go`, `clock/`). It stops 0.15 s after the last gateway has fallen silent,
   and then gives clients up to a second to come back (`monitor/doors.go`). Beyond two such seconds, repeated outages get a fifth of the time between them. A round's stamp runs about a
   round trip ahead of the time that those clocks have *proven*, so that distance does not slow it. Only proven time ends a lease.
2. Each variant arms a timer in its own way. When it fires, the host collects it and reports it
   (`executor/report.go`). Nothing else happens: the lease is still there.
3. `leader.reported` has `timers.Tally` count the reports. Once two seats have reported and lease time has passed
   the deadline, `leader.propose` takes the decision from `Tally.Decide` and puts it in a round.
4. Every active ends the lease in that round, or finds the decision void because a renewal was ordered
   first.
5. The timer must fire in the third seat too. Each host checks that of its own variant, and reports the last round through which all timers have fired (`executor/firings.go`).
   A seat is overdue if that round stops rising. The leader also samples some decisions, and a holder is overdue if it never reports those (`monitor/obligation/samples.go`).

Purges and entropy go the same way: reported by each, decided once, applied by all.
While the seats ask for purges less than 100 ms apart, their agreement stands for that long, and the leader orders a purge at least every 4,096 writes. So the trash keeps to its period under any load.

## One ejection

An executor that is proven wrong, or is dead, loses its seat at once. One that is only slow keeps it until a standby has shown that it does better.

1. `monitor/judge` makes a *finding* against an executor that is *wrong*, if two other variants contradict its vote, reply or
   digest; *dead*, if its warden saw it exit; or *early*, if it reports a timer long before its deadline. It also keeps each
   one's *standing*: it is *behind* once it has owed for half a second what two variants have delivered (`standing.go`).
2. `monitor/seating` ejects for a finding at once. A seat that is then vacant, or whose holder is behind, gets a challenger, in an
   entry that also cuts a checkpoint (`challenge.go`). Once committed, the entry changes the places and records a *directive*
   (`monitor/state`), and the leader announces the new view. Gateways stop counting an ejected executor's ballots.
3. The other two seats certify the checkpoint (`monitor/certify`). The challenger applies it, starts a machine on its store (`Host.followSeat`) and asks for the rounds since.
   So it never executes the request that felled the holder. If it cannot get that checkpoint, it replays from its own, and its votes break the tie.
4. Once another variant has matched its votes and it is not behind, the challenger takes a vacant seat. If the seat has a holder, the challenger *overtakes* it when the holder's omissions add up to 2 s,
   and the holder is ejected as *late* ([the rules](overtaking.md)). These rules keep equally slow executors from taking turns:
   - If the holder still votes, the challenger must first keep the pace for 1.5 s (`judge/pace.go`). Such a holder has up to 4 s while its backlog shrinks.
   - If a challenger has lagged too, the holder has 10 s from the end of that.
   - If wardens have started both anew, the holder has four times as long as the challenger's store took to open, and at most 10 s more than that store (`seating/opening.go`).
   - A challenger that is behind while the seat is vacant begins again from a fresh checkpoint.
   - A monitor that leads again within 3 s goes on from the standings of its last term (`judge/terms.go`).
   - Standbys on a *slow machine* are chosen last, and holders there make way (`seating/machines.go`).
5. Each monitor tells the warden of the directive, and it acts once a majority have (`monitor/disposal.go`,
   `warden/disposal.go`). A dead or late executor is *terminated*, and restarts with its data, unless it was merely slow. One that is wrong or
   early, or whose data is in doubt, is *decommissioned*: it is killed, its folder is set aside, and it gets a new key.
6. A *resync* fills its empty store, one range of keys at a time, while it keeps applying new checkpoints (`checkpoint/resync.go`). Three variants must vouch for each range, or two copies each of two if no third serves it.
   Each source has a limit of bytes in flight, and fewer ranges are asked for while the seats are overloaded (`window.go`). It also keeps to [the budget](#bulk-transfers). At the end the store is flushed.

A successor starts cold, so in a cell that uses half of its capacity or more it comes first for one second (`Judge.SuccessorFirst`). Wardens put off restarting executors,
resyncs ask for no ranges, and no replay of undisputed rounds begins. Nothing waits if the successor is not heard, or the other two seats stop agreeing.
A replay prepares one batch of rounds at a time, so that its reads do not fill the device's queue.

## When copies differ

Two copies that agree are no proof against the rest, since one may have *rotted*, or been damaged with no sign, and the other be a liar's. So a variant counts for an
answer only if all its copies give it. An answer *prevails* only if no other answer has two variants too (`quorum.Poll.Verdict`).

- An audit decommissions the copies that differ from the prevailing answer, once no copy that has yet to answer could change the result. It waits a minute at most.
- A resync whose sources disagree asks every copy for that range, and waits until an answer prevails.
- A resync and an export want a range *corroborated*: by three variants, or by two copies each of two (`quorum.Corroborated`). They do with less only after asking
  every copy, and only if all that are unheard could be one liar's. A resync also waits for any of its own variant that is away.
- When a resync complains that a source was wrong, every copy is audited on that range. The complaint alone decommissions the source only if the copies that it leaves out could not change the verdict.
- If three variants have answered an audit and nothing prevails, a *tie* is committed (`certify/tie.go`). Nobody is decommissioned for it and other judging goes on.
  An alarm names the sides, and no store is deleted until one side has been rebuilt.

Votes, replies and checkpoints cannot wait for every copy, and are decided by two seats of three. Two that outvote a third are therefore *suspects*, until audits have confirmed all that they
hold (`certify/suspects.go`, [the reasons](bugs/L3a-a-rotten-seat.md)). Meanwhile:

- The outvoted executor's old store is not deleted. If that executor is outvoted again, it is only terminated, and so keeps its new store too.
- A suspect that outvotes somebody a second time gives its seat to another copy of its variant. Until it has, those whom it outvotes are only terminated.
  They are decommissioned once the audit has confirmed the suspect, or if replays or two other suspects have contradicted their variant too.

If a write is computed from a rotten record, its false result goes to every copy, and no audit can find it. So standbys *replay* the rounds that lack a third matching vote ([the design](rearguard.md)):

1. One standby of each variant stays behind, as its *rearguard*. It applies a round only once that has a third vote, or it has been asked to replay it. A variant's only standby does not wait if it may be needed as the successor (`judge/rearguard.go`).
2. The log notes such rounds as a *dissent*. It does so when the third seat is removed, whether that was outvoted or never voted; when a vacancy ends; and every 2.5 s while the third vote is late or the seat is vacant.
   A dissent names a standby of each other variant that has not passed those rounds (`certify/dissents.go`).
3. Once three seats vote again, or a challenger has had 5 s, those execute the rounds and report only a digest (`executor/replay.go`). If they or a late third vote corroborate the certified history, the dissent ends.
   The variant whose vote is missing replays only after another replay has differed, since the rounds may hold the request that felled it.
4. If two variants contradict the seats, by a vote or a replay, and the other replays cannot outweigh them, the dissent is *tied*: writes are refused, and all stores and the log are kept.
   If only one does, its store is kept. Both raise [an alarm](../docs/operating/ALERTS.md#an-unresolved-dissent). If none does, the dissent ends even when too few could replay: a replay is awaited for 30 s or 256 MiB of writes.
5. A dissent that stays open keeps the log while that has room (`certify/room.go`). Copies that were away are held at its base when they return, and are *recalled* to replay it (`judge/recall.go`).
   It also ends if its variant is *discredited*: one rotten copy and one liar could not be all that have contradicted it (`certify/discredit.go`). A copy that agreed with the seats discredits no fellow.
6. A replayer that was wrong is rebuilt. So is one that nobody is left to judge, but its store is kept aside (`certify/recall.go`).

No machine passes a leap. So a replay that has agreed as far as one takes its checkpoint, and goes on from there.

## What may be deleted

Rebuilding an executor destroys a copy of the state, so no single node can cause that, and enough other copies must be safe first.

A copy is *durable* when its whole state would survive a power cut. Only then does an executor sign a *durability*
statement, which names a checkpoint with its round and that round's hash. A copy that is not durable may take a seat, but
it is no standby, the cell is not healthy, and no trim, `rebuild`, `trust`, rotation, upgrade or move rests on it.

An order or a rotation decommissions a copy only if two honest variants would still have one, whichever variant lied and whichever
machine or single store were lost (`core/disposal/spare.go`).

A warden deletes a decommissioned store only when each of a majority of the monitors, in an answer less than two seconds
old, shows it the directive and durability statements that meet all of these conditions (`core/disposal`):

- The warden has verified their signatures and certificates itself.
- They come from three variants, or from two other variants if the executor was found wrong or early.
- If this is the first store that its executor lost by being outvoted, no [suspect](#when-copies-differ) is left, and its dissent has ended; or replays have refuted it. While there are suspects, its later stores need statements of three variants.
- Their rounds are later than the directive, and that monitor's log decommissions none of their signers.
- The signers are spread out: their variants are on as many different machines as the layout allows, or would still be on all but one of that number if any one machine were lost.

A liar could withhold its durability statement for ever. So in place of three variants two will do, if each has copies on two machines (or in two folders, where there is one machine),
or in all its executors, and the store's own variant is one of them. A damaged or stranded store needs only two variants with two copies each, unless it is its variant's last in the layout.

Until then the store lies beside the executor's folder, as `NODE.aside-INCARNATION`. An executor has one such folder at
most. If that place is taken, or the disk has no room, the executor stays down until the rule lets its store be deleted.

That rule believes the monitors' history. So a warden first reads the newest certificate in the store itself, and checks that a monitor signed it.
If the history lacks that checkpoint, the store is neither set aside nor deleted, and its executor stays down until an operator
recovers the cell or moves the data away (`core/disposal/ahead.go`).

| What else is deleted | By | When |
|---|---|---|
| A store that is empty or half rebuilt | its executor | It starts its resync again. A whole store that cannot catch up is reported as *stranded*, and decommissioned. |
| Rounds in a journal | its executor | The monitors have trimmed them, and its own durable copy is past them. |
| Kept checkpoints | its executor | The monitors have forgotten them, and its own store's files are past them. |
| The monitors' log | each monitor | A durable copy is past it, even without any one variant and any one machine. Where the executors share a machine, that is any one folder. |
| A half-imported store | its executor | It loads the backup again. A folder that has been in use refuses a backup. |
| A monitor's damaged data | its warden | It is damaged a third time. The first and the latest are kept. |

## Who leads

Followers replace a leader that they have not heard for a *timeout* (`monitor/silence.go`, `monitor/timeout`). That is 50 ms on quiet machines. It grows, up to 0.4 s, with the round trip,
the syncs, and the longest delay of the last 15 to 30 s. It is 0.4 s for the first 5 s of a term, so that each leader has the time to judge the seats, and after 128 elections in a day.

They stand in turn, a round trip apart, among those that they still hear. Of two that stand together, the one with the shorter log or the later place gives way (`monitor/rank.go`, [the reasons](a-lost-site.md)).

**Followers also leave a leader that commits nothing**, whatever else it sends (`monitor/progress.go`, [the design](followers-leave.md)). The leader tells them how far it has committed and saved, and how long it has heard no majority.
A follower is *unserved* if it has no leader, or one that has been deaf for the timeout, or has got no further for the time below. It tells its peers, and goes on helping until a majority is unserved. They then elect another.

| A follower waits | If |
|---|---|
| the timeout | it holds an entry that the leader has not applied |
| 0.4 s | the leader proposes nothing, and is not waiting for executors, wardens, clocks or an operator |
| 1 s | it has worse defects than the leader |

It waits for at least 50 ms more than two round trips and three syncs of its own disk, and adds 75 ms. An election is left five to eight syncs of the slowest disk that it needs, however long those take.
Among four or five monitors, one that has long had no leader sends a candidate the entries that it lacks, since no other may reach a majority (`monitor/lend.go`).

A leader that commits can still be a poor one. So every monitor pings the gateways and executors, and tells its peers whom it reaches and how long its disk takes (`monitor/fitness`).
The leader hands over when a follower has had fewer of the defects below for 0.2 s (`monitor/handover.go`). Each is measured against the other monitors, so a fault that they all share moves nothing.
It also hands over before its own upgrade, and when it has heard a follower but no majority for 0.4 s. A follower that fails to take the lead is passed over for 1.8 s, and for twice as long each time, up to a minute. So is one that has no vote, or whose disk hangs.

| Defect, from the worst | It has it when |
|---|---|
| Cut off from the executors | Another monitor reaches executors of two variants that it does not. While it reaches two seats, only holders and challengers count. |
| Cut off from the gateways | Another monitor reaches more than twice as many. |
| A slow disk | A write to its log takes 0.1 s, and over four times as long as on each of a majority. |

A leader that has committed nothing for 0.7 s raises an alarm, so `status` is healthy only if a write could pass. `status` does not take the leader's word that all is well: it says
`NOT ANSWERING` once its gateway has had no voted reply for 0.7 s, and an idle gateway makes a read of its own to find out.

## Coming back

| Node | On every start |
|---|---|
| Monitor | Waits to be admitted, as below. |
| Executor | Reapplies its kept checkpoints from the oldest mark in its store, and fetches the rest. If they are gone, it is rebuilt. So it is if its file `standing` no longer says whether the store is whole. A machine only ever starts on a certified checkpoint. |
| Gateway | Needs no state. It notes the last round from which it confirmed a write, for `ledgerline recover`. |

What a node can read is not thereby durable: after a failed sync, Linux shows pages that it will never write. So a log writes its last segment
again when it is opened (`core/wal`), and a store's files are synced and dropped from the page cache before its engine sees them (`daemon/osdisk/settle.go`).
A gap in a log cuts off all before it, and those files are kept. A monitor that still needed them is damaged, and comes back blank.
So does one with a bad sector: after ten failed starts its warden reads the folder, and sets the data aside if that fails while the disk takes writes (`warden/unreadable.go`). An unreadable `stints` costs no log, and an unreadable key of a node is replaced, as is a folder of such keys.
An executor claims only what it can still reach from its store's marks, and fetches the rest or is rebuilt.

### Admitting a monitor

A monitor whose disk was rolled back has forgotten votes and acknowledgements, and cannot tell. So every monitor that
starts takes no part in Raft until it is *admitted* (`monitor/rejoin`, `monitor/joiner.go`). Executors have no say in that.

| A monitor starts, and | It is admitted |
|---|---|
| its warden has stayed up, and its folder still holds all that its last instance had told the warden of before acknowledging it | at once |
| it hears both peers; or two of three, or three of four, in a larger cell | when they have answered |
| neither | when more peers return, or on `ledgerline admit` |

Once its peers have admitted it, it votes only in later terms than theirs, and only for logs that are at least as new. A leader that had counted
on something which it has lost starts a new term. A monitor with a blank disk does not count a peer with another, unless the cell is new, and a new cell begins only when no disk is blank.
A cell is new only if every monitor's warden has a permit for it, and none has noted that it has begun (`warden/founding.go`). Its first round waits until most have.

An earlier instance may still run, on a machine that was replaced. So each admission by peers begins a *stint*, which lasts while the warden vouches for it. Monitors save the latest stint of each, send them all with
every message that counts towards a majority, and heed only a peer's latest (`rejoin/stints.go`). Links are given only to the machine that answers at a node's address (`link/resident.go`; [the design](twin-machines.md)).

`ledgerline admit` rests on no running monitor's disk having forgotten anything. Each monitor shows that by its *high-water mark* (`monitor/highwater.go`), or the operator asserts it with `--accept-loss`. Either is refused while a monitor is *refilling*:
from a start on an empty log, one that its warden's note refutes, or spoilt stints, until it has caught up. Its folder keeps that across restarts.

That assertion may be false, so the next round is a *leap*, as after a recovery (`monitor/leap.go`). It moves the counters of inodes, versions and fencing tokens past all that lost rounds can have used, by a time
that two monitors' clocks have reached. A monitor that is admitted in this way notes that on its disk, and says so with its votes (`monitor/word.go`). It also skips 200 terms. So no restart can forget the leap.

A follower that has missed rounds gains on the log within [the budget](#bulk-transfers), and by 100 MB a second at most. Once no round has been committed for 50 ms, or 0.4 s if it is on another machine, it is sent everything at once (`monitor/catchup.go`).

An absent monitor keeps its vote.

### Moving nodes

Where nodes run is decided in the log. Wardens offer the leader a signed layout, and it commits one that descends from the last (`monitor/layout.go`). Only then do they move a node.
A leader begins a new term when gateways or executors are added or removed ([the design](committed-layouts.md)).
A warden reports to each cell's monitors ten times a second. Where it has no node and expects no layout, it does so every 1.5 s, and gets a view only in answer ([the figures](machines-without-a-node.md)).

Who is a monitor is decided in the log. A monitor that moves gets a key of the next *generation*, and every change of membership states all the generations.
A leader that meets a monitor of a later generation proposes a *succession*. From the moment that this is in a log, neither the old nor the new monitor counts there. The new one counts once it is committed.
Only the generation that the logs name counts as a peer in an admission. A machine's own layout can bar a generation, but never makes one count.

[The journal](coming-back.md) has the reasons, and the model check.

### A stale log

If more than one disk was lost, a monitor with a stale log can still be elected. So a leader keeps asking the executors for their last round (`monitor/logcheck`). If most monitors
have restarted and their wardens could not vouch for their disks, it proposes nothing until enough executors have answered. If they hold a round that its log lacks, the cell
refuses requests and decommissions nobody until an operator has run [`ledgerline recover`](../docs/operating/RECOVERY.md).
A monitor whose own log contradicts the leader's stays out, and keeps it (`monitor/contradiction.go`).

## The variants

This was in VARIANTS.md.

`lsm` flushes every 25 seconds, or sooner if its buffers are full, and merges about eight runs of like size at a time. Its buffers grow with the executor's memory.
Old values may double a store of under 4 GiB, or add seven flushes if that is more, and may add a half to a larger one.
In a seat it keeps the blocks that it reads twice, in an eighth of the memory, unless the files' records take over half of that memory.

### How `isam` writes

Changed rows wait in memory, which may take three tenths of the executor's. Each section of a table is saved when its oldest unsaved row is 35 s old, or sooner if 768 MiB of changes have followed it.
Sections take their turns at an even pace, and after a crash the host applies the checkpoints since then again. Under rules 8 a section of the trash or of the audit log may have several overflow areas, and the catalog then has format 4.
[Its journal](variant-isam.md) has the bytes that it writes for an operation.

A seat keeps the pages that it reads again and again in up to a tenth of its memory. Two thirds of that is what the tables that stay in memory, such as the directories, have left unused.

### The gate's results

These are each variant's last run, with 100 million files of `ingest` and 4 GB, on a virtual machine of 8 cores whose page cache was not limited. All four held 120,000 operations a second.

| | Limit | `lsm` | `btree` | `isam` | `pagelog` |
|---|---|---|---|---|---|
| Disk a file, bytes | 100 to 150 | 90 | 94 | 92 | 96 |
| Memory a file, bytes | 4 | 3.1 | 1.7 | 2.3 | 2.6 |
| Reads for a `stat` | 1.1 | 1.02 | 1.00 | 1.01 | 1.00 |
| Reads for a page of 100 | 3 | 2.8 | 1.5 | 2.0 | 1.1 |
| The serial stage's busy share | 0.5 | 0.25 | 0.44 | 0.36 | 0.29 |

A few of the counts are from the run before the last. Other runs missed, above all on drawn trees and on noisy machines: [the journal](what-remains.md) lists how.

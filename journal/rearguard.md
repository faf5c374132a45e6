# Rearguards

## The problem

A record has rotted in the seat a1, and the lying variant c sides with it. A client's write replaces the record, the two outvote the sound b1, and their checkpoint is certified.
Every store applies it, so no audit differs afterwards, and b1's store was deleted after one sweep ([L3a](bugs/L3a-a-rotten-seat.md)).
An earlier attempt had other copies replay the round. It failed whenever b1 was late, because every store had passed the round by then.

## The mechanism

This is the first design. [A later section](#every-round-without-a-third-matching-vote) extends it to seats that never voted, and widens the tie.

1. **Hold back.** The log records `agreed`, the newest checkpoint on whose rounds no third vote is still awaited. One standby of each seated variant, its *rearguard*, applies
   nothing later. It waits for ten checkpoints at most, which is longer than a holder may be late, and keeps it current. The variant whose vote is missing is not held, nor is the one in reserve, so no successor is.
2. **Record the dissent.** The entry that ejects an outvoted executor records what it signed, the last checkpoint that it agreed with, and one standby of each other variant that has not passed that checkpoint.
3. **Replay.** Once three seats vote again, those standbys execute the rounds up to the first checkpoint that was cut without the outvoted seat. They do not wait longer than 5 s for that, nor past another dissent.
   They answer nobody and keep nothing, and put the result in their status.
4. **Conclude.** Each result is committed.

| The replays | What follows |
|---|---|
| reach the certified history, and with the two witnesses make three variants, or two copies each of two | The dissent ends. |
| include one that gave the outvoted executor's very answer, and the rest can no longer end the dissent | A tie. Writes are refused, no store is deleted, and the log is kept from before the round. |
| are too few after 30 s, or one differs in another way | An alarm. The outvoted store stays, and so does that of a replayer that differed. All else goes on. |

An operator ends the last two with `recover`, which executes the log again on the sound stores, or with `rebuild --distrust` ([ALERTS.md](../docs/operating/ALERTS.md#an-unresolved-dissent)).

## Invariants

1. A replay starts from a checkpoint that the outvoted executor agreed with. It is by another variant, and never by a witness.
2. A tie has two variants on each side, so one liar cannot make one. Nothing else stops writes.
3. A store that was outvoted on a write is neither deleted nor brought forward until a sound copy is known to be among those that reached the certified history, or its own variant is known to have the fault, or an operator says so. Silence ends such a dissent only while an earlier store of the same executor is kept for the operator.
4. The log reaches back to the base of each dissent that is tied or being replayed. Only a tie holds it for over 30 s or 256 MiB.
5. No holder or challenger is held back, and a seat in trouble may take any rearguard. A store's lag is measured from the checkpoint that it is allowed.
6. All that these rest on is committed. The choice of rearguards is not, and follows from the layout and from who is current.
7. Nothing of this is written or sent before rules 6.

## Options

| Option | Why not |
|---|---|
| Hold back every standby | The successor would first have to apply what a hung seat never signed, and resyncs and exports would wait too. |
| Hold back only the variant in reserve | It is the usual successor, and a pool of three variants has none. It still replays if it has not passed the round, which is so for every prompt dissent. |
| Wait for a third digest of the checkpoint | A vote covers the same changes and comes sooner. A successor signs nothing before its base, so every change of seats would leave checkpoints without a third. |
| Shelve a held checkpoint, and apply it later | A restart applies all that is on the shelf, so this needs a new record there. Peers keep the checkpoint anyway, and the rearguard fetches eight ahead. |
| Name the replayer as a challenger | The judge outvotes it, as in the earlier attempt. Gateways, duties and admission would each need an exception. |
| Have it vote to the leader | Votes are lost with a link or a leader. A status is repeated. |
| Replay whatever a dead or overtaken seat never voted on | Every failover would cost two or three replays, and standbys would meet the request that felled the seat. |
| Let the store go when nobody could replay | A liar beside a silent rearguard looks the same as the attack. |

The audit of suspects stays whole, since a disputed read cannot be replayed: the log holds only its digest. So none of its states could be deleted.

## What was guessed wrong

- Comparing votes is not enough. A gateway's proof can eject the seat before its vote on that round arrives. So a dissent may name a reply, and the replay then answers that question.
- A dissent about a read needs a replay too. After `stat` and `chmod`, the seat is ejected for the first, and never votes on the second. Such a dissent ends by itself if nobody can replay it.
- After two outvotes the witnesses give way to their fellows, which are the rearguards. A handover that is not urgent now waits for the replay.
- With a tie at the first replay that backs the dissent, a liar could have stopped writes for a moment beside any rotten seat. The tie waits for those that could outweigh it.
- A cell that cannot trim slows its checkpoints, but it judged that by the copies alone. During a tie they would have grown without bound.
- The extra entries shifted the simulator's timing. One seed then cut a leader from a holder and from the challenger of a move, and the healthy holder was overtaken. Such a leader now hands over.
  Another showed a monitor that went on deferring to its peer after its hung disk had recovered.
- At first `agreed` always took an entry of its own, and counted as news for the copy of the state that executors keep. That was a round and nine syncs more for each checkpoint.

## What remains

- The first wrong answers, which are a limit ([PROMISES.md](../docs/concepts/PROMISES.md)). A recovery executes those writes again, and may give them other results than their clients saw.
- A false write that no third variant can vote on or replay stops no later write (L3d, see below).
- During a tie reads go on, from the certified history.

## Cost

One more control entry for a checkpoint whose third vote comes after its certificate. A rearguard learns that it may go on from the next view, up to 50 ms later, and an audit's verdict waits as long.
A lie costs two or three standbys the execution of a checkpoint or two, and of up to about twelve if the liar was late.

`ingest` was run at 2,000 operations a second for 16 s, on four cores that it nearly fills, on a shared machine. Runs with and without rearguards alternated, three of each. The rated load was not tried.

| | Without | With |
|---|---|---|
| No fault: cores | 3.45, 3.45, 3.34 | 3.44, 3.46, 3.51 |
| No fault: p99 of writes, ms | 153, 39, 76 | 28, 26, 90 |
| One lie: three votes again, ms | 182, 144, 118 | 240, 126, 120 |
| One lie: p99 of writes, ms | 63, 55, 65 | 121, 100, 127 |

The last row is probably the replays, which run unpaced and here had no processor to spare.

A liar's store may now need an order. In 1,280 storms of the simulator 1,371 dissents ended, and 22 orders were needed. In a pool without standbys every lie about a write needs one.

## Attacked

A second reader played these against the real control, under rules 5 and 6. Four broke, and each has a test in `control/dissents_test.go`.

| Attack | What happened | The mend |
|---|---|---|
| An executor tells two lies that nobody can replay: in a pool without standbys, or in one of three variants by being 4 s late. | Its second store was frozen for good. After 280 s two seats voted, and without standbys the log stood at checkpoint 164 of 1,125. Rules 5 healed both. | A lapsed dissent ends if an earlier store of its executor is kept for the operator. Otherwise its store goes aside once there is room. With no suspect left, two variants suffice to delete the later store. |
| The sound seat is outvoted on a read, and the liar's replay differs, or the leader has changed. | The dissent came to need proof. The honest replays agreed, as they must after a read, so the sound variant counted as refuted, and its next store could go at once. | A dissent that may be about a read refutes nobody. |
| After an election a liar signs a false digest of an old checkpoint. | The new leader knew no witnesses, so three variants could never corroborate, and an order was needed. | A round before `agreed` needs no proof. |
| The sound seat answers the write, and dies before the gateway's proof arrives. | No dissent was recorded, and its store could go after one sweep. | Its reply counts until the rearguards have passed that round. |

Giving up the second store is safe against one case of rot: that came before the first dissent, so the first store has every record that it touched.
The first store cannot go without an order, since a lone liar and a sound seat that two outvote leave the same log when nobody replays it.

One guess was wrong: a short digest in a complaint does not crash the leader, since it does not count as signed. No order of events was found in which a lone liar makes a tie.

These remained, and the next section closes the first four:

- The third seat is lost before it has answered (L3d). Replaying after every failover would find it, so this is a bug and no limit.
- After `stat` and `chmod` the replays contradict the certificate but back no answer. That raises an alarm and keeps the stores, but writes go on and the log is trimmed (L3e).
  A tie at every replay that differs was not tried: a liar beside any rotten replayer could then stop writes.
- A plain `rebuild` of such a replayer is accepted, and gives up its store, while the alarm still says that it is kept (L3g).
- A frozen store waits for an order if one of its witnesses is condemned before it has been audited (L3f). In a pool of four, two seats voted after 130 s, and the log stood at checkpoint 12 of 541.
  That takes a first dissent that has ended.
- A leap inside a replay, and a round that crashes a replayer, were not tried. By the code, that replay lapses after 30 s at worst.

If both of an executor's dissents lapse, the second ends as redundant, and it is seated again with its second store. We first listed that among the bugs, but it follows from invariant 3, and is what any executor does that is outvoted twice under rules 5.
That store has taken only certified checkpoints, and has one vote, as a rebuilt one would. It was played against the real control in pools of three and four, with and without a rebuilt witness.
In three of those the store was condemned within a minute. In the pool of four with a rebuilt witness it kept its seat, until it next lied or differed in an audit. In all, the first store stayed, three seats voted, and the log was trimmed.

## Every round without a third matching vote

L3d, L3e and L3g had one cause: all protection hung on a signed answer of the third seat. A replay began only with one, a tie needed a replay to repeat it, and an order looked only at its signer. Two rules replace that.

1. **A dissent is any stretch of rounds without a third matching vote.** An entry that removes a holder or challenger, or seats its rival, records one with no answer, unless three variants cover those rounds anyway.
   It ends at the successor's base, so a crash costs a checkpoint or two and an orderly handover nothing.
2. **A tie is any two variants against the seats**, by a vote, a reply or a replay, that the replays under way cannot outweigh. One liar is one variant. Every store on that side is frozen, and `rebuild` refuses a frozen store.

After a crash one differing replay is only one variant. The second is the variant in reserve, or the lost seat's own. So a variant's last standby is now held back whenever it has another copy to offer as a successor,
and the lost executor waits at the base when it returns. Its variant executes the rounds only after another replay has differed, so a request that crashes one variant still costs one process.

| Option | Why not |
|---|---|
| A tie at any replay that differs | After a crash, a lone liar could stop writes. |
| Let the lost seat's variant replay at once | It would meet the request that felled the seat. |
| Wait for a replayer that is away, as for an outvoted seat | The returning executor would be kept out of the pool for 30 s, and a replayer that the rounds crash would try again and again. |
| Replay all the time while a seat is vacant and has no challenger | Standbys would execute the whole load in a cell that is already short of copies, and with two variants no result could make a tie. |

A liar beside a rotten replayer can now stop writes until an order, where it only raised an alarm before. That is two faults, and nothing tells it from a rotten seat.

**Wrong guesses.** One standby of the lost variant seemed enough, but after an election the new leader named it as a rival, so the lost executor is named as well. An executor that was down counted among the replays that could
outweigh a tie, which put that off for 30 s. A challenger that slept while its rival was seated left rounds that nobody replayed. The simulator's oracle took every differing replay for a bug (seed 13),
since no liar's variant had ever been asked for one. It now excuses liars, and still forbids every tie.

**The limit.** With no third variant to vote or replay, a sound standby against a rotten seat and a liar sends what a lying standby sends against two sound seats. `TestALoneReplayThatDiffersKeepsItsStoreAndStopsNoWrite` plays both.
That store is kept, and writes go on. Rounds were not replayed at all if no third variant was named for the seat then, or if their vote had been missing for over 2.5 s when the seat changed hands. That follows from the rule that standbys
execute no requests and stay current, and not from that proof. So it was a bug (L3h, closed [below](#a-third-vote-that-stays-missing)): with challengers that took 3 s to start, every store took the damage in each of three pools.

**L3f** had another cause. A frozen store waited for its witnesses to be borne out, which a condemned witness never is. Its dissent keeps that store anyway, so it now goes aside.

**The two leads** from ruse seed 469 were both real. In a stopped cell a resync copied nothing for 4 s, waiting for sources that were held back, so it now asks those last. And a replay's deadlines did not pass there,
so they now pass by the leader's time as well as by checkpoints. That of a dissent which needs proof begins only once it can be replayed.

**Cost.** `ingest` ran at 2,000 operations a second for 12 s on five cores of a shared machine, and one seat was killed. Old and new alternated. No difference shows. The rated load, and a hung seat under load, were not timed.

| | Before | After |
|---|---|---|
| Three votes again, ms | 209, 175, 123 | 109, 129, 160 |
| The worst window's p99 of writes, ms | 36, 34, 42 | 29, 38, 46 |
| Cores | 4.23, 4.25, 4.27 | 4.25, 4.24, 4.22 |

## A third vote that stays missing

The rearguards waited ten checkpoints and then took the rounds on trust, and a vacant seat counted as a vote (L3h). The rule is now:
**the entry that lets the rearguards pass a round without a third vote, or an earlier one, asks them to replay it.**

- `agreed` stands still while fewer than three variants have a place.
- The certificate that would end the wait records a dissent without an answer, for the ten checkpoints held. So does the entry that ends a vacancy, for the rest.
  Everything else is the existing dissent's: the spared variant, the tie, and the bounds on the log. No message or stored record has changed.
- A late vote that matches counts as a witness, and ends the dissent without a replay. One that differs counts towards its tie.
- The replays leave a challenger the processors for the first 5 s of the missing vote. So a seat that trails by less costs none.

How far a leader has asked is not committed. All before the oldest held checkpoint has been asked for, so a new leader starts there, and repeats one window at worst.

| Option, reasoned and not built | Why not |
|---|---|
| Hold the rearguards until the vote comes | The log's bounds end that too, which only moves the hole. Meanwhile they are not current, and make slow successors. |
| Advance `agreed` past each window | A late vote that differs would pass for a self-contradiction, and its sound store would be deleted. |
| Replay only while a challenger is named | In a vacancy a replay can make no tie, which is why we rejected it above. But it keeps the only sound record, and a third variant that returns can then make one. |

**Wrong guesses.** At first an outvoted seat's later votes counted as a third match, and ended the dissent before any replay. Only its vote on the false round differs in the tests, as a liar's might.
A test of lies that nobody could replay relied on the hole: its lie came 4 s late. The rearguards now refute that lie, so that test silences them instead.

**Cost.** None while three seats vote. After 2.5 s of a vacancy, or 5 s beside a challenger, one standby of each other variant executes every write until the third vote is back,
and may drop out of the current copies while it does. That was not timed.

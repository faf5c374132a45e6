# A liar's leeway

A reader who took the attacker's part left seven things that a compromised variant could do without ever being
wrong ([independent-checks.md](independent-checks.md)). Each was first shown by a test. One rule governed the
fixes: none may eject a healthy executor or lose a confirmed write, which would be worse than the weakness.
Times are simulated, unless they are said to be a real cell's.

| It could | Shown by | Before | After |
|---|---|---|---|
| be excused from every audit, by breaking its link or saying that it is rebuilding | `judge/testdata/excuses.txt` | never found | rebuilt after 30 s |
| be excused from every probe | the same | never found | ejected after 60 |
| answer a probe after its box had closed | `voter/testdata/hostile.txt` | not weighed | weighed for 10 s |
| answer each range after 4.75 s; refuse it then; hang up then | `TestADawdlerCannotHoldUpAResync`, which takes 63 s with no liar | 172 s; 650 s; 479 s | 68 s; 76 s; 76 s |
| do the first to an export | `TestADawdlerCannotHoldUpACopy`, 100 ranges | 290 s lost | 2.9 s |
| fill a source's queue of ranges | `TestOneVariantCannotTakeAllOfASource` | others refused | each variant has its share |
| ask for the whole log again and again | `TestASeatCannotAskForTheLogAgainAndAgain` | 5,000 MiB a second | 50, after a first 24 |
| make its turn in a loop long | `TestATurnEndsWhenItsTimeIsUp`, and a test of void lists, which the leader no longer reads | 32 messages of any cost | 0.5 ms, and the message in hand |
| send other bytes than it signed | `judge/testdata/framing.txt`, `TestCorruptServingIsRejected` | only shunned | wrong, on the word of two variants |
| have `trust` refused, by claiming the state | `judge/testdata/operator.txt`, `TestATrustedCopyServesAloneUntilThreeVariantsCan` | for ever | for a minute |
| block an election | `TestOneExecutorsHeadHoldsUpAnElectionUntilBothPeersAnswer` | | **unchanged** |

## Choices

**Excuses are not rationed; misses in a row are counted.** A ration of excuses would eject a healthy executor behind a
bad link, or all three behind the leader's. A streak needs 60 separate accidents with not one answer between them.
The first version was wrong all the same: an excuse dropped the probe, so an answer that did arrive was ignored, and the
transcript in which every link breaks ejected all three seats. An excused probe now stays open until the seat has voted.

Timer reports have no streak. Whether one was owed depends on the peers' lists of void decisions, which are lost with
their links and which a liar can shorten, so a healthy seat could be made to look silent. They are now
[sampled](duties.md#timer-reports), and owed only on the word of both peers.

**A slow source is shunned, not cut off.** A shorter deadline would stop a resync from honest, slow disks. Its delay is
measured against the range's other sources, since by the clock one stall of the cell would shun every standby and turn
the resync on the actives. The first second is free.

**Signing each part's bytes would prove nothing.** That was the cure first proposed for corrupt bytes. But a liar can still
send a true signature beside false bytes, and its receiver can invent the same pair. Two variants' word cannot be
invented. That made the receiver's accusation dangerous, and showed a bug: in a cell that has stopped, a late answer to a
request for a digest could be taken for the records, and its honest sender for a cheat.

**`trust` goes by time, not by progress.** The monitor could allow it only when no rebuild advances, but the liar would then
serve one range a minute.

**The election cannot be freed.** With one monitor down and another's disk in doubt, a confirmed write may be known to one
honest executor alone, since the other that confirmed it may be the liar. So a lone claim must be believed, and a silent seat
waited for. Heads signed by the leader would stop the false claim, but not a seated liar's silence.

## Three runs that had not been explained

**Seed 375 of the watermark** ([timer-reports.md](timer-reports.md)) **was a bug of the kept design too.** The last view
before 10 s without a leader showed a checkpoint that was certified, and that slow syncs had kept from every store. Five
standbys found no holder in that view, took themselves for stranded, and discarded good stores, to rebuild from peers that
were no further on. One had just been given a seat, and was found late. A store is now discarded only for sources that are ahead
of it (`TestAStoreIsDiscardedOnlyForSourcesThatAreAhead`).
With that rule in the alternative, the seed discards nothing and passes.

**Seed 152 of the executing standbys** ([standbys.md](standbys.md)) **was the alternative's.** A lying standby made a wrong
checkpoint 68, as only one that executes can. It stayed at 67, unjudged and counted as a current copy. An operator's
rebuild and a wipe then left one honest variant, and nothing to check a resync against. When the alternative is made to drop a
machine whose checkpoint contradicts the certificate, the seed passes, though its later faults then differ. In the kept design
a liar can reach the same end by claiming the state, and the way out is `trust`.

**Seed 8204's 5.2 s without three votes were a loss of the monitors' quorum.** It was run once more on 2167347, on three
cores of a shared machine, to keep its logs, and gave 5,179 ms. A killed monitor was being held down when a second was cut off.
For 3.0 s only one was left. The first then came back, waited 1.1 s for the peer that it could not reach, and the election
took 0.7 s. The logs do not show the last 0.4 s. After the kill of the whole machine, the other suspect, all three seats were
executing within 4.0 s. Nothing was changed.

## Checks

The model check still finds each weakened rule, and the simulator each planted bug. 2,600 seeds passed with these fixes.
Of 2,000 more on a later commit, three failed by dropping rounds that nobody had been answered from, which was
[looked into later](simulator.md#dropped-rounds).

Random faults on a real cell (seed 9301, 90 s, three cores of a shared machine) broke no checked promise and ejected nobody
falsely, in two runs. Both lacked three votes for 5.4 s. By the times of the faults, that was a seat that withheld its
replies, which takes 4 s to find, and a second that was cut off just before it was found.

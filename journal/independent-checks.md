# A second reader's checks

Somebody who wrote none of the code listed the promises anew ([PROMISES.md](../docs/concepts/PROMISES.md)), reviewed the
changes that authors had made to their own fault tests, and read the voter, the monitor, the host and the logs as an
attacker who owns one variant and any number of clients. Runs were on a shared, busy machine.

## Changes to tests

| Change | Was the test wrong? | Is the new one as strict? |
|---|---|---|
| `TestStandbysTakeOverSeveralSeats` allows `OVERLOADED` (4e8668c) | Yes. P2 asks for an explicit error, and a backlog may rightly be refused. | In all but that code. The limit on time stays, the checker still requires that a refused write has no effect, and a cell with no majority must still give one of the other two errors. |
| The resync tests age the cell first | Yes: they passed with no resync. | Stricter, since a resync must show in the status. |
| A partition heals (58c2083) | Yes. Its frame was a ping, so the cut never ended. | Yes. The cut is the same, and the link now really breaks. |
| The checker stays in the first cell (25a0fb3) | Yes. Tokens rise only within a cell. | With one cell, yes. With several, the others have only the load's checks, which the list now says. |
| Deposits' IDs start after 1,024 (43a89f9) | Yes. It gave two requests one ID, and the service answered as specified. | Yes. No judgement changed. |
| Simulator: clients reuse retry slots | Yes, in scale: with ranges of 600 bytes the state outgrew any resync. | The oracle is the same, but the workload is lighter. Growth during a resync is left to `TestWipedStandbyCatchesUpWithWrites`. |
| Simulator: logs are bounded in segments, not bytes (044d107) | Only for the monitor's log, which holds the large snapshots. | **No. Restored:** executors' logs have the old bound in bytes again. 400 seeds pass. |
| Simulator: rotation stops 15 s after the faults (ca6dae7) | Yes. A full pool is not promised to a cell that rotates faster than it rebuilds. | Yes. The limit is still 45 s, the first 15 with rotation. |
| Simulator: no fault spills into a siege (044d107), and no look comes after it (16a7fa7) | Yes. A siege promises one lost node, and its end is a second event. | Yes. No limit changed. |
| The client's random volume test, cut from 4 × 1,500 steps to 3 × 600 | No. The longer form passes, in 50 s on two cores. | **No. Restored** in `make soak`; `make test` keeps the short one. |
| Two expectations in the tests of `wal` and `raftlog` | Unknown: they were corrected before the first commit. | As they stand, they caught all of eight planted bugs: two dropped syncs, no salt, no check of a segment's end, no reuse of files, a lost vote, a stale vote, and entries kept past a snapshot. |
| The audit's transcript says 1m0s (95bd51f) | Yes. The message named 2 s for a limit that was always a minute. | Yes. The ejection is at the same instant. |
| `TestAFloodLeavesRoomForOthersAndForKeepalives` (001b96e) | Its rig was: one burst slipped past a gateway that should have hung. | Yes. The test and its exact counts are untouched. |

## Found and fixed

Reading found no way to a wrong answer, a lost confirmed write, an early expiry or a false verdict of Wrong.

| Attack | How it was shown | Fix |
|---|---|---|
| **A liar stops a resync for good.** One false digest makes every later range need three variants, and it then refuses or is silent, which is no offence. | A test: no range in 30 s. | A range goes on without its third source, and one that has cheated is not asked third. |
| **A liar holds a standby at one checkpoint for minutes**, and makes it gather up to 8 GiB, by claiming 1 GiB for each download and sending it slowly. | A test: it took 1,000 parts of a checkpoint of three. | The certificate has the size. |
| **One client disables a gateway and gets a healthy executor ejected**, by reading one xattr of 64 KiB 16,000 times at once. The replies overflowed the links, and one variant spent 3 s prefetching. | A real cell, 5 s of it: other clients had 3,319 refusals and 276 unknown outcomes, and one false ejection. | Past 1 MiB of replies, a bundle's bulky reads are refused. That left 3 refusals, and the ejection. With at most 96 xattrs prefetched a round too, three runs had 3 to 5 refusals, and no ejection. |
| A liar answers a probe with bytes that the gateway drops unweighed, or names another gateway, and so is neither late nor wrong. 32 MiB of them would break the leader's link to the gateway. | Reading | Such an answer pays no debt, and is not passed on. |
| A flood of complaints makes the leader's loop check nine signatures for each. | Reading | 40 a second from each executor. |
| A message of 262,000 empty replies is a long turn for a gateway or the leader; a round's hash could be 32 MiB, and was kept. | Reading | 4,096 replies, and 32 bytes. |
| A dawdling seat makes the leader hold 16,384 rounds of reads that it will never send. | Reading | They go once the round is settled. |
| A dawdling seat holds a minute of log. Above 17 MB a second of writes that fills it, and the cell refuses everything. | Reading | It holds at most half. |

## Still open

The first was measured. The rest are from reading, and [a-liars-leeway.md](a-liars-leeway.md) says what became of them.

1. **Large replies are bounded by the bundle, not by the caller or the link.** Another client's listing that shares
   a bundle with a flood is refused, so the run above still fails a demand for no errors at all. Many small
   bundles could still overflow a link. The cure is a window in the voter, by caller, on the reply bytes that may come.
   It was built afterwards: [gateway-costs.md](gateway-costs.md#large-replies).
2. **A liar can be excused for ever.** Breaking its link forgives its audits and probes, and all three seats' timer
   reports. Claiming to be rebuilding for a moment forgives an audit. So silence can be a pass.
3. **It can answer a probe too late to be weighed.** The gateway's box closes after 2 s, and the debt's 2 s start
   only at the liar's own vote.
4. **It can slow a resync or an export.** It may answer each range after 4.9 s, or keep honest sources' queues full
   with ranges at their present checkpoint, which cost it only a request.
5. **No peer's share of a loop is bounded in time**, only in messages and bytes a turn. A seat can also ask for the
   whole untrimmed log twenty times a second.
6. **It can block an election** while one monitor is down and another has restarted, by claiming a head that no
   log reaches. Any standby can. Believing less could lose a confirmed write.
7. **Its claim to hold the state counts as a variant.** If only one honest variant is left, `trust` is refused while
   the liar claims so and serves nothing. Stopping its processes lifts that.

# The last check

A third reader, who also wrote none of the code, ran the checks with fresh seeds and reviewed the last changes to
tests. **No run showed a wrong answer, a lost write, an early expiry or a false ejection**, and Porcupine decided
every history. Every run is listed, and none was repeated to get a pass. "Load" is the load average of a shared
machine of 32 cores, when a run began and ended. Three or four cells ran side by side, and for five minutes five more.

## At full scale, on d20cd4b

`ledgerline-lab run workloads/leases.json --seed 8201`, once, alone on the machine. Of its faults, the three pauses
ejected nobody, the liar was ejected after 43 ms and the killed active after 85 ms. There was no violation.

```
workload            leases, seed 8201, scale 1: 10084200 files, 40000 sessions
worst window's p99  reads 111 ms from 34 s, writes 110 ms from 34 s
operations          120096/s of 120080/s offered; 0 refused, 0 unknown, 0.06% error answers
reads               p50 15.5 ms, p99 45.3 ms, p99.9 109 ms, max 133 ms
writes              p50 15.3 ms, p99 44.8 ms, p99.9 109 ms, max 133 ms
send lag            p50 0.54 ms, p99 5.79 ms, p99.9 56.1 ms, max 91.1 ms
expiries            53182/s, p99 31.0 ms late
ejections           2, 0 false; restored in 1003 ms; longest gap 89.0 ms
cores               22.26 (executor 13.12, gateway 2.62, generator 3.44, monitor 2.99, warden 0.09; bolt 3.65, pebble 5.16, sqlite 4.30)
memory in MB        14067 (executor 10235, gateway 609, generator 2236, monitor 951, warden 35; bolt 3395, pebble 3208, sqlite 3632)
bytes a file        1236 (executor 1201, gateway 0, monitor 35; bolt 130, pebble 129, sqlite 141)
checked             9148903 replies (checker 34739, load 8405853, porcupine 19759, read_back 688552)
warning             the generator or its machine was a bottleneck: the waits from 34 s include a p99 send lag of 61.4 ms
```

The worst window owes its figure to second 38, in which the generator itself sent 82 ms late. Seconds 7 to 9 of the
warm-up, which the figures leave out, had a p99 of 97 to 120 ms with no such lag. Their cause was not looked for.

## Random faults

`ledgerline-lab faults --power-loss`, at 2,000 operations a second. All passed.

| Commit | Seed | For | Faults | Ejections | Answers checked | Refused | Unknown | Longest without three votes | Load |
|---|---|---|---|---|---|---|---|---|---|
| b411289 | 8110 | 90 s | 45 | 11 | 225,049 | 3,584 | 165 | 4.2 s | 22–78 |
| b411289 | 8111 | 90 s | 37 | 14 | 233,518 | 112 | 0 | 2.2 s | 78–95 |
| b411289 | 8116 | 90 s | 44 | 11 | 239,132 | 1,124 | 0 | 4.0 s | 147–232 |
| d20cd4b | 8202 | 2 min | 64 | 20 | 327,581 | 119 | 0 | 4.7 s | 27–64 |
| d20cd4b | 8203 | 2 min | 57 | 17 | 337,928 | 204 | 0 | 3.4 s | 27–64 |
| d20cd4b | 8204 | 2 min | 72 | 16 | 313,820 | 4,987 | 186 | **5.2 s** | 27–64 |

That command shows restore times and does not judge them. Seed 8204 had two monitors in trouble at once, and killed the
whole machine for 3 s and then stalled it twice. Either could explain its 5.2 s, but the cell's logs were not kept.
[A second run](a-liars-leeway.md) points to the monitors.

## Long forms

At 10,000 operations a second (40,000 for the wiped standby), with the limits on time enforced. All of these passed.
A time is the longest from a fault to three-way voting, unless it says otherwise.

| Test | Seed | Load | Answers checked | Result |
|---|---|---|---|---|
| **On b411289** | | | | |
| `ActiveIsReplaced/lie` | 8101 | 22–65 | 507,129 | 20 of 20, 171 ms, no error |
| `ActiveIsReplaced/kill` | 8102 | 65–78 | 346,458 | 20 of 20, 281 ms, no error |
| `ActiveIsReplaced/silent_timers` | 8127 | 210–203 | 192,374 | 5 of 5, 2.4 s, no error |
| `ActiveIsReplaced/hang` | 8131 | 118–98 | 167,758 | 5 of 5, 2.1 s, no error |
| `ActiveIsReplaced/early_timers` | 8134 | 77–76 | 58,222 | 5 of 5, 109 ms, no error |
| `ActiveIsReplaced/withhold_replies` | 8135 | 76–68 | 248,964 | 5 of 5, 4.1 s, no error |
| `MonitorLeaderKilled` | 8103 | 78–102 | 339,257 | 20 kills, a gap in replies of 298 ms, no error |
| `AuditFindsAnAlteredRecord` | 8104 | 102–105 | 67,235 | Found within 340 ms, no error |
| `StandbyBreaksATie` | 8105 | 22–56 | 115,387 | 10,909 refused |
| `TieWaitsForAStandby` | 8106 | 56–64 | 64,243 | 10,746 refused, 714 unknown |
| `StandbysTakeOverSeveralSeats` | 8107 | 64–89 | 599,884 | 3.1 s, 91,003 refused |
| `OverloadIsRefusedAndEjectsNobody` | 8108 | 89–107 | 123,192 | Of the flood, 1,453,194 done and as many there, 3,346,806 refused. The ordinary load had 129,408 refusals. |
| `WipedStandbyCatchesUpWithWrites` | 8109 | 107–95 | 856,927 | Each variant current within 5.5 s, no error |
| `ResyncSurvivesACrash` | 8115 | 95–95 | 309,315 | No error |
| `CorruptServingIsRejected` | 8137 | 77–64 | 353,206 | No error |
| `LastVariantIsNotBelievedAlone` | 8136 | 68–53 | 174,942 | 414 refused |
| `AnyNodeComesBack/lost_disk` | 8112 | 95–105 | 467,346 | No error |
| `AnyNodeComesBack/partition` | 8113 | 105–147 | 620,278 | No error |
| `AnyNodeComesBack/power_loss` | 8114 | 105–95 | 277,905 | No error |
| `AnyNodeComesBack/corrupt_disk` | 8117 | 232–233 | 232,340 | No error |
| `AnyNodeComesBack/one_way` | 8118 | 85–171 | 1,220,741 | 5,598 refused |
| `AnyNodeComesBack/clock` | 8119 | 171–237 | 914,606 | No error |
| `AnyNodeComesBack/bad_disk` | 8121 | 237–203 | 803,673 | No error |
| `EveryCopyOfAVariantLies` | 8122 | 203–106 | 838,509 | No error |
| `PowerLossOnEveryNode` | 8123 | 106–69 | 536,097 | No error |
| `PausesEjectNobody` | 8125 | 152–224 | 767,675 | No error |
| `StallsEjectNobody` | 8126 | 224–210 | 756,601 | 34,905 refused |
| `PoolRefillsAfterEachFault` | 8128 | 203–191 | 203,662 | 12 faults, 2.3 s, no error |
| `EveryProcessKilled` | 8129 | 191–160 | 119,774 | No error |
| `SecondFaultDuringARebuild` | 8130 | 160–118 | 218,237 | 132 ms, no error |
| `ForgetfulMonitorElectsNoStaleLog` | 8132 | 98–85 | 113,403 | No error |
| `GatewayKilled` | 8133 | 85–82 | 27,460 | No error |
| **On d20cd4b** | | | | |
| `ActiveIsReplaced/lie` | 8205 | 50–61 | 376,163 | 20 of 20, 160 ms, no error |
| `ActiveIsReplaced/kill` | 8208 | 50–59 | 187,932 | 20 of 20, 138 ms, no error |
| `AnyNodeComesBack/lost_disk` | 8206 | 61–55 | 370,882 | No error |
| `OneStoppedServesAndTwoRefuse` | 8207 | 55–50 | 67,405 | 2,945 refused, 4 unknown |
| `EachKindOfLieIsFound` | 8209 | 59–62 | 25,139 | 104 ms, no error |
| `OneClockCannotPushWallTime` | 8210 | 62–59 | 117,456 | No error |

`RacingExpiriesNeverDrift` (d20cd4b, seed 8211) takes ten minutes. It was stopped for lack of time after three, and has
no verdict. The long forms not named here were not run: among them `EachVariantLiesFirst`, `SaboteurFramesNobody`,
`EveryDiskFailsAtOnce`, `RandomFaults`, and those of backups, identities, machines, rotation and the fourth variant.

## Short forms under the race detector, on b411289

| Run | Seed | Result |
|---|---|---|
| The overload test with a longer flood (below) | 8120 | **Failed:** 4,800,000 writes done in under 90 s, none refused and none lost. Load about 60–100. |
| `TestProgramsAreUpgradedOneNodeAtATime` | 8120 | Passed |
| All of `test/` but the overload test | 8124 | Passed in 321 s, with no race, at a load of up to 237 |

## Changes reviewed

| Change | Verdict |
|---|---|
| `make race` leaves out `cmd/` and `test/` (7c757e5) | **It hid something. Restored** (d20cd4b), but for the overload test. The detector cannot see into a cell's processes, but the client library, the load, the checker and the commands run inside these tests, and only there does it see the client against real failures. That run had also just found the keepalive's bug. |
| The overload test floods for up to 40 bursts, until it sees a refusal (proposed) | **Not made.** It is less strict: the test counts the client's own refusals too, for a wait of 4 s or a full backlog, so a long enough flood could pass a cell that queues without bound. The long form has that weakness now; asking for an `OVERLOADED` from the cell would cure it. Nor does it help: tried with that demand, the slowed client never got ahead of the cell. The test is unchanged, and `make test` runs it. |
| A repeated keepalive is told that its session has ended (36d15ca) | Right. The unknown outcome was the checker's, in a run with no gap over 416 ms, and its only write that can meet an ended session is the keepalive that races a deadline. That is by elimination: the log does not name the request. The error is true of the session, but the earlier attempt may have put the end off, and the client's documentation said that such a write has no effect. It now names the exception (b501959), which can only make a session outlast what its holder believes. The tests fail without the fix, and if it is widened to other writes. |
| The voter's harness links each seat that a view names (b3bbdc1) | Sound. It supplies what the real mesh does, and no expected line changed. The new transcript fails if the threshold is one or three. No transcript has a seat that was never linked, or a link that returns. |
| The bound on executors' logs, and the long volume test (ae5698b) | As strict as before 044d107 for executors, with the same 40 segments' bytes, and a bound on files too. A monitor's log still has no bound in bytes. The volume test has its 4 × 1,500 steps again, in `make soak` only. Read, not run. |
| The test of a flood of large reads (fcfa132) | It fails without the bound on replies, and if small reads are refused too. Two planted bugs pass it: listings and changes no longer counted as bulky, and `prefetch` no longer calling `worthFetching`. The second is the half of the fix that ended the false ejection. |

# The test of a stolen key (2bf3686)

Checked by somebody who did not write that change, on a shared, busy machine. The planted bug made a link ignore
that a key is condemned, or superseded, or both.

**The old test was wrong.** The key's true holder took its link back before the thief could see that it had one. With
both checks removed, four runs of five saw the key accepted at one node of 14, the leader. The fifth, led by m2, never
got in at m1 with the key that was still good, in the 15 s that it was given. A run led by m3 did, so the hang is likely
and not certain when m1 follows.

**The new test is stricter.** With both checks removed it names all 14 peers. Removed only from executors, or only from
gateways, it names exactly those. With either check alone removed it passes, since the other still refuses the key;
`link.TestACondemnedKeyIsDeadAtOnce` and `link.TestAnOlderIncarnationNeverReturns` then fail, one for each.

**But it failed a sound cell whenever e9 held a seat**, and the first seats are not always e1 to e3. Paused, an active is
ejected after 2 s and restarted, and races the thief again. With e9 seated first, three runs of three failed with
"e4 refuses the key while it is good". The test now has e9 give up its seat before the pause. It then passed three of three,
and still named all 14 peers for the planted bug. No limit or demand changed. That amendment is its checker's own.

# Forgetful monitors, and a day's changes

A fourth reader, who wrote none of the code, looked into three failing seeds and then read the changes since 2167347 as
an attacker. Times are simulated, or from four cores of a shared machine.

## Seeds 2991, 3197 and 4422 of fe93b9b

[The earlier reading](simulator.md#dropped-rounds) was right. Replayed with every reply counted, five of 2991's dropped
rounds had been answered by one variant, and none of the others' by any. In 4422 a seat's disk still held the hashes of two, but
only in torn records.

**No rule can keep those rounds and also serve with one monitor down for good.** In 3197 the disk was rolled back and no
seat had received them, so the two monitors that were left saw just what they would have seen after a plain restart. In the
other two the disk was empty, which a monitor can know. Such a monitor now waits 30 s for both peers, and not one.

**The oracle's check was replaced.** It had failed any leader that starts short of the rounds handed out. It now fails one unless
all of these hold (`sim/drop.go`):

- a monitor's disk has been wiped, rolled back or corrupted;
- no two variants have sent a reply from any dropped round, whether or not a client received it;
- no honest seat with an unharmed disk has one in its journal.

It then takes those rounds back and goes on, so a reply from one is wrong however late it comes. No storm, limit or seed changed.
On fe93b9b the three seeds pass this check, each with one drop. The planted `no-survey` and `reply-before-sync` are still caught, by the same seeds.
With the fixes below, seeds 1 to 3,300 passed. None of them dropped a round, so only `sim/drop_test.go` is known to reach that path now.

## Found and fixed

| Finding | How it was shown | Fix |
|---|---|---|
| **A wiped monitor undid confirmed writes, with no liar.** A partition leaves one monitor with the three seats, and standbys take over on the other side. The follower there is wiped, and comes back on the first side. It asks the seats that its stale peer knows of, and they have seen nothing. | `sim.TestAWipedMonitorDoesNotTakeTheWordOfReplacedSeats`: three seeds of three lost about 500 rounds. | A monitor that began empty must hear every executor. |
| **A gateway ignored its leader for good** after a drop that took seat changes with it, since it refused any view with a lower epoch. The old check ended each run before this could show. | `sim.TestTheCellServesOnAfterARollbackDropsSeatChanges`: no write in 11 s, in three seeds of three. With one dropped change it passed, since the new leader made that again. | A later term's view is taken, whatever its epoch. |
| **One user stalled a gateway for everybody.** Turns go by connection, and pings and refused requests count against no quota. | With 1,000 connections of pings, empty requests or plain reads, another user's longest wait was 10.1, 10.1 and 3.8 s. Afterwards it was 82, 115 and 169 ms. | Reading from a user is rationed (`gateway/effort.go`). |

## Still open

1. **The first finding also held for a disk that is rolled back,** in three seeds of three, and has since been closed. The design lets a monitor
   go by one peer and the three seats, but those are the seats that two stale logs name. It now hears every executor on every such start
   (`sim.TestARolledBackMonitorDoesNotTakeTheWordOfReplacedSeats`). The price is that a cell which has lost a machine stops at the next restart of a
   monitor. We looked for a rule that spares it: the warden's word that the files are unchanged, or a peer that had committed a moment ago. The
   first misses a copy made over a paused monitor, and the second rests on timing. Time may be lost, and a confirmed write may not.
2. From reading: an executor that has lost its own disk counts as heard. So a write that only it and the liar confirmed is lost,
   if a monitor's disk is lost too and the leader stays away.
3. From reading: a monitor that is wiped, catches up in part and restarts no longer knows that it was empty.
4. Typed gRPC calls are not rationed in time, nor is an administrator.

## Read, and nothing found

Previews, the vote once a tick, the appends that are left out, checkpoint turns, shedding, slow seats, the log's spare files, the fitting
of threads, the reply windows, the client's link, the rations of handshakes and the rotation of keys. Two doubts became tests, which passed:

- A preview that a new leader overrules does occur in the storm. The planted `unchecked-preview` is caught, and those 3,300 seeds had 5,481 such previews.
- A liar may ask an honest store for a range between any bounds, and the suite had tried only those near real keys. All four
  variants and the model scanned 30,000 forged pairs alike, and the suite keeps 1,200.

# Four more changes to tests

Checked by somebody who wrote none of them, on a shared, busy machine. Each planted bug was tried once.

| Change | Planted | Verdict |
|---|---|---|
| The stolen key's holder gives up its seat before it is paused (69a5756) | With e9 seated first by force, the sound cell passed. With condemnation and superseding both ignored, the test named all 14 peers. | **As strict.** It only adds a step, and no demand changed. |
| `TestCorruptServingIsRejected/damaged_checkpoints` demands an ejection (22f3898) | A judge that ignores accusations: it fails, where the old form asked for nothing. | **Stricter.** It still allows the ejection of no other variant. |
| The simulator's attacker slanders (9880557, for 041cd7e) | A judge that believes one variant twice: `FuzzHostileExecutor` and `framing.txt` both fail. One honest executor that accuses falsely: the fuzz test fails at its case 4. | **Stricter.** The slander takes no random number, so the old attacks are drawn as before. Without it, the second bug was still found, at case 16. |
| Badger: `TestDamagedBlock` for `TestDamagedPage` (633e2f8) | No check of a block's sum; a bad sum not called corruption; a log cut short not called corruption. All three fail it. | **Stricter.** The old case is there, and damage to the newest file is new. |
| bbolt: the cache's tests (a103dfd) | No check of a set's version, and keys compared by length: the new test fails. The file's number left out of a record's key: `TestRecordsSurviveMergesAndReopening` fails. Routes never found stale, and routes that outlive their machine: `TestConformance` fails. | **As strict, but only as a package.** The cache no longer promises to be fresh, so its own test rightly stopped asking. What the three removed tests guarded is caught by those two others. |
| `preadv2` is allowed (affff23) | Nothing; read only. | **No new power.** Like `preadv` it needs a descriptor that Landlock let the executor open, and its flags say only how to wait and what to cache. `pwritev2` is still refused. |

**One gap was found.** With only the refusal of a condemned key's *new* link removed, `link.TestACondemnedKeyIsDeadAtOnce`
passed, although an earlier check saw it fail: the true holder redialled, and displaced the thief before
its first ping. The test on real processes passed too, even with superseding ignored, since the next view closed the link within 50 ms. The link's
test now also demands that no connection was adopted, and fails for that bug. That amendment is its checker's own.

# One refusal beside a withholder

`TestActiveIsReplaced/withhold_replies` once saw one refusal, where it allows none (under the race detector, at a load average near 300). The record
does not hold the code, so this cause is by reading, and the logs fit it. A seat that is 40 ms behind is spared the reads of settled rounds. The withholder still votes, so a round can
settle with only one seat having answered its reads. The gateway waited 2 s for a second ballot, and by then the client's 4 s left no room for another attempt of that length.
A read now waits 0.8 s after its first ballot, and the retry is a probe, which no seat is spared. The test is unchanged.

# Four variants, on one machine and on six

Another reader, who wrote none of the code, listed the promises anew, and ran the checks with fresh seeds. Every run is listed, and
none was repeated to get a pass. The one machine was shared and very busy: the cells had 12 of its 32 cores, two or three at a time, at a
load average of 70 to 300. The six were virtual, with three cores each, two in each of three sites, and a seventh held the clients. Their
partitions and power cuts were real, and a cut dropped what had not been synced. Times from either say little about speed.

## Found and fixed

**A cell that had lost a machine could not be mended once another monitor had restarted.** It then has no leader until the lost monitor
is replaced, and `deploy` wrote nothing for a cell with no leader: "m1 of cell-0 is not ready: try again when it is". So the
guide's advice led in a circle. `deploy --leaderless` now replaces a lost monitor's machine (f11bd70). We did not make that automatic:
such a cell cannot say whether an earlier replacement has caught up, and two empty monitors could lose a confirmed write.

Two promises had no test, and now have one: a backdoor in every copy of one of *four* variants, and the feed and plain gRPC while nodes
fail. Both passed at once. They passed on seeds 20121 to 20123, eight times on two cores, and in their long forms on seed 20124.

## Changes to tests

| Change | Verdict |
|---|---|
| The oracle follows a cell past dropped rounds (31d4e0e) | **Not as strict, by intent.** The old one failed every drop, as the design demands. The new one keeps P1 to P3, since it fails a drop that two variants answered and any later reply from one. But it excused more than its comment said: a disk harmed at any time sufficed, with no monitor away, and only the seats' journals were searched. It now demands a second monitor in trouble, and searches every honest executor (34b97de). That amendment is its checker's own. |
| `survey_test.go` and `drop_test.go` (35cbdfb) | **Stricter.** One expectation was reversed, to demand the standby's word, and the rest stand. Three bugs were planted: a survey that hears only the seats, and one that ignores the heads, each fail three tests; one that does not wait 30 s fails one. |
| The tests on four variants (e623992) | **As strict, with two remarks.** No limit, load or seed changed. Three tests stay on three variants, so nothing put a backdoor in the default cell until the new test. And `wipeUntilCopying` wipes up to three times to see a resync: **slightly less strict**, since an executor that skipped its resync only now and then would once have timed out. Its store would still be caught by the audit or the vote. |
| The lab on four variants (2c05919) | **Stricter** in its account, which now fails a seated variant in quarantine. A fault for a variant with no seat was skipped, and now befalls a standby. But a liar of four soon has no seat, so long random runs should be made with three variants too. |

## Before the last fixes

On fcf1eec. No run had a violation or a false ejection, and Porcupine decided every history. "Longest" is the time without three votes.

| One machine | Seed | For | Faults | Ejections | Checked | Refused | Unknown | Longest |
|---|---|---|---|---|---|---|---|---|
| `faults --power-loss` | 20111 | 2 min | 66 | 12 | 307,013 | 223 | 0 | 2.6 s |
| `faults` | 20112 | 2 min | 60 | 15 | 329,988 | 160 | 0 | 3.1 s |
| `run`: every kind on an active and on a standby | 20113 | 145 s | 20 | 9 | 888,777 | 0 | 0 | 4.0 s |
| `run`: every kind on the leader, a follower and a gateway | 20114 | 110 s | 15 | 0 | 656,843 | 0 | 0 | 0.5 s |
| `faults --power-loss`; Pebble, bbolt and Badger | 20115 | 4 min | 110 | 35 | 619,954 | 8,197 | 395 | 4.5 s |
| `faults --power-loss`; a rotation every 5 s | 20116 | 5 min | 126 | 23 | 772,817 | 75 | 0 | 3.7 s |
| `faults`; SQLite, bbolt and Badger; 5,000 a second | 20117 | 5 min | 111 | 31 | 1,619,455 | 24,290 | 340 | **8.6 s** |
| `faults --power-loss`; 5,000 a second | 20118 | 4 min | 131 | 23 | 1,272,442 | 34,103 | 3,980 | **6.2 s** |

Seed 20117's 8.6 s match a time with no leader in the monitors' logs: one could not sync while a second was dead for 6 s. Seed 20118's logs
were not kept. It too had two monitors out together, one of them for 6 s, so that is likely and not shown.

On a334773 these long forms passed at 4,000 a second, with their limits on time: `AnyNodeComesBack` for a lost and a corrupt disk (seed 20131);
`ForgetfulMonitorElectsNoStaleLog`, `TheAuthorityIsReplacedUnderLoad`, `SecondFaultDuringARebuild`, `EachVariantLiesFirst`, `EveryDiskFailsAtOnce` and
`StandbysTakeOverSeveralSeats` (20132); `MonitorLeaderKilled`, `WrongTwiceIsQuarantinedUntilPardoned`, and `ActiveIsReplaced` for a lie, a kill and withheld
replies (20133). So did `PowerLossOnEveryNode` (20124), on c32d73f.

| Six machines | Seed | A second | Ejections | Checked | Refused | Unknown | Longest gap in replies |
|---|---|---|---|---|---|---|---|
| Each of three sites cut off, one of them one way; all three apart; a machine paused; a clock stepped an hour; power cut on one machine three times, and on all twice, once while partitioned | 20101 (`faults`), with 20102 (`run`) | 4,000 and 8,000 | 7 | 1,302,088 and 2,365,926 | 71,138 and 133,356 | 5,125 and 11,125 | 12.7 s |
| A monitor's machine destroyed, the power cut on another's, and the first replaced | 20103 | 4,000 | 0 | 538,446 | 176,116 | 66 | 47 s |
| 32 drawn faults: partitions, some one way or between only two sites; loss, delay and reordering; slow disks; power cuts | 20104 | 12,000 | 18 | 6,399,565 | 5,815 | 0 | 2.2 s |
| The authority and all keys rotated and retired, with the power cut on all six halfway | 20105 | 6,000 | 0 | 1,680,594 | 0 | 0 | 1.7 s |

- The lab calls no ejection false on a cluster that it did not start, so they were matched by hand. All 25 were for lateness, on a machine
  that was cut off, paused, without power or on a slowed disk just then. Each seat was filled within 0.3 s of its ejection.
- **A site that returned caused no refusal**, after 28 s or after 20. That had once cost 4,534 requests, though at ten times this load.
- The gap of 12.7 s is the price of the survey. After a power cut on all, two sites of three could reach each other, and waited for the third.
- In seed 20103 the cell refused as it should, and served within a second of the new machine's start. The 47 s are the operator's.

## After the last fix, on 1c887e9

The same checks, with new seeds and a new cluster. **No run showed a wrong answer, a lost write, an early expiry or a false ejection**, and
Porcupine decided every history. The one machine's load average was 17 to 200.

| One machine | Seed | For | Faults | Ejections | Checked | Refused | Unknown | Longest |
|---|---|---|---|---|---|---|---|---|
| `faults --power-loss` | 20211 | 4 min | 110 | 14 | 596,514 | 5,440 | 1,058 | **6.1 s** |
| `faults` | 20212 | 4 min | 105 | 22 | 656,465 | 3,204 | 876 | 4.6 s |
| `run`: every kind on an active and on a standby | 20213 | 145 s | 20 | 9 | 880,383 | 0 | 0 | 4.0 s |
| `run`: every kind on the leader, a follower and a gateway | 20214 | 110 s | 15 | 0 | 668,167 | 0 | 0 | 0.5 s |
| `faults --power-loss`; SQLite, Pebble and Badger | 20215 | 5 min | 139 | 42 | 746,516 | 11,832 | 6,527 | 4.7 s |
| `faults --power-loss`; a rotation every 5 s; 5,000 a second | 20216 | 5 min | 130 | 30 | 1,671,182 | 13,542 | 1,217 | **6.0 s** |

`faults` counts every outage in "longest", and does not judge it. **The two above 5 s are not explained**, since those cells' logs were not kept.
Seed 20211 killed the whole machine twice and then paused it for 3 s, all within 5 s. Seed 20216 killed it twice for 3 s, and the machine was
starved. So neither is known to be a slow replacement of a seat, and neither is known not to be.

These long forms passed at 4,000 a second, with their limits on time:

| Seed | Tests | |
|---|---|---|
| 20231 | `ActiveIsReplaced` for a lie and a kill, 20 of 20 each; `ABackdoorInEveryCopyCostsOneSeatOnce` | Three votes within 225 ms |
| 20232 | `MonitorLeaderKilled`, `TheAuthorityIsReplacedUnderLoad`, `PowerLossOnEveryNode` | 20 kills, a gap in replies of 238 ms |
| 20233 | `PausesEjectNobody`, `OneStoppedServesAndTwoRefuse`, `StandbyBreaksATie` | |

| Six machines | Seed | A second | Ejections | Checked | Refused | Unknown | Longest gap in replies |
|---|---|---|---|---|---|---|---|
| The sites, the pause, the clock and the power cuts, as before | 20201 (`faults`), with 20202 (`run`) | 4,000 and 8,000 | 6 | 1,318,821 and 2,375,974 | 70,653 and 134,964 | 4,536 and 11,512 | 12.8 s |
| 15 drawn faults, two of them power cuts on all six | 20204 | 12,000 | 7 | 2,575,624 | 0 | 0 | 1.9 s |
| The leader's machine destroyed, the power cut on the next leader's, and the first replaced | 20203 | 4,000 | 1 | 340,563 | 93,700 | 1,711 | 27 s |

All 14 ejections were for lateness, on a machine that had a fault just then, and each seat was filled within about 0.1 s. In seed 20202 no request failed
while each site in turn was cut off and returned. A later cut, with the clients on both sides, kept some waiting for over half a second.
The refusals that were seen came with all three sites apart, and while two waited for the third after a power cut.

**Not done.** Nothing here ran above 12,000 operations a second, so P5 at full load rests on [the benchmarks](earlier-benchmarks.md). No executor lied on the
six machines, which ran the release build. Keys were rotated on them only before the last fixes. Several cells, backups and the mount were left to their own tests.
The code was read as an attacker would only around the survey and `deploy`.

# Changes to tests since 29f0cc1

Somebody who wrote none of them read every change to an existing test, transcript, oracle and checker. Those not listed are as strict as before.

| Change | Verdict |
|---|---|
| The load's check of a linked file's parent | **Less strict than it had to be; restored.** It took any parent for most files with several links. Now the parent is the first name's directory, unless that name has gone or a link may have been removed from beside it. Then it must be the directory of another name. Such a file still goes unchecked if it has had over 16 names at once, or has none left. |
| The lab excuses a death, or a lost store, while there is no leader | **Right, but too wide; narrowed.** One status without a leader every 5 s excused a death for ever. The old 5 s now hold again, counted in time with a leader. |
| The mount's collection test retries on `ESTALE` | **Right, but it could hide a refusal that the collector or a rename caused.** A second form gives each mount its own file, and allows no retry. |
| The suite's timers, purges, entropy, paging and limits ran under rules 2 only | **Less strict; restored.** They run under each version. |
| The clock's test let wall time be 50 ms ahead | **Too wide; narrowed.** The design allows that only once a clock has read ahead. |
| Fuzzers accept `ErrForeign` | Right for the logs and the resync's file. **The backup's was too wide; narrowed.** It took any file with a bad heading, or with the word "rules", for a later release's. |
| The oracle puts off judging a round that a liar asked for early | Right, since a gap is no fork. But such a round might never be judged, so a run may no longer end with one waiting. |
| A wiped monitor no longer has to serve with one peer, nor a cell after a rollback | Right: the design now forbids both. One plot, a wipe 1 s after the third monitor left, had been lost. It is back, and must lose nothing and recover. |
| The oracle's excuse of a dropped round (31d4e0e, 34b97de) | **Restored by its author.** Every drop fails, as before 31d4e0e. |
| `wipeUntilCopying` (e623992) | **Restored by its author.** It wipes once, and a resync that is skipped times out. |
| The oracle lets a store go on two other variants' copies after an early timer (d782c88) | Looser, and changed after a seed failed, together with the rule itself. Accepted, since the design treats Early as Wrong. |
| The simulator excuses a late seat whose disk was lost, and plays the operator who makes room | Right. Both are only in the new seeds of whole machines. The second is a real case in which a cell needs an operator. |
| The oracle excuses a stranded executor after any fault to it, however long ago | New, and weak. Before, such an executor discarded its store with no check at all. |
| A reply for the wrong round is silence; an early timer is judged 750 ms later | Right. A dispute needs a signed contradiction, and a second early variant must have time to show. |
| The deep models of returning monitors were made smaller (83c1435, b8226bf), and one weakening was dropped (3f08df9) | **Less than first written.** The larger ones did not finish. Five monitors meet a crash at one chosen moment only, and the model does not show that an answer must wait for the disk. |
| The upgrade's tests declare wrong programs as a fault, and wait until each store has files | Right. They still allow no ejection but for a death. |
| A liar whose hidden rounds contradict a recovered log is rebuilt by the test | Right. Such a store is kept for the operator on purpose. The test demands service first, and gives the order only if the alarm names the liar. |
| Another Unix user can no longer read the store of `up` | Stricter, and follows a deliberate change. |

# Losing nothing, checked from outside, up to 0106680

Somebody who wrote none of the code listed the promises about data, answers, time, deletion, recovery and upgrades, and wrote a
recorder and a checker that use only the gRPC API. They check each attempt at each gateway: confirmed writes, reads, retries, refusals,
leases, fencing tokens, time stamps, retention and the feed. A watcher follows the stores' folders. The lab's load ran beside them.

**The check can fail.** It caught all of 17 doctored records. On 1d15d76 it saw nine stores wiped by a stale log, confirmed writes lost to
a liar and one disk, time moved 20 years, and a cell with no way back after rebuilds and a power cut.

| Where | Commits | What was done | Answers |
|---|---|---|---|
| One busy machine, as three to five with a volume each, at 2,000 operations a second | 31d10c8 to 0106680 | 79 runs: stale and lost logs, rolled-back and full disks, power cuts during rebuilds and upgrades, a wrong `admit`, a recovery installed twice, bad clocks, import, and random mixes beside a liar. The whole set of 24 passed on 0106680. | 1,174,000 |
| Three machines and a client, at 30,000 | 80886a5 | Partitions, power cuts, an old and an empty disk, a liar, and clocks set 20 hours and 20 years off | 498,000 |
| The same | 0f52f99 | 270 s of random faults; then two monitors' logs lost while the third lagged, a wrong `admit`, and `recover` | 335,000 |
| The same | 0106680 | An upgrade, a rollback, an upgrade and the switch, with no ejection, deletion or refusal to the load; then every log lost, and `recover` | 254,000 |

Within the faults covered there was no violation, and no cell stayed down. On the separate machines the lab checked 30 million more replies, and found none either.
Three things were seen and left:

- **A fork is refused up to a second late.** Two machines were rolled back and wrongly admitted. When the third returned, `status` at once
  said that its executors contradicted the log, and advised rebuilding them. The cell answered for another 0.5 to 1 s before it called its log stale. Nothing was deleted.
- **`rebuild` accepts orders until only two variants are left.** Seven at once, amid power cuts, left three-way voting missing for up to 10.7 s.
- **A follower that forges sentences bars those keys on its own links.** If it then leads, the cell stops until it restarts. Nothing was deleted.

The check was changed after three failures, and no second reader has looked at those changes. It now restarts that follower, lets a machine that missed
an import discard its empty stores, and waits for a dead volume to go before mounting it again.

It does not judge limits on time, P5 among them, and did not try revocations, several cells or the mount. The watcher cannot see whether a copy
is durable: only the power cuts test that.

# The same check again, on 745c26e and c7864af

A second person, who wrote neither the code nor the check, repeated it after the last fixes, with fresh seeds.

| Where | Commit | What was done | Answers |
|---|---|---|---|
| One busy machine | 745c26e | The set of 24, eight fresh seeds and three more runs. One of the set failed: see below. | 608,000 |
| The same | c7864af | The set of 24, six fresh seeds and three more runs. All passed, under the changed rule below. | 627,000 |
| Three machines and a client, at 30,000 a second | 745c26e | Partitions, power cuts, an old and an empty disk, a liar, and clocks set 20 hours and 20 years off | 319,000 |
| The same, and at 80,000 after the import | c7864af | 270 s of random faults; `recover` with two logs lost, and again with all three; an export of 890,000 inodes under load, imported onto emptied machines; 180 s more of faults | 407,000 |
| The same, at 30,000 | c7864af | An upgrade, a rollback, an upgrade and the switch, with no ejection, deletion or refusal to the load; then every log lost, and `recover` | 203,000 |

No answer broke a promise, and no cell stayed down within the faults covered. On the separate machines the lab checked 44 million more replies, and found no violation either.
Two revoked certificates were tried at every gateway throughout, and stayed revoked through both recoveries. One was revoked under two seconds before the power
failed, while the only monitor that kept its log was cut off.

- **One scenario failed, and the check was at fault.** It took the empty stores of a new disk, which a resync replaces, for stores deleted without a cause.
  It now excuses one deletion for each executor of a disk that it replaced itself, if that store had no checkpoint. The old rule would have failed the same scenario on c7864af.
  A second reader agreed that the old rule was wrong, and that the new one excuses nothing that held data.
- **One doctored record of the 17 was missed on c7864af,** so that run ended as a failure. No retention ran out in the part of the record that is doctored, so nothing was spoiled.
  With the whole record doctored, it is caught. A short scenario tries retention only about six times.
- **`rebuild` still accepts orders until two variants are left, and one of them may be the liar.** Amid a power cut and a partition, three-way voting was then missing for
  14.7 s, and the cell refused for about 4 s. It became whole by itself.

The three earlier changes to the check were right, but two gave away more than they had to:

| Change | Verdict |
|---|---|
| The forging follower is restarted | Right, since [a monitor that lies may stop the cell](../docs/concepts/SECURITY.md). But it was restarted at once, and whether or not it led. A stricter form leaves it for 20 s, and restarts it only if it leads. That passes: it led, and nothing was deleted. |
| A machine that missed an import may delete stores | Right, but it allowed any deletion there, for ever. The rule above replaces it. |
| The check waits for a dead volume | Right. The seed that met it was later cut from 70 s to 30 s in the set, but it passes at 70 s on both commits. |

Besides what it admits to leaving out, the check does not try: early timers in several variants at once, `trust`, `recover --restore` or from two folders alone,
the audit of records that nobody reads, `accept-clocks`, rotating keys, or hostile clients. It does not judge whether an ejection for lateness was deserved.

# The new judge, duties, hand-over and lease clock, read as an attacker

Somebody who wrote none of it read the trusted code's changes since 01824be, as the owner of one variant in all its copies. The reading found no wrong answer,
lost write, short lease or destroyed store within the faults covered. It was a reading with unit tests, and nothing in it ran on real processes.
Each finding below has a test that failed before its fix.

| Finding | Fix |
|---|---|
| A liar sent the leader replies that just filled a frame. Relayed, they were 2 bytes too large, which closes the leader's link to that gateway, leaves its writes in flight with an unknown outcome, and forgives every debt. | No relayed message may exceed the allowance for a burst. |
| A liar's copies were named one after another, and each exited just before it would get a rival. A seat stayed empty for 6.9 s. | A variant that has been tried goes to the back. It now takes 1.0 s. |
| A lying challenger claimed an ever older store, was named afresh each time, and so renewed its head start: 6.1 s. | The judge's author had just found and mended the same. It now takes 3.1 s. |
| A gateway kept a reply's unchecked statement, of up to 32 MiB, with each ballot. This is older than the rewrite. | The link refuses one over 16 KiB. |
| A monitor could inherit a proof that was not its own. A life on a rolled-back disk takes entries of a later term, and ends before it has rewritten the note. The next life then passes for the first. | A proof is inherited only with a log that ends in the noted term. |

Apart from that last case, the proof in the warden's note lets no log pass that the same monitors would not have passed had they paused and not restarted.

Left as they are:

- A gateway that asks for relays takes a relayed reply as payment for 4 s more. A liar that answers only by relay makes it ask whenever a bundle lacks its majority for 100 ms.
  In a cell where that happens every few seconds, such a liar should keep its seat. Its replies do arrive. This was not tried.
- A challenger that never votes is never sent back while its seat stays in trouble. With three variants a liar can thus have the leader keep 100,000 rounds of its votes, of up to 8 KiB each.

## Changes to tests since 01824be

Every scenario of the old judge's transcripts was carried over with its commands, but for the two on answers to probes, which moved to the voter's. The model check keeps its five games.
Changes that are not listed are as strict as before, or stricter.

| Change | Verdict |
|---|---|
| A slow holder is overtaken at 2 s, and a copy that answers no audits keeps its data | Right, since the design changed. But a standby that answers no audits is now only an alarm, and still counts as a copy. |
| A host's own word on its timers is believed | **Looser, by design.** A liar could always echo a decision. Dead timers in an honest host are still found. |
| A box closes 1.5 s after agreement, where a probe's stayed open for 10 s | Right. A later lie is not weighed, but by then it is a debt. |
| An upgrade to a bad program reaches two variants' standbys, not one executor | **Looser, by design,** or one liar could stop any upgrade. It now also demands that no seat is touched. |
| The model lets an operator empty a second seat if the entry has any seating | **Too wide; narrowed.** Sending a challenger back counted as one. |
| The storms excuse an executor that is cut from a gateway for over 300 ms, and the scripted hold of 1.5 s became 300 ms | The rule changed, but nothing then showed that such a seat survives under 2 s. **That case is back.** |
| The oracle excuses a stranded store that is still being rebuilt | Changed after a seed failed, and right: that store held one checkpoint and had never been current. Still stricter than at 01824be. |
| Admission's test no longer demands that the room for a successor ends after 30 s | **Looser, with the rule.** A liar can now hold an overloaded cell's heaviest names to 70%, or 35%, for good. [SECURITY.md](../docs/concepts/SECURITY.md) says so. The old bound could be evaded by catching up for a moment, so it was not restored. |
| The tests on separate wardens call `ExcuseEjections` | Not listed, and as strict: an observed cell always excused them. |
| Orders to rebuild that are now refused, the rules' version in tests, and the lab's wait for a killed node's threads | Right. |

# The second specification, checked from outside

Somebody who wrote none of the code read the changes to tests since 80644be, and then recorded clients under faults. Tests inside a variant's own
folder were not read, since that code is closed to all but its author. The conformance suite and the differential test cover the variants from outside.

## Changes to tests

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Transcripts say that an overtaken holder keeps its process (17ce02b, 65aaba3) | The rule changed. | Yes. But one now shows a **worse result**: with three variants, two cold copies of one overtake each other every 2.2 s until they warm up, 7 ejections where there was 1. |
| The oracle excuses a stranded store whose sources are gone (c3e7eef, 644fc70) | Yes: such a store has no other way forward. | Nearly. It must be behind two others, each honest one of which is down or has lost a disk or a store. "Down" may be for a moment, and "rebuilt" is for good, so it excuses a little more than it must. |
| A liar that hides its timers moves from "keeps its seat" to "loses it"; the ruses' seeds are swept; the warden is starved too | | Stricter. |
| The variants' gate lets keepalives pass its queue, and chains 16 symlinks (92fb386, fd3752f) | Yes. A cell does the first, and rules 4 follow no more than 16. | Yes. |
| `TestOneClockCannotPushWallTime` sets the mode (c2ed8d3) | Yes. An empty `SetAttr` no longer stamps. | Yes. The demands are the same. |
| The tests of hard links wait for events at a file's other links (3b853d7, d2c05f2) | Yes. The purge announces them (§12). | Yes, with the same counts. |
| The mount's tests of older rules are gone, and a save goes by handle (d2c05f2) | Yes. No cell runs those rules. | Yes. A handle names the inode, as `IfInode` did, and a file with one link must now be fenced and guarded too. |
| `TestRecoverFromOneStandbyOnTheOperatorsWord` waits for the copy to execute, not to be seated (2a9909c) | Yes. Nobody is seated on one variant's word, so that wait could not end. | Stricter: no seat may be filled before `trust`, and the copy must be seated after it. |
| The backup's damage cases, for the new records (cb640e3) | The records changed. | Yes. 22 cases became 35, and 15 against the converter. |
| The upgrade test converts a store for real, and `corrupt_state` draws files by backlink (e0ace66) | It had become too weak. | Stricter. The change of rules is still made in the host, and not in a variant. |
| The oracle excuses an executor that alone cannot reach a half-cut gateway (3485f04) | Yes. Changed after a seed failed, but one cut link was excused already, and a scripted test demands this very ejection. | Yes, but for that case, which needs two other executors still linked and lasts 3 s. A healthy holder does lose its seat there, and [PROMISES.md](../docs/concepts/PROMISES.md) says so. |
| A simulated client does not return at once to a gateway that timed out (4cb748e) | Yes. Changed after two seeds failed, but no request had reached a working gateway, and the library moves on too. | Yes. The 7 s and the seeds stay. Schedules differ after such a time-out, so those two seeds passing proves little. |
| Admission's tests of room become tests of the brake (815226b) | The policy changed. | Stricter for honest seats. **Looser for a liar, by design:** a quarter of the rating for 13 s, and a quarter of its pace for good in a cell that cannot do its rating ([SECURITY.md](../docs/concepts/SECURITY.md)). A liar that crawls was let off the later demand altogether; **that is back**, after 100 s. |
| A mark of 0 is a debt (815226b) | The excuse served the last release. | Stricter. |
| The floods of the shedding tests come from an administrator (df7ad8d) | Yes. A user's flood no longer reaches the leader. | Yes. |
| The page cache allows unaligned reads (f80396d) | The interface changed. | Yes. Their bytes are checked. |
| A mutant's seeds run until the rule that it names breaks (453151a) | Yes. Another rule could break first. | Yes. The named rule is still demanded. |
| `TestALiarAndOneMachinesDiskLoseNoWrite` asks again after `OVERLOADED` (1614767) | Yes. Changed after it failed, but a refusal says nothing of a write, and the cell had been without a majority. | For the write, yes: any other error fails it. **It no longer shows** that a returning cell refuses a light caller while a backlog arrives, which it does. |
| The SQLite store's test of power cuts replays from the oldest mark before it compares (c842d0a) | By its author's account alone: the store now has two marks, and `Store.Marks` prescribes that replay. | Not read. The power cuts below tried that store from outside. |
| Other tests of the variants' stores follow new formats and interfaces | By their authors' accounts they demand the same. | Not read. |

## The check

It has its own clients, its own model of the specification and its own judge, and is not in this repository. From the project it takes the encoding of requests, the credentials,
the client library for one of its clients, and the programs built with faults. The lab supplies the background load: 200,000 to 800,000 files, at 4,000 to 16,000 operations a second.

| Promise | How the record is held to it |
|---|---|
| P1 to P3, truthful errors, feeds, quotas | Six clients race in each of many small volumes, through all gateways: renames of directories above paths in use, calls by bare number and by handle, hard and symbolic links, orphans, xattrs and a user's permissions. One order must explain every answer, real time and the volume's feed. A refused write may have no place in it. At the end everything is read back three times, with the holders ejected in between. |
| A retry takes effect once | A write is often sent through two gateways at once, and again up to 20 s later. All answers must be the same bytes. |
| Leases, locks, sessions and fencing | None ends before its TTL on the holder's clock, no two conflict, tokens rise, no fenced write follows a later token, and an ended session's lease stops nobody. |
| Vaults | A file settles neither early nor late. Nine ways to change it or its path are then refused. |
| Time | Neither time falls. Wall time is never 250 ms ahead, and lease time never gains 50 ms on true time. |
| Revocation | A revoked name's sessions do nothing more, and a revoked certificate is not served a second later. |
| P4, and nothing is destroyed on a guess | Only the lying variant may be Wrong or Early, and only it or a harmed disk may lose a store. |
| P5, and no false ejection | Three vote within 5 s of a lone fault. Any other ejection needs a fault of that node or its machine in the last 6 s. |
| Coming back, `recover` and `import` | The cell becomes whole by itself, and passes `fsck`. The clients run on through a recovery. Each imported volume must be one state that it had during the export. |

A power cut stops a machine's processes, writes a random part of their unsynced pages, and then shuts its file system down without a flush. Some come during a resync, or during the recovery from the last cut.

The judge caught 223 of 223 doctored records, of 25 kinds. At first it missed 7, because it let a grant of unknown outcome last for ever, and that was mended. A build whose logs never sync failed the check.

## Before the last fixes

There were 30 runs, of which 27 passed.

| Found | What was done |
|---|---|
| **A vault's file was locked 0.14 s early.** A monitor that woke from a pause reported a long round trip, and the stamp leapt 450 ms to gain its lead. Leases were safe, since they end by proven time. | The stamp gains its lead at the pace of real time (9705ebc). The same seed then passed. |
| After a plain power cut, `status` said for a moment that logs were empty, and advised `recover`. It was seen in a run that passed. | Fixed, with a test. |
| In two runs on four starved cores, three holders were overtaken 6 to 7 s after a power cut, while they were still opening their stores. They were then restarted, and had to begin again. | Nothing. Opening took Badger up to 10 s and SQLite over 5 s, with under a million files. |

## After the last fixes, on 85b44e3

Every run is listed, with fresh seeds, and no limit was changed. Seed 215 was started twice, since a mistake in the check's script kept its first cell from starting.
Seeds 201 to 208 ran on a shared machine of 32 cores at a load of 45 to 185, and 211 to 214 each on one machine of four cores. Seeds 215 and 216 had three such machines, and a fourth for the clients.

| Seed | Faults | Count | Machines' power cuts | Calls answered | Refused | Unknown | Ejections | Longest gap | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 201 | Power | 38 | 46 | 206,750 | 5,192 | 234 | 17 | 8.0 s | **Failed (2)** |
| 202 | Leaders and clocks | 36 | 0 | 249,616 | 3,819 | 204 | 1 | 8.8 s | **Failed (3)** |
| 203 | One at a time | 18 | 1 | 334,264 | 3,735 | 163 | 11 | 0.4 s | Passed |
| 204 | Mixed, then `import` | 42 | 8 | 290,124 | 4,092 | 230 | 26 | 1.8 s | Passed |
| 205 | Power | 39 | 46 | 183,929 | 5,354 | 227 | 9 | 6.7 s | Passed |
| 206 | Power | 38 | 45 | 196,918 | 5,478 | 211 | 13 | 4.7 s | Passed |
| 207 | Mixed, then `import` | 29 | 7 | 187,370 | 3,903 | 228 | 13 | 2.1 s | Passed |
| 208 | One at a time | 17 | 1 | 217,687 | 3,638 | 164 | 13 | 0.5 s | Passed |
| 211 | Power | 37 | 45 | 89,022 | 5,106 | 274 | 18 | 5.6 s | Passed |
| 212 | Power | 36 | 44 | 61,702 | 6,071 | 287 | 13 | 6.2 s | **Failed (2)** |
| 213 | Power | 35 | 43 | 133,830 | 4,908 | 257 | 13 | 6.3 s | Passed |
| 214 | Mixed, then `import` | 32 | 5 | 174,268 | 3,917 | 202 | 20 | 5.2 s | Passed |
| 215 | Mixed | 30 | 5 | 198,340 | 2,724 | 178 | 21 | 2.2 s | **Failed (1)** |
| 216 | Power, partitions, a slow disk and a wrong clock done from outside; then `recover` and `import` | 34 | 8 | 224,855 | 4,122 | 193 | 22 | 14.5 s | Passed |

**No run showed a wrong or stale answer, a lost or repeated write, an early end of a lease, an honest executor judged wrong, or a store lost to a power cut.** That is over 2.7 million calls, 2,829 volumes,
17,000 leases and 304 power cuts. Three voted again within 2.5 s of a lone fault, and within 4.4 s otherwise. All eight altered stores were rebuilt within 5 s.
Faults overlap in all runs but 203 and 208, and often stop two machines, which the gaps include. The refusals include the calls with revoked certificates.

In run 216 all three monitors' folders and those of two variants were deleted. `recover --accept-loss` made a cell from bolt's and Badger's, and nothing was lost. Before the last fixes the same was done from Pebble's and SQLite's.

The four failures stand:

1. **A healthy holder was overtaken with no fault at all**, while the lab filled the tree at 73,000 files a second in a cell rated at 48,000. It kept its data, and three voted again after 2.1 s.
2. A holder was overtaken 6 to 7 s after its machine's disk was wiped and its power cut, while it was still resyncing. That was deserved, but lies outside the judge's 6 s.
3. **Lease time gained 60 ms on true time**, just after an election. No file was seen to settle early. The likely cause is that the stamp makes up for a stall of the leader while it is gaining its lead.
   If so, a longer stall could still settle a file up to half a second early, and [VAULTS.md](../docs/using/VAULTS.md#limits) says so.

The check does not try the mount, several cells, four or five monitors, upgrades, holds, fcntl ranges, quotas for names, hostile clients, the rated load, or a state larger than memory.

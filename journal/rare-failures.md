# Four failures that came once

Each had been seen once, with its logs lost. We first made failures explain themselves: a failed run keeps its logs, a test names
the requests that got no answer, and `faults.log` has each change of who leads and votes. Then we forced each suspected timing, with
and without the fix that had been made by reading. The machine was shared, at a load average of 80 to 240 on 32 cores.

## The refusal beside a withholder: cause shown

A seat that lags is spared the reads of settled rounds, so beside a seat that withholds its replies those reads get one ballot.
`TestAWithholderBesideALaggingSeatCostsNoRefusal` pauses a second seat for 300 ms. With the gateway's old wait of 2 s it failed three
runs of three, with 41 to 70 reads refused after 2.0 to 2.1 s. With the present 0.8 s, none was refused.

The 4,534 refusals when a site returned had a suspect too: a gateway that takes clients before it has its links.
`TestAGatewayWithNoLinkToAnySeatRefusesNobody` keeps one so. Without the rule that such a gateway has its replies relayed by the
monitor, the test got nowhere in a minute. With it, nobody is refused. That rule had been made for those refusals, with no test on real processes.

## The unknown outcome while a machine was drained: a cause shown

A drain restarts gateways and moves the leader. The checker's keepalives race their session's end on purpose, and one that was cut
short and repeated could find the session gone. The client called that an unknown outcome, and had since been changed by elimination.
With that change undone, 180 kills of gateways and leaders gave one unknown outcome, and it was a keepalive. With it, 60 kills and 8 drains on two
busy cores gave none. (One drain failed otherwise: `deploy` met a hand-over of the lead and gave up. It now waits that out.)
`TestARepeatedKeepaliveOfAnEndedSessionHasAKnownOutcome` forces the timing, and fails without the change.

## Six seconds without three votes: not reproduced by its seeds

Seeds 20211 and 20216 of `faults` were replayed with their logs, and drew the same 110 and 130 faults. Their longest times without three
votes were now 4.7 and 4.0 s. Of the eight outages over 2.5 s, seven began with the whole machine being killed or losing its power, and the figure
includes the time for which it stayed off. The eighth, of 3.3 s, had the leader paused and a seat on a slow disk.

Seed 20211 kills the machine, and pauses it for 3 s as soon as it is ready. The lab saw three votes 74 ms before that pause. Had it not, it would
have counted one outage of 6.3 s, where 6.1 s had been reported. Seed 20216 keeps the machine off for 3 s, to which a starved restart adds. So both
fit the faults' own time, and nothing points to a slow replacement. `faults` now prints the faults of every outage over 5 s.

That was too kind. [Fresh seeds](long-outages.md) later showed that one executor in sixty took seconds to start.

## False ejections at start-up: reproduced, and its cause removed

| Tried | Starts | Ejections |
|---|---|---|
| The simulator, with nodes that start up to 8 s apart and no excuse (`TestNodesThatStartFarApartAreNotEjected`) | 300 | 0 |
| Whole cells on two cores beside 32 spinners | 6 | 0 |
| The same beside 16, with the limit on lateness cut to 500 ms | 6 | 1 |
| Three executors and no standby, beside 32 to 110 spinners | 26 | 0 |
| Six executors beside 64 spinners, with the monitors on other cores | 9 | **1** |

Both ejected executors were of the SQLite variant, and in both the whole process stood still for over a second just after its machine had
started. That is when a seat begins to owe votes. The variant then had the kernel fill some tens of megabytes of huge pages, which takes seconds
on a small share of a core. In the cells without a standby, its process stalled for 0.8 to 3 s in 9 starts of 26, and in none of 16 with that
filling taken out. Its first rounds then took up to 1.3 s instead, since the pages must be filled some time. Filling one huge page a call was a
wrong guess: the stalls stayed. It is rare because a starved leader misses ticks too, and counts only those that it gets.

So the pages are now filled when the store opens, before the executor can be given a seat. The store keeps that memory from one machine to the
next, and clears it, which asks nothing of the kernel. A standby of that variant therefore holds about 53 MiB more at 2 GiB.

| On two cores beside 64 spinners, five starts each | Before | After |
|---|---|---|
| From `Start` until the memory of the first rounds had been touched | 3, 575, 836, 1,084 and 2,247 ms | under 1 ms each time |

`TestAMachineStartsOnMemoryThatIsAlreadyFilled` keeps the cause away. Without the change it finds 53 MiB filled at each start. Whole starved cells were
not run again: at one ejection in nine starts, a few more would show nothing. The Go heap still takes huge pages one at a time as it grows.

The judge followed its rule, since the seat was truly 2 s behind. But it ejected without knowing that a successor does better, and
any other stall would meet the same rule. That needs a judge that replaces a seat only once another executor has overtaken it.

## The rot that a seat did not see: cause shown

`TestAWriteOverARottenRecordStopsWritesAndARecoveryMendsIt` failed once in a whole run. It makes a record rot in the stores of two seats, writes over it, and waits for the third seat to be outvoted.
That time one of the two answered from the sound record, so the other was outvoted.

The first guess was a race in the injector, which reported the rot just before the store took it. That race is real and is mended, but it was not the cause.
A machine may keep what it wrote in memory after its store has taken it, and two variants do. Driven through their interface, with 0 to 40 checkpoints before and after the rot, a running `pagelog` machine
never saw it (0 of 36), a `btree` one in 12 of 36, and the other two always. A machine that was started after the store had the record saw it in all 144 cases.
Which variants sit first depends on who is heard first, and the fourth rarely does. With it named second in `--variants`, the test failed at the first try, as it had in CI.

The system was right, and the test's scene was not set. It now restarts the cell once every store has the record, and demands all that it did. It then passed 12 of 12 runs with the race detector, over six choices of variants.
Handing the seats on by `rotate` would have been quicker to write, but a small pool refuses that.

## The quarantine that came half a second later: cause shown

`TestWrongTwiceIsQuarantinedUntilPardoned` failed in one whole run of two. The same executor lied twice within 0.8 s, before the audits had borne out the two that outvoted it the first time.
So its second ejection only terminated it, as the rule for suspects demands, and the cell was whole again without a quarantine. The log shows the decommissioning and the quarantine 0.5 s later.
The test read the status once, in between. It now waits for the quarantine, and then demands the same seats and the same variant as before.

## A whole run on an overloaded machine

The whole suite ran at a load average of 300 to 430 on 32 cores, with a busy disk. Ten tests on real processes failed. None gave a wrong answer or lost a write.

### No refusal from a starved cell: cause shown, and mended in the client

In `TestACellThatCannotKeepUpStaysWhole/starved`, 14,171 writes were done, none was refused, and 225,824 had an unknown outcome. The gateway had so little of its core that it read more slowly
than the client sent. So requests waited in front of it for over the client's 4 s, and even its refusals came too late. That lasts for as long as the load does.

The first guess, that the ration for refusals held the reading back, was wrong: an administrator has no ration. And the gateway cannot mend this, since it lacks the time to read.
So the client now refuses new calls itself while its gateway still answers, and owes over 1,024 replies to calls that have waited out their patience on a first attempt. Renewals and keepalives pass.

| Writes done / refused / unknown | Before | After |
|---|---|---|
| With 24 spinners on the cell's core | 18,001 / 0 / 221,827 and 13,841 / 0 / 226,136: both failed | 17,183 / 36,752 / 292,921 and 19,738 / 17,412 / 202,777: both passed |
| A pretend gateway that reads 500 of 1,500 a second, for 20 s | none refused | 4,435 / 18,021 / 7,544, of reads and writes |

The gain is modest, since the client learns only after 4 s, and fills the gateway again once that has caught up. (The test's client was starved too, and once overran its 8 s.) A limit from the rate of replies would act sooner.
It was not built, because it would also refuse calls in an election or a stall that they now ride out. This rule acts only after a thousand calls have failed.

### A light name refused: explained as F4b

In `TestTheHeaviestNameIsRefusedFirst` the light names lost 12 and 16 writes of 240. Syncs took up to 0.47 s, and then one step took every seat a whole second. The window grows with the delay, and the leader
refuses whatever has waited for 0.8 s, whoever sent it. The model of `flow` does the same. At the test's capacity it refuses the light name nothing after delays of 0.1 s, and 0.08, 0.3 and 0.6 s of its load after delays of 0.2, 0.3 and 0.4 s.
At four times that capacity it takes 0.5 s. It has [since been mended](bugs/F4b-a-light-name-refused-with-the-heavy.md).

### The other eight

| Test | What its logs show |
|---|---|
| `TestAWardenVouchesForAMonitorThatKeptItsFolder`, `TestALiarCannotVetoItsOwnRebuild`, `TestALiarsSeatGoesToTheUnseatedVariant` | The disk stood still for over 4 s, in all three cells at once. |
| `TestAWholeMachineIsRolledBack` | The same stall. The old disk was 70 s old when it came back, so an executor on it was rightly stranded. The lab called that a false ejection. |
| `TestRequestCrashesOneProcess` | The test's own process stood still: calls with 4 s of patience ended after 6.1 s. |
| `TestRepeatedPoisonLeavesThreeWayVoting` | Writes timed out before any fault, while each sync took 0.5 to 1 s. That is the likely cause. A stall is logged only at twenty times a stage's mean, so the seats' journals showed none. |
| `TestPoolRefillsAfterEachFault` | The leader stalled 61 times, and named a challenger for a paused seat only after 5.4 s. Meanwhile the cell refused requests, as it does when its leader is starved and a seat trails. That is the likely cause. |
| `TestMappingGivesTheRightAnswers` | etcd's calls timed out in the minute of the slow syncs. It kept no log. |

### Found by reading

- `TestABareClientThatDoesNotReadIsBoundedAndDelaysNobody` needs 8 processor seconds with the race detector, and the kernel ends a connection whose client has read nothing for 20 s. With a wait of 28 s put in, it failed with `unexpected EOF`.
  It now lifts that limit for its one connection, and passes with the wait. Whether this was its earlier failure is not known, since that log is lost.
- The test of `/etc/fstab` ran for seconds in a mount namespace of its own, which kept a copy of every other test's mounts alive. It now drops those first. No failure had come of it.
- `TestAMachinesExecutorsDoNotWaitForEachOther` was the tail of a run, with 200 processor seconds on one thread. Its twelve cases now run side by side.

### Not explained

`TestALyingVariantIsOvertaken` and `TestAWithholderBesideALaggingSeatCostsNoRefusal` have failed on a busy machine, with no proved cause.
At a load average of 340 the first passed four runs of four. Two more failed in a minute in which the machine ran out of memory, and the kernel killed their executors.

The second failed its eighth run, beside a compiler, with 399 refusals as `OVERLOADED`. The challenger was named 3.7 s after the fault, as in `TestPoolRefillsAfterEachFault` above.
That fits the rule for a leader whose ticks are 1.8 times too long: it waits for a seat that trails, and orders a weight of only 1,100 a second. No log says when that rule applies, so this is not proved.

## A pretend gateway lost its port

In one whole run, `TestAWriteThatEveryCellRefusedKeepsItsCode` failed in its set-up with "address already in use". The rig restarts a gateway on a port that Linux had chosen, and that port was free for any other test in between.
The rig now keeps a bound socket on each such port until its test ends.

## Ten failures beside other clusters

A whole run shared its machine with many other clusters, at a load average of 150 to 300. These tests met refusals or unknown outcomes there, and passed unchanged on the idle machine. Starvation is the likely cause, and is not proved.

`TestADeepTreeIsHeldAndRemovedInLittleMemory`, `TestACellOfRules5IsUpgradedAndSwitchedUnderLoad`, `TestEveryCopyOfAVariantLies`, `TestSecondFaultDuringARebuild`, `TestPausesEjectNobody`,
`TestCollectorNeverTakesMovedForGone`, `TestDriftIsReal`, `TestUncaughtLiarCannotPoisonBackup`, `TestMappingGivesTheRightAnswers` and `TestAHalfBrokenLeaderHandsOver`.

## Six failures at a load of over 400

A whole run beside other clusters and compilers was stopped after these failed under the race detector. Each passed in a later run with no fix. Starvation is the likely cause, but that is not proved.

| Test | What it saw |
|---|---|
| `TestACellOfRules5IsUpgradedAndSwitchedUnderLoad` | `OVERLOADED`, from the earlier release's cell |
| `TestADeepTreeIsHeldAndRemovedInLittleMemory` | `OUTCOME_UNKNOWN` |
| `TestTheConsoleShowsNoFileName` | a timeout |
| `TestOneMachineDoesNotBootAfterAPowerCut` | a timeout, and a healthy executor ejected as late |
| `TestEveryCopyOfAVariantLies` | 225 refusals and 4,446 unknown outcomes |
| `TestRotationKeepsThreeVotesAndEveryVariantsStandby` | fewer than three votes |

## A run beside eight other users of the machine

At a load of 350 to 490, 24 of about 2,440 tests failed. Three were faults of tests or of their lists, and are mended. Two were the sweeps' RS1.
The other 19 were tests on real processes, mostly with refusals or timeouts. Only one was traced, to stalls of seconds in its processes. All 19 passed in the next whole run, with no fix.
In that run the cell of `TestRecoverOutlastsRoundsThatALiarShowsLater` did not start in 90 s. Its processes stalled throughout, while another job used the machine.

## Two failures beside eight testers' cells

With rules 8 in, the tests on real processes ran beside eight other users of the machine, whose load averaged over 120 for a quarter of an hour. Two failed. `TestADeploymentsKeysAreRotatedUnderLoad` saw 339 refusals and 1,202 unknown outcomes.
`TestStandbysTakeOverSeveralSeats` got `OUTCOME_UNKNOWN` before its first fault, while no gateway answered `status` for seconds at a time. Starvation is the likely cause of both, but that is not proved.

## Later repeats

Some of these tests were [repeated on a9c50f9f](old-failures.md).

Two of the 19, `TestALostMachineIsReplacedInACellWithNoLeader` and `TestAMachineIsAddedAndAnotherDrained`, then passed 139 runs each on a9c50f9f, on busy cores but with no stall of the disk. In the first, three standbys had stayed rebuilding. Neither failure is explained.

## Two tests that failed by chance

- `TestAWalkFailsIfAFileDodgesEveryListing` failed in 3 runs of 25 on two threads. Its hook looked only at the first call of a bundle, and the walk's poll of arrivals sometimes came first. The file then stayed put, and was rightly found. Such hooks now see each call.
- `TestCountingAReachPassesDeletionsOnce` failed in 14 runs of 150. The test was right: two of `pagelog`'s leads met in one slot. Slots are now in sets of four, and 300 runs passed.

## Failures on a starved machine

These failed once, at a load average of 240 to 320 on 32 cores, and then passed in CI with no fix:

- `TestGeneratorsShareASownCluster`
- `TestACellOfRules6ComesForwardByWayOfTheLastRelease`
- `TestAnUnknownStoreFormatStopsAnUpgradeAndDestroysNothing`
- `TestPowerCutsAloneDamageNoNodesData`
- `TestSettingAStoreChecksTheFilesThatNoWalkMeets`
- `TestSixReadersLeaveASeventhALock`

Those that were read showed writes that ended as `OUTCOME_UNKNOWN`, a cell with no majority, and one healthy executor overtaken as late. Starvation is the likely cause, as in F1 and J86, but that was not proved.

## After the audit log and dialling on use

- `TestCallsThatWaitWhileACellIsAddedAreRouted` failed in 3 of about 700 runs. Its write that should not have run could run: a hung test gateway passed it on as it was killed, or took it just before it hung. With both closed, 3,200 runs passed. No assertion changed.
- `TestABareClientThatDoesNotReadIsBoundedAndDelaysNobody` failed whenever it took over a second. Its client did not say that it opens files, so the gateway asked the cell each second whether opens are recorded, and the test counted those calls. The client now says so.
- `TestACellThatCannotKeepUpStaysWhole/unequal_seats` had its slow holder overtaken once, at a load average near 250 and with syncs of over 200 ms. On an idle machine it then passed 48 times, and 48 times before [the change to the floor](refusals-that-feed-themselves.md). **It is not mended.** It may be F2a, or that change may notice an overload later when syncs stall.
  The simulator has since shown it (F2g). With the test's speeds, and a read beside each write, the slow holder is behind for 0.5 to 3.1 s while syncs are up to 25 ms slower, and is overtaken in 1 run of 9.
  With syncs 50 to 200 ms slower it is behind for 2.4 to 4.6 s, and is overtaken in 5 of 9. By reading, the window holds two delays of the faster seats' work, which is four of the slow one's, and a shortfall is believed only after three.
- `TestTheHeaviestNameIsRefusedFirst` lost 31 light writes of 240 once in 10 runs, on two cores that other cells shared. Light writes wait 1.2 to 2 s there. In the simulator they wait 0.7 to 1.6 s as the flood begins, and none was refused in 54 runs. It is probably F4b.
- The S3 model's test failed in 2 of about 16 runs. One was the driver's fault, and the other's output was lost. 19 runs have passed since.
- `TestOverloadIsRefusedAndEjectsNobody` once saw no refusal, on an idle machine: the cell did all 360,000 writes of its three bursts in under 3 s. The flood now goes on until something is refused, for at most the 40 bursts of its long form. Its assertions are the same.
- `TestShortBacklinksCannotFailAnAdministratorsCallsByNumber` ran out of time, and the test was right. The archiver that `up` now runs asks for a log every 5 s, so a lone user always had company, and was held to her pace. An administrator's `Audit` read is now no work. While a log is on, the archiver's other requests still are.

## A tie that came and went

`TestAnOperatorCanAcceptAHistoryThatIsTied` failed once in CI, and not in 80 repeats. Its log showed that `rebuild --distrust` had been carried out as a plain rebuild, and that a write was confirmed after the alarm of a tie.

A tie was worked out afresh for each entry, and a replay under way counted as if it might agree with the seats. So when a further copy was recalled, the tie ended until that copy had replayed, and then began again.
Writes went on over the damage for that moment, and the operator's order lost its meaning. The test met it only if that copy happened to be behind.

A tie now stands until the replays have really outweighed it. The cost is that writes wait for the recalled copy's replay, in a cell that had stopped them already.
A second reader found one more cost. If a liar backs a seat that was rightly outvoted, and an honest replayer is unheard for a moment, the tie that this begins now lasts until the replays end.
That takes two faulty variants, and ends by itself. The refusal below lasts at most 30 s for each recall, and a copy is recalled three times. With four copies that kept returning and crashing, it came to 349 s in all.
An alarm without a tie also ends when a copy returns to replay. `--distrust` is then refused with that reason, and no longer taken for another order. Both have tests on the monitor's control, which failed before.

## Rates on f15c3369

The tests that had changed since fdd81a9d were repeated. Those of earlier changes were not.

| Tests | Runs | Median for one test | Failed |
|---|---|---|---|
| 342 of the class `timed`, three times as crowded as in CI | 13,114 | 23 | 5, all of one test |
| 30 of the class `cell`, which take under 40 s | 375 | 16 | 0 |

- `TestAUserOverHerPaceStaysWithHerGatewayUntilItFails` was that one, with 5 of 68. It demanded a move within half a second, and a client that has only been refused has no credit to race before then. It now allows 0.7 s of its simulated time, and passed 300 runs.
- `TestTheHeaviestNameIsRefusedFirst` failed in one whole run after a sync of 117 ms, and in 1 of 40 repeats after steps of 300 and 681 ms. That looks like F4b. **It is not mended**, and the test is unchanged.
- `TestVaultsAndQuotasOnARealCell` failed once at a load average of 400: its mount was still in use after SIGTERM. The cause is not known, and 20 repeats passed.
- One whole run at a load average of 300 to 400 had 20 failures. Three causes were real, and are mended. The rest look like starvation, which is not proved.
- `sim.TestClientsSeeAnElectionOnlyAsAWait/hung_disk` is 6 ms over its limit with seed 36 of 40, before and after [the fix of elections](bugs/a-candidate-threw-away-a-won-election.md). CI runs seeds 0 to 2.

## A disk that hung after a hiccup

`sim.TestClientsSeeAnElectionOnlyAsAWait/hung_disk` failed with seed 1 on 4d03f6f0: a request waited for 325 ms, where 308 are allowed. The other 39 of 40 seeds passed.
One simulated sync in 200 takes up to twenty times as long. The leader's had begun such a one 58 ms before the fault, and it ended 56 ms after, with a commit. Only the next sync hung, and the followers rightly counted from that commit.
So the test's scene had two stalls in a row, and the request had waited through part of the first before there was any fault.

Sending the leader's headway as soon as a halt begins gained 5 ms, and was left out. To count from the oldest entry that is owed would make two hiccups of a sound leader cost an election.
The test keeps its scene, limit and seeds. Where such a sync is under way, it counts waits from the fault. A second reader proposed that, having found it less strict to put the fault off. Seed 36 above was not traced.

## Rates on 68d39290

The 660 tests of the class `timed` that had changed since 1270936f were repeated for 35 minutes, three times as crowded as in CI, beside other work at a load average near 200. Race builds count apart.
Of 32,789 runs two failed. 209 tests had 100 runs and 429 had 20 or more, while the dearest had two. Both failures were the client's own faults on a slow machine, and are mended:
[a search](bugs/FL3a-a-slow-search-left-siblings-with-a-dead-cell.md) and [a survey](bugs/FL3b-a-stall-of-a-second-failed-a-new-volume.md) that were given less time than their request had.

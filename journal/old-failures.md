# Old failures that were never explained

An independent reading of 5b613b91 gathered these from the journal. Their logs are gone. Where a test was named, we ran it again on a9c50f9f, with a new seed each time if it takes one.
That was on three cores, beside other tests, without the race detector, and at a load average of about 60 on 32 cores.
**A failure that did not recur in so few runs may still be a bug.** Most were first seen at a load of 300 or more.

## Repeated

| ID | What had been seen | Test | Passed |
|---|---|---|---|
| J103 | Eight simulator seeds ended with an executor still `REBUILDING`. They passed later, and two like them were traced to a bug that is fixed. | Seeds from 103000, half of them with `--machines` | **319 of 320** |
| J108 | [Ten failures on an overloaded machine](rare-failures.md#the-other-eight), with one ejection that the lab called false. | `TestRepeatedPoisonLeavesThreeWayVoting` | 4 of 4 |
| | | `TestPoolRefillsAfterEachFault` | 4 of 4 |
| | | `TestAWholeMachineIsRolledBack` | 4 of 4 |
| | | `TestTheHeaviestNameIsRefusedFirst` | 4 of 4 |
| | | `TestMappingGivesTheRightAnswers` | not run |
| J109 | [Refusals or unknown outcomes](what-remains.md) at a load of 300 to 440. | `TestActiveIsReplaced/withhold_replies` | 3 of 3 |
| | | `TestFaultsOfStoresAndTimersAreFoundInEveryVariant` | 3 of 3 |
| J111 | [One failure](rare-failures.md#found-by-reading), after which a limit of the kernel was lifted on a guess. | `TestABareClientThatDoesNotReadIsBoundedAndDelaysNobody` | 10 of 10 |
| J112 | [Reads were refused](committed-layouts.md) as a new gateway came up, in one run of eight. The cause that was mended was only inferred. | `TestWatchReplacesTheMachineOfEachGatewayInTurn` | 3 of 3 |
| J113 | `NO_MAJORITY` at a load of 137. | `TestCollectorNeverTakesMovedForGone` | 3 of 3 |

**J103 recurred**, and is now part of the known issue RS1. Later changes of the core moved it to seed 67 of `TestSeeds`, which is whole within 60 s, so it is slow and not stuck. On a9c50f9f with `--machines`, seed 103011 ended with `e6` still `REBUILDING`. Four other rebuilds in that run took 24 to 40 s each, for about 500 records.

## Not repeated

| ID | What had been seen |
|---|---|
| J107 | Three outages of 6, 6 and 12 s without three votes (K14). No test or fault is known for them, and the judge and the variants have been replaced. The known issue F1 says that such outages still happen. |
| J112 | Saves crawled, and a `collect` failed, after a leader's pause (R18g). That too was mended on an inferred cause. |
| J113 | [A cell took 85 s](promise-checks.md) of the allowed 90 to become whole. [Writes waited three seconds](what-faults-cost.md) after an ejection, in drawn workload 109131. [16,591 requests](leaving-a-gateway.md) were unknown or took over 10 s where refusals were due, which is the symptom of the known issue J86. |
| J115 | [Of an earlier hunt's reproductions](promise-checks.md), those of O10, P5, P9 and S15 failed, and those of M18, M24, O2, O13, R3, R4 and R5 gave no verdict. That page records that copies with mended scenes passed for P5, S15, M18 and M24, and P9's scenario in the newer checker. For the other six the product refuses or hides something that the scene needs. |

## Too large to try

These need many machines, and belong with the known issue K40.

| ID | What is open |
|---|---|
| J82 | These variants have never held 2 billion files. The 200 million of [the stand-in](the-stand-in.md) were never read back, and 40,000 connections were tried only on a million files, for 12 s. |
| J104 | At 200 million files, `ingest` fell from 120,000 to 30,000 a second after a holder got two challengers. On c82c5785 every load had refusals and medians of 0.4 to 0.7 s, and a `pagelog` executor exited. No cause is proved. |
| J105 | With 40,000 connections on three gateway machines, the cell answered half the load in three runs. The virtual network was blamed, without proof. [An earlier collapse](many-connections.md) did not recover while the load lasted. |

## Never checked

J116 is a gap in the testing, and no failure. [The last whole check](promise-checks.md) of the 148 promises had 72 held, 23 held in part, 2 broken, 24 not wholly run and 27 with no check.
As of 5b613b91 nobody had run caches on several cells, beside a liar or across a recovery that loses rounds; `deploy` with several cells or partitions; real S3, systemd or arm64; or a soak at size.
Two cures in the resync, and the waking of watchers at a leap, had no test of their own. None of that was run for this page.

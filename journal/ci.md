# A CI that is quick enough to repeat

## The problem

CI refused three of five sets of changes, each for one test. A run took 40 minutes and stopped at its first failing stage, so there was no time to find a
rare failure, and the end of the log often lacked the complaint. Of 36 earlier rare failures, 12 were bugs of the system ([rare-failures](rare-failures.md)). So retries
and quarantine were never options, and neither were fewer seeds.

Nearly everything ran twice, with the race detector and without. Six places compiled programs beside running cells, and under the detector they compiled cgo builds that are never released.
Packages ran in turn, and no cell had cores of its own.

## What was chosen

`test/run` runs each test as a process, in lanes of four pinned cores. [LAB](../docs/developing/TESTS.md) describes it. All figures here were measured on 8 cores of a
machine whose other 24 were busy. The gain of each step by itself is a sum over samples.

| Step | What it gains by itself |
|---|---|
| `./test` runs once, from the program with the detector, on programs without it. Floods and overloads run both ways. | About 8,000 processor seconds, and 6 minutes of 8 lanes. |
| Computation runs beside the cells at idle priority. | A busy cell leaves 0.6 to 1 of its 4 cores, so about 3 minutes. |
| Programs are built once, before any cell. | That takes 130 to 230 processor seconds, and no compiler meets a cell. |
| The searches of `rejoin`, `control` and `clock`, the model's conformance and its audit run only without the detector. They start no goroutine. | One search of `clock` took 20 s without it and 150 s with it. `rejoin` takes 384 s without it, and an earlier sample was 11.6 times slower with it. |
| A process for each test. | Each has its own limit, a panic ends no other test, and `t.Setenv` serialises nothing. |

The detector might have cost checked answers. In four cell tests the plain program checked 16,908, and the one with the detector 17,286 (from 19% fewer to 9% more in each).
The tests wait for a number of answers, and the load is open, so the checker was left as it is. One pass has half as many chances to meet a rare bug as two had, and `make hunt` must make up for that.

## What limits it

| Part | Processor seconds | Seconds of a lane | From |
|---|---|---|---|
| `./test` | 9,000 | 3,500 | 124 of 216 tests |
| `./cmd/...`, `peers/etcd` | 700 | 600 | all |
| Other tests with deadlines | 2,000 | 600 | nearly all |
| The simulator: 4 sweeps of 640 seeds, at over 2.2 s each; 32 of each with the detector; its other tests | 9,000 | | 8 seeds, and a quarter of the tests |
| Conformance, searches | 4,000 | | mostly an earlier measurement |
| Building and lint | 1,500 | | |

Eight lanes need 10 minutes, and 32 cores need 14 for the 26,000 processor seconds. So the processors are the limit, and no better order can reach 12 minutes. A cheaper simulator could.

## The first whole run

On 32 idle cores, c51e1fc took 19 minutes 16 seconds and 26,800 processor seconds, of which the computing tests took 14,400. The estimate of 14 minutes had assumed a perfect order,
but the table of durations was partly guessed, so the variants' suites with the detector began last. The table is now measured. Three of 2,628 tests failed.

- Two new tests wrote to the pretend cell without its lock, which only the detector shows.
- Ruse seed 469 ended with one variant holding the state. A liar's copies were being rebuilt, one copy of another variant was rolled back, and its other two were condemned for disks that had been full or failing for
  1 and 7 s. The cell stopped and asked for `trust`, as it should. The fault was the simulator's: its warden condemned a store at the third such failure, where a real one waits for 35, so a storm could lose more disks than it is allowed.
  It now waits as the real one does, but for the liar's disks and those that the storm may lose. The ruse sweep still has 76 ejections for damage, against 99, and all four sweeps pass their 640 seeds.

The second run failed `TestTheMountFromBeforeAPowerCutWritesNothingAfterIt`, which now runs beside cells. Each executor that starts makes a mount namespace, which holds a copy of every mount for a moment.
So the test's unmount returned early, and `e2fsck` read the image while the file system was being written out. A namespace that merely stayed did not show it; it must end during the check.
With one timed so, the test failed 9 times in 400. It now waits until both file systems have ended, and failed none of 400. Without the guard that it tests, it fails 20 of 20.

## Wrong guesses, and what failed

- **"A cell uses half of its lane."** Under its load it uses 3 to 3.4 cores of 4, spread over all its processes.
- **Two cells in a lane** ran 85 tests with two failures. In the flood of handshakes, clients saw 4,464 refusals, and the deep tree's `hold -r` failed after 312 s. Each passed in a lane of its own,
  in 11 and 109 s. So cells are never crowded, and floods get two lanes, since their margin in one is thin.
- **A private temporary folder with mode 0755** failed two tests that act as other users. It is now like `/tmp`.
- **Showing a failure's last lines** shows the cell's progress. `go test -v` does not mark errors, but it does give messages a file and line, which `t.Output` lacks. So progress goes to the latter, and the report leaves it out.

## Faults that had no effect

A record of every fault in 85 tests found six tests in which one never struck, or never said so.

| Test | Why | Now |
|---|---|---|
| `TestALiarCannotVetoItsOwnRebuild` | It healed a stall before the executor had restarted. | Healing waits for the effect, in every test. |
| `TestALiarCannotEraseItsStrikes`, `TestALiarsCountOfLivesRuinsNoExecutor` | The backdoor recorded no effects. | It does. |
| `TestABackdoorInEveryCopyCostsOneSeatOnce` | The first lie ends the liar before it serves a range. | One of the lies must strike. |
| `TestACellThatCannotKeepUpStaysWhole`, `TestALyingChallengerDoesNotDrawOutAnHonestSeatsFault` | A fault waits for a variant that is never seated. | They say so. |

Only checking at the end would have made every such race a rare failure, so the rig waits. The other excuses came from reading each place that injects a fault, and asking whether
anything can forestall it. The weakest demand is that on a schedule, such as the random faults: they overlap and end by the clock, so only one of them must strike.

## `TestEveryCopyOfAVariantLies`

It picked a standby, began the lies, and then wiped the standby. A holder that has outvoted two liars gives way, so on a fast machine the standby was seated first. The test then killed a holder, and blamed the cell for the
ejection. Now the standby is down and wiped before the lies begin. Its forged ranges had also never been served, since the liars were all being rebuilt by then. So a second cell has only ranges forged, until a resync is served one,
and that copy is then seated. It is a cell of its own, because seating a copy kills honest ones, which would blur the demand that only liars are ejected.

## A second reading

A model that wrote none of the above compared it with the CI of 95de1ea, and planted failures.

| Planted | Result |
|---|---|
| A data race, a panic in another goroutine, `os.Exit(0)`, an error in a cleanup, in a parallel subtest or before a skip, a syntax error | Each failed the run. |
| A wrong example, a failing fuzz seed, a test of an external test package, of `peers/etcd`, or with a name that is not ASCII | Each failed the run. |
| A failing test in a file with the tag `race`, in a package with no other test | **It was never run**, although the old CI would have run it. Each build now lists its own files. |
| A `TestMain` that exits with 0 at once | **Its package vanished in silence.** That is now a failure. |
| An archive, and a clone of depth 1 | The build of the last release, and in an archive the scripts' lint, could only fail. Now three tests are skipped with the reason, and the lint needs no repository. |

**Seeds.** Each sweep has the 640 and 32 that it had on 32 cores, and the replays have the same 11. The simulator, the model checks, `checkpoint`, `executor` and the common conformance suite set no deadline in real time,
so idle priority is safe for them. Their limit of an hour was too near on 2 to 4 cores, where the cells leave under one core, and now grows as the cores get fewer.

**`./test` runs once.** Both old passes had seed 1, so no seed, fault or demand is lost, and a pass checks about as many answers as before. But a run of CI as a whole checks half as many answers on cells.
That is a real loss, and was accepted, since a second pass takes over 6 minutes of every lane and would break the limit of 20. Two runs of the new CI make up for it, in less time than one of the old.

**The two replaced tests are at least as strict.** `TestEveryCopyOfAVariantLies` keeps every demand, still resyncs under the lies, and now also seats a copy that was served a forged range. It no longer meets by chance a successor that is wiped as it is seated.
The restored cluster's test adds `Spared == 1`, reads the contents before and after, and has two more cases. Its restored cluster no longer has a store of its own first.

**Left to chance, and mended.** A liar that claims both to hold nothing and to lag shows the second claim only if it is audited, so only the first is demanded, as in the release. A lying challenger could be passed over before it had read its order,
so the test now waits for that. The test of equal shares is skipped wherever the process is not in the root of the old cgroups, and would have failed a strict run there.

**All of `./test`** then ran for the first time, at 55ec682 and without the detector: 28 minutes in two lanes, 8,000 processor seconds, no skip, and one failure in 220. That was a bug of the system. In
`TestALiarAtTheLeapOnlyMakesTheCellWait` the rebuilt liar lied again in the moment before its fault was healed, and the second dissent kept its seat vacant. 88312ec had mended that meanwhile.
On it the test passed 5 times of 5, and 4 of 4 with the second lie forced.

**Processor time**, on 8 busy cores, with the two settings in turn:

| Test | Seconds before | After | Taken? |
|---|---|---|---|
| One scripted test of the simulator, `GOGC` from 100 to 800 | 6.5, 6.6, 6.6 | 3.9, 4.1, 4.6 | Yes. It needs 200 MB. |
| One of `executor`, likewise (one run) | 3.5 | 1.5 | Yes, and for `clock`, which was not measured. |
| One of the simulator with the detector, likewise (one run) | 4.2 | 4.6 | It gains nothing. |
| A sweep of 8 seeds, from 400 to 1,600 | 12.2, 12.3, 13.5 | 11.5, 12.5, 11.7 | No: 6% for three times the memory. |

The guess that signatures are worth caching was wrong: a sweep's profile is flat, with 19% in allocation and no function above 5% by itself. In a variant's conformance (150 s) the collector takes 10%, and the model's audit 38%.
Running that audit for one variant only would save about 200 s in all, or 6 s of the run, and was not worth the argument that nothing is lost.

## Not done

- A client's first keepalive comes at a random time that no seed reaches.
- Tests that pick a node by its role still can be overtaken by the cell. `takeDown` forces the order, but only the test above uses it.
- `/dev/fuse` was closed to ordinary users on this machine. The tests that need root were found by mounting through `fusermount3` from a process without capabilities. Two of them pass only on a mount that serves every user, which
  was not looked into: `TestAFileThatIsRemovedAsItIsOpenedOutlivesACollection` (`ENOENT`) and `TestAnotherClientRemovesAFileDuringItsPause` (`ESTALE`).

## Fewer seeds under the detector

A run had grown to 38 minutes, and is bound by processor time: 57,600 s, of which the class `computes` took 35,900. The sweeps' 32 seeds under the race detector took about 6,000 of those. The simulator runs one thing at a time, so they now have 4.

## A shorter `make test`

On 4 cores there is one lane, so the cells run one after another. By `durations.txt` those alone took 97 minutes, counting 30 s for each of the 90 that it lacked, and the class `computes` 6,400 processor seconds.
A plain `make test` now leaves out what is expected to take over 10 s, but for the variants' conformance and `TestActiveIsReplaced`. That is 224 of 2,882 tests, among them the simulator's sweeps and the cells that the table lacks.

What is left is 12 minutes of cells, 1,550 s of timed tests four at a time, 830 processor seconds beside those, and perhaps 5 minutes of building. **The 25 minutes are that estimate, and were not measured.**
A limit of 15 s would have added 7 minutes of cells, which is too near the aim of 30. CI gives `ALL=1`, with which the runner gets the same command line as before.

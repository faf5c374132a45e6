# Suspected bugs

An independent reading of the manual, the journal and the code of 5b613b91 gave these. Nobody has yet tried to show them on the real programs.
Each is to end as fixed, as a [known issue](../README.md#known-issues) with its test, or with a file in [bugs/](bugs/) that says why it is no bug. Its row here then goes.

In the last column, **read** means that the mechanism was seen in the named file, and **unconfirmed** that only the source says so. *Inferred* marks a consequence that no source states.

## Security holes

| ID | What may happen | Source |
|---|---|---|
| J57 | A user who may write beneath a watched directory can push an unread event out of an auditor's feed, by making many more. The reader gets `CURSOR_EXPIRED`, and the record of who did what is gone. | bugs/S18, Cost; bugs/C9, What is left. **read** (`spec/SPEC.md`) |

## Crashes and hangs

| ID | What may happen | Source |
|---|---|---|
| J65 | The live tables at their limits take 0.9 to 2.2 GB in a variant, and all users' retry records 190 MB, while an executor may be given as little as 256 MiB. So load within the quotas may make executors run out of memory. That was not tried. | bugs/S3, Cost; the last sections of variant-lsm.md, -btree, -isam and -pagelog; memory-outside-the-heap.md. **unconfirmed** |
| J70 | In a small pool, one absent executor, or a liar that confirms nothing, keeps the log from being trimmed. The cell refuses all requests at 1 GiB of log, or after 2.3 to 8.6 hours if it is quiet, and cannot be exported. | bugs/L1, Cost; ALERTS.md, The monitors' log. **read** (`monitor/loadcontrol.go`, `monitor/certify/pace.go`) See `TestAFullLogSaysSoAndTakesNoIdleRounds`. |
| J75 | A liar's folder can make `recover` hold up to 2 GiB for each of its executors, and cost a warden a few times 512 MB and minutes of one core. A warden that runs out of memory takes its machine's nodes with it. | bugs/R17, Attacked; bugs/O1-stores-ahead-of-the-history, Attacked. **read** (`recovery/gather.go`, for `recover`) |
| J79 | While one honest copy is away, a liar can pause an upgrade or a rotation of keys, including the upgrade that would patch it. It can also keep a working executor from being moved or rebuilt. | PROMISES.md, last section; SECURITY.md, Judging; turns.md; against JUDGE10. **read** (`warden/turn.go`) |

## Other broken promises

| ID | What may happen | Source |
|---|---|---|
| J82 | The brief's 2 billion files have never been held by these variants. That run was dropped because a tenth of the size failed under faults. The 200 million were never read back, and 40,000 connections were tried only on a million files, for 12 s. | SCALE.md; the-stand-in.md; B12. **unconfirmed** |
| J90 | One hostile user has raised a bystander's p99 by up to 4.9 times, and by 20 times for one who arrived during the attack. The promise is at most twice. | PROMISES.md, last section; hostile-users.md. **unconfirmed** |
| J91 | "An upgrade gives clients no error, and ejects nobody." But a write without a session on a restarting gateway ends as `OUTCOME_UNKNOWN`, and restarting a warden ends its executors. After the switch, mounts and programs of 0.4.0 cannot read newly saved files of 8 MiB or more. | UPGRADING.md; versions.md, What is left; CHANGELOG.md, On mounts. **unconfirmed** |
| J95 | `tail -f` is not told that another machine has rewritten its file, if the mount cannot see it or its process has two such descriptors. The other cases are [fixed](bugs/J95-tail-beside-an-idle-reader.md). | **read** (`mount/rewind.go`) |
| J96 | `collect` never frees contents from before an import, and frees those from before a `recover` or `admit` only with `--accept-loss`. On MinIO it left a killed mount's unfinished uploads. TRASH4 says that it frees all that nothing needs. | STORE.md, Collection; contents-by-ranges.md, What is worse. **read** (`blob/collect.go`) |

## Unexplained failures, and tests that fail now and then

| ID | What may happen | Source |
|---|---|---|
| J101 | After simulated power cuts, 23 nodes found their data damaged. The lab's own unsynced rollbacks are the likely cause, but "this could hide a store that does not survive a power cut". The variants have been rewritten since. | long-outages.md, Left as it is. **unconfirmed** |
| J102 | The differential test runs out of 32 GB after about 140 seeds, since stopped machines of two variants stay reachable. If the variants hold them, an executor that is often seated leaks. | what-remains.md, The second specification and its variants. **unconfirmed** See `TestDifferential`. |
| J103 | Eight simulator seeds ended with an executor still `REBUILDING`, and were never traced. They passed later. Two others like them were traced to a bug that is now fixed. | An earlier sweep. **unconfirmed** See the simulator's sweeps. |
| J104 | At 200 million files, `ingest` fell from 120,000 to 30,000 a second after a holder got two challengers, which is marked "Not mended". On c82c5785 every load had refusals and medians of 0.4 to 0.7 s, and a `pagelog` executor exited. No cause is proved. | the-stand-in.md, What the seats waited for, and the fourth and fifth questions. **unconfirmed** |
| J105 | With 40,000 connections on three gateway machines, the cell answered half the load, with waits of seconds, in three runs. The virtual network was blamed, without proof. An earlier such collapse did not recover while the load lasted. | the-stand-in.md, 40,000 connections; many-connections.md, The runs. **unconfirmed** |
| J106 | In the outside check `archive` (seed 853100), `verify` and `get` found nothing wrong after a blob was damaged. The check is thought to have damaged an unused twin, but the store was not kept. | promise-checks.md, before the release. **unconfirmed** |
| J107 | Three outages of 6, 6 and 12 s without three votes were never explained: "we cannot say that they are cured". The judge and the variants have been replaced since. | bugs/K14, Still open. **unconfirmed** |
| J108 | In one whole run on an overloaded machine ten tests failed, and the lab called one ejection false. For two the cause is only likely, and one kept no log. Two earlier whole runs on a busy machine had 21 and 3 failures. | rare-failures.md, The other eight. **unconfirmed** See `TestRepeatedPoisonLeavesThreeWayVoting`, `TestPoolRefillsAfterEachFault`, `TestMappingGivesTheRightAnswers`, `TestAWholeMachineIsRolledBack`, `TestTheHeaviestNameIsRefusedFirst`. |
| J109 | Three cases see refusals or unknown outcomes at a load average of 300 to 440, which were never traced. | what-remains.md, Keeping the cell serving. **unconfirmed** See `TestActiveIsReplaced/withhold_replies`, `TestFaultsOfStoresAndTimersAreFoundInEveryVariant`. |
| J111 | A test of a client that does not read failed once, and its log is lost. A limit of the kernel was then lifted for it, though nobody knows that this was the cause. | rare-failures.md, Found by reading. **unconfirmed** See `TestABareClientThatDoesNotReadIsBoundedAndDelaysNobody`. |
| J112 | Two failures were mended on a cause that was only inferred: reads refused after 2 s as a new gateway came up, in one run of eight; and saves that crawled, with a failed `collect`, after a leader's pause (R18g). | committed-layouts.md, Checks; bugs/R18g. **unconfirmed** See `TestWatchReplacesTheMachineOfEachGatewayInTurn`. |
| J113 | Each of these was seen once and not traced: a cell took 85 s of the allowed 90 to become whole; writes waited for three seconds after an ejection (drawn workload 109131); 16,591 requests were unknown or took over 10 s where refusals were due; and a test got `NO_MAJORITY` at a load average of 137. | promise-checks.md, commits b0d8cb95 to 1a9b2105; what-faults-cost.md; leaving-a-gateway.md, Later runs; bugs/collect-walked-the-tree. **unconfirmed** See `TestCollectorNeverTakesMovedForGone`. |
| J114 | In `btree`, a lane read a value after giving up its lock, while another might replace it. It was found by reading, no test has shown it, and the journal does not say that it was mended. That code has been reworked since. | variant-btree.md, What went wrong. **unconfirmed** |
| J115 | When the reproductions of an earlier hunt were last run, those of O10, P5, P9 and S15 failed, and those of M18, M24, O2, O13, R3, R4 and R5 gave no verdict. Each was put down to its scene or to a deliberate refusal. | promise-checks.md, The reproductions of the hunt on 01824be. **unconfirmed** |
| J116 | The last whole check of the 148 promises had 72 held, 23 held in part, 2 broken, 24 not wholly run and 27 with no check. Never run: caches on several cells, beside a liar or across a recovery that loses rounds; `deploy` with several cells or partitions; real S3, systemd or arm64; and a soak at size. Two cures in the resync, and the waking of watchers at a leap, have no test of their own. | promise-checks.md; PROMISES.md, Promises with no test; resync.md; idle-watchers.md; packaging.md. **unconfirmed** |

## Left by the fixes after 0.5.0

Those who made or tested the fixes saw these by reading, unless a line says otherwise. Each bug's file in [bugs/](bugs/) also says what remains of it.

- **Mount.** Linux's zeroing of a page beyond a stale size may be another case of RE1. A link, rename and unlink in the root once stalled for over 5 s on a busy machine. On an emulated Linux 6.1, at a load of 500, `TestMappingsOnTwoMountsShareAPageUnderLocksOnRanges` once hung for nine minutes, and no stack was taken.
- **Copies.** A file whose stored contents are lost gets a new inode while a writer may have the old one open. A directory whose attribute is refused stays at mode 1700. Keys that cannot list a bucket may see a missing blob as denied. The `syncfs` that ends a `get` onto root's mount saves other programs' half-written files.
- **Store.** `Confirm` does not check the store's edition for write-only files. An external locator in a mark may make `store set` refuse. The `store set` of 0.5.0 drops the cell's list of marks. A bucket that throttles only reads would have `verify` blame files.
- **Trash.** A plain `undelete FILE` after one writing in several saves gives the save before the last. An empty file that was overwritten before the switch to rules 7 may be passed over in silence afterwards. A user who makes `/ledgerline-lost+found` may have `undelete /` pass over the lost records. `status` leaves out the trash of a cell that is slow, and with it the alarm about periods.
- **`verify`.** A root with no room for attributes raises no alarm. No alert fires when `ledgerline_verify_bad_files` is absent. The `verify` of 0.5.0 may evict the set of bad files.
- **Recovery.** A gateway that moves away and back may resume an old, low mark. A rolling upgrade under load with no standby left three spans of unchecked rounds. A rollback that also sets the clocks back may pass a client's receipt. One run of the outside check with power cuts, on an overloaded machine, had six violations of feeds; they fit K30e, but no control was run.
- **Membership.** A machine's folder that is read-only cannot give up its permit, so a new cell would wait.
- **Executors.** One that was cut off for over 10 s may call itself stranded if the first peers that it reaches were rebuilt meanwhile. Several on one machine may count on the same free room for a second store. A follower whose disk hangs may gather snapshots without bound.
- **Commands.** `SIGHUP` ends `export` as a kill does. A `store set` that fails at its last write may leave the store closed. The locks of a mount were not tried across an `admit` that loses writes.
- **Leases.** A session that is older than the rounds which an `admit` loses is not told of a lease that was granted in them, until it renews. A lease can be lost by a client that needs over 1 s beyond its term to reconnect, or by a gRPC program that floods the connection by which it renews.
- **Descriptors.** A process that reads a file while it has a write-only descriptor of it was once seen to let another mount's save be overwritten.
- **Mappings.** One may write over another mount's write that it has not been shown, if that changed no byte of its page.
- **Certificates and clocks.** An `admit` that loses rounds does not read the deployment's note of revocations. `cert revoke` was seen to fail, and not to try again, during a rolling upgrade. A cell that has followed fast clocks by under a minute stays ahead for up to 33 hours, with no alarm.
- **Vaults.** Two mounts that have each synced one deposit may have its part locked. A client whose clock is fast by the settling time may delay settling at each `put`. `tar x` into a vault failed once at a load of 490, and never in 160 repeats.
- **Monitors.** The first log after `recover`, and a refill's first batch, are not masked. With every disk taking 0.45 s to flush, a session of 3 s that was kept alive ended in one run of two.
- **Several cells.** If both paths of a numbered `Rename` or `Link` are bad, the Go client was seen to give the target's error, where one cell gives the source's.
- **Deployments.** After `recover` and a warden's restart, a cell of rules 6 with no standbys was four times seen to stay degraded, with a seat that owed an audit; so was one of 0.5.0. A cell that is added during an upgrade begins under rules 7, so its nodes of 0.5.0 stay down. A stale copy of the folder that reaches no warden can undo a setting.
- **Moves and dissents.** With three monitors, if one's machine dies in the round before another's move is committed, no `deploy` may change the cell until it is back. A log that is held for a dissent may make a small disk refuse writes. A layout may remove a replayer whose kept store `recover --restore` needs.

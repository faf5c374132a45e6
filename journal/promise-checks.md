# Checks of the promises

Somebody who wrote none of the product checks it against [the frozen list](../test/blackbox/PROMISES.md). Every run is counted, and none was repeated to get a pass.

## 10 January 2027, commit fdd81a9d

This check came before that day's fixes, and used another list, of 301 promises that an independent reader drew from the manual. **49 held, 22 were broken and 230 were not judged.** The record itself lost no confirmed write, and had no stale read.

| Checker | Checked |
|---|---|
| `test/blackbox`, with rules 8 | 1,851,478 answers, about 700,000 of them with the audit log on, through 27 power cuts and 4 recoveries. After one cut the test's own file system was corrupt, and nothing could be read back. |
| `caches` | 71,230 answers through four mounts |
| A second one, on three or five machines in network namespaces | 113,425 writes, 95,569 reads and 5,860 leases, through 15 wrong clocks, 5 `trust`s, 7 `admit`s and 14 liars beside a slow machine |

All ran on four cores, which were often starved, and far below the rated load. Liars and wrong clocks came from `bin/faults`, whose clocks do not reach wardens, clients or TLS.
"Held" means that no clause which the record can judge was broken, so some promises that held have known bugs which were not rerun.

| Broken by | Promises | Since then |
|---|---|---|
| New: a slow challenger barred its variant (SB2) | 3 | Open |
| New: [a leaving gateway let sessions run out](bugs/a-leaving-gateway-let-sessions-run-out.md), and REC4, rerun | 2 | The first is fixed, and REC4 is open |
| New: [`du` counted a relinked file twice](bugs/du-counted-a-relinked-file-twice.md) | 1 | Fixed |
| MON1, MON5, MON7, REC2 and REC5, rerun by their scripts | 8 | Fixed, but for MON1a |
| REC1, met by the record | 3 | Fixed under rules 9 |
| REC3, met by the record | 1 | Open |
| The limit P12 | 3 | Stands |
| One healthy holder was overtaken on starved cores, as F1 admits | 1 | Open |

The checker gained what rules 8 add. A second reading found its new rule for `retention` less strict than the old in two cases, and both were mended. It also accepts a late refusal under rules 7, where it should not; that path was not run. Both selftests were caught.

**S3, the audit log and receipts** were checked against [their own 37 promises](promises-of-s3-audit-and-receipts.md). In 32,056 recorded requests beside kills, pauses and cuts, no write was lost, no read was stale, and the log had no gap. That checker was not tried on planted faults.
Trials by hand found twelve bugs, SA1 to SA12, one of which lost a confirmed object. Testing of the operator's tools showed fourteen more, SC1 to SC14, about half of them known or suspected.

## 10 January 2027, release 0.7.0

**No confirmed write was lost, and no new bug was found.** The list gained sixteen promises, for power cuts, S3, the audit log, receipts and rules 8, and the run `rated` checks twelve of them.
`check-promises` checked 34,782,905 answers in 705 scenarios and faults, and called none of its 302 ejections false. Of the 164 promises, 91 held, 36 held in part, 4 were broken, 2 were not wholly run, and 31 have no check.
Its runs at 120,000 operations a second were on 7bcde8fb, with 32 cores that others used too. The rest were on cec2ddb4, five at a time on 20 busy cores. The two commits differ only in S3, commands and the console.

| Verdict | Promises |
|---|---|
| Broken by the limit P12, in `clock-stops` and `clock-in-doubt` | TIME5, TIME7, KEEP1 |
| Broken as it is worded: one file's contents outlasted an emptied archive by 40 s (`contents --seed 266696`) | TRASH4 |
| Not wholly run, for want of `lab-load`. All their other checks held. | B7, B10 |
| New, and held | POWER1, OBJECT1, OBJECT2, AUDIT1, KEEP7 |
| New, and held in part | OBJECT3, AUDIT2 to 4, PROOF1, KEEP6, ARCH8 |
| Held in part | API17, USER10, SAVE2, SAVE6, CELL2, CELL7, TIME11, TIME12, FEED3, FEED5, KEEP5, BACK12, BACK13, MOUNT9, MOUNT10, LEAD1, HEDGE1, FLOW1, ARCH1 to 5, CACHE1 to 3, TRASH1, LARGE1, LARGE2 |
| No check | OBJECT4, AUDIT5, KEEP8, API18, and the 27 of the check before |
| Held | All others. No known bug's test was run, and those bugs stand. |

TRASH4's likely cause of the day before is now shown by itself. A large file that a killed mount was reading kept its blob, one that it had closed did not, and `revoke` freed it. The manual says that such a file stays for an hour.
In the run, readers were at the leftover's file in the seconds before a mount was killed. The check was left as it is, since ending all sessions would hide a live mount's leak too.

`lab-load-failures` (seed 817832) had 120,009 operations and 53,304 expiries a second through twelve faults, and no refusal. Three votes were back within 2.05 s, and the worst window was 73 ms.
`machines-release` took a cell of 0.6.0 forward, back and through the switch. Both old selftests were caught.

### Power cuts

Earlier cuts either shut ext4 down, which keeps whatever was written out without a flush, or ran at 5,000 writes a second at most. The stores now write out much that they do not flush at once.
So `rated` gives each machine a disk that loses a random part of its unflushed blocks, and whose flushes hang for 5 to 200 ms before the cut. With disks that only pretended to flush, twenty of its checks failed.

| Seed | Workload, and the rate offered | Audit log, S3 and receipts | Power cuts | Checks | Result |
|---|---|---|---|---|---|
| 21 | `ingest`, 120,000 | yes, with 6.7 million events | 3 | 9,695,065 | Held |
| 22 | `deposit`, 120,000 | no | 3 | 9,783,529 | No violation. Our time limit ended it after the read-back, during `fsck`. |
| 11 | `ingest`, 90,000, on 20 busy cores | yes, with 4.6 million events | 4 | 6,284,477 | Held |
| 5 | `rearrange`, 2,000, four machines | yes | 9 | 653,101 | Held |
| 4 | `ingest`, 9,000, executors of 256 MiB | no | 7 | 878,757 | One `retention`, by a wrong check |
| 2 | `ingest`, 2,000 | yes | 5 | 301,543 | Held |

The last three, and a first trial, were on four busy cores and earlier commits of the day. No store was spoilt. At the rated load, three seats voted again 9 to 18 s after all machines had booted.

Seed 22 carried 120,000 a second up to its first cut. The rig made that cut 37 s late, for an unknown reason.
**Seed 21 did not carry the rated load throughout, so it judges no promise of time.** The rig's disks and bridge take processor time too, and the host was saturated. The cell answered everything in 42 of its 135 seconds, and 65,000 a second on average with the outages.
It also refused requests in spells with no fault. A healthy executor then lost its seat, and once `status` showed no three votes for 5.1 s. That looks like F1, and was not traced. So nothing here shows that a cell carries the rated load with its audit log on.

### Checks that were changed

| Check | What was wrong | Now |
|---|---|---|
| `retention` let a deposit be removed at its first end, even after an outage. | It was weaker than rules 8. | It also demands the period in lease time, to within the specification's second. |
| `retention` took a refused rename over a deposit to mean that this was still retained. | The source lies in the vault too. In seed 4 the rename took 1.2 s, and the source had settled, as its refused removal shows. | It tries again if the settling time has passed meanwhile. No second reader has seen these two. |
| The first trial of `receipt` wanted every file locked after a `put --receipt` that succeeded. | After an outage files settle late. `put` then warns, and the receipt claims no retention. | It repeats `put`, as the warning says, and holds the cell to what the receipt shows. |

`blackbox local --seed 4177 --power`, whose seed had shown 17 false violations of `retention`, had none in four minutes.
In a rehearsal on one core each, `attack-feed` (seed 449005) saw a gap of 1.3 s while its programs were being rebuilt, and `caches` (596124) gave no verdict. Both held on four cores, with other seeds.

### By hand, once each

A locked object resisted root's `mv`, `rm --override`, `ln` and `xattr`, a copy onto it, and an exempt prefix. `chmod --override` and `chown --override :GID` worked on it, and shortened nothing. Another user's key and a revoked one were refused.
A receipt failed with each of 150 flipped bits, and with a line left out or doubled. `audit verify` named an altered and a missing segment, and `history` showed the missing one as a gap. `store set` refused a copy that lacked an open upload's part.

### Not checked, and leads

- `lab-load` and `many-leases` were not run. Nor were S3 or the audit log with a bucket store, several cells or a liar, a full backlog, or a receipt after a rotation of keys.
- No power cut met a store of over about 3 million files, a full disk at the rated load, or a file system other than ext4. No block was torn within its 4 KiB.
- After `hold -r` on a bucket with an open upload, completing that stored the object and answered 503, "the cell did not answer". By the code it does so on each try until the hold is lifted.
- In seed 4 the restarts took 9, 12, 16, 21, 23 and 21 s, on starved cores. That fits the lead that each restart replays more than the last.

## 9 January 2027, commit cdc70955

`make check-promises` ran once on 32 nearly idle cores. It checked 43,471,877 answers in 677 scenarios and faults, and none of its 304 ejections was false.
Of the 148 promises, 88 held, 29 held in part, 4 were broken, and 27 have no check. `many-leases` again gave no verdict.

| Verdict | Promises |
|---|---|
| Broken by the limit P12, in `clock-stops` and `clock-in-doubt` | TIME5, TIME7, KEEP1 |
| Broken: one blob outlasted an emptied archive by 40 s (`test/blackbox/contents --seed 359071`). A killed mount's open files now stay for an hour, which is the likely cause. It was not traced. | TRASH4 |
| Held in part | API17, USER10, SAVE2, SAVE6, CELL2, CELL7, TIME11, TIME12, FEED3, FEED5, KEEP5, BACK12, BACK13, MOUNT9, MOUNT10, LEAD1, HEDGE1, FLOW1, ARCH1 to 5, CACHE1 to 3, TRASH1, LARGE1, LARGE2 |
| No check | B12, TIME9, KEEP3, USER6, USER8, USER9, JUDGE8 to 11, BACK10, BACK11, SAVE5, CELL3, CELL5, CELL8, MOUNT8, OPS3, FEED4, FLOW2, ARCH6, DISK1, DISK2, TRASH2, TRASH3, LARGE3, HEDGE2 |
| Held | All others |

Its two runs at 120,000 operations a second had no violation or refusal. Three votes were back within 0.23 s, and within 2.02 s where nodes of every kind failed.
On a9c50f9f, another tester's own load and checkers found TJ1 to TJ3, and no stale answer from a cache across two cells, liars, `admit`, `recover` and an upgrade.

### The soak

Only 49 of the 265 tests in `./test` ran in their long forms, each on eight cores of a busy machine, and most on a9c50f9f. Four failed.

| Test | What it saw | Since |
|---|---|---|
| `TestActiveIsReplaced/lie` | The lab took a liar's deferred rebuild for a second, false ejection. | The lab is mended, and a second reader agreed. It passed. |
| `TestSecondFaultDuringARebuild` | The same. | On a8e14ffe it then waited in vain for an ejection, while three seats voted. That was not traced. |
| `TestStatusIsNotHealthyWhileNothingIsAnswered` | With every log hung, `status` said `DEGRADED` for 15 s, and not `NOT ANSWERING`. | Not explained. In five trials it said the latter within 7 s. |
| `TestAHundredHostileUsersEjectNobody` | Executors held up to 5,415 MiB where 2,048 are allowed, and leases ended over 5 s late. | Not fixed. It is akin to J65 and J42. |

## 9 January 2027, commit a8b21141

Five recorded runs on four cores had about 1.1 million answers, and no violation. They were a storm on five machines (seed 71), 14 rebuilds of 160 MB with three kills or power cuts each, an absence of 73 s with power cuts,
98 scenarios of the outside check (seed 7103), and its mounts (seed 7104). The checkers were those of earlier checks. The scripts of 19 known bugs were run too, and all showed their bugs.
The same tester found TG1 to TG5. Two others made 12 finds in the clients (TH) and 9 in the operator's tools (TI), which this table leaves out. No run exercised a promise that it does not name.

| Promises | Verdict | Grounds |
|---|---|---|
| BRIEF-1 to 4, 6, 7, 11 to 13 | held | No confirmed write lost, and no stale or wrong answer. BRIEF-12: nobody answered before catching up. |
| BRIEF-5 | broken | TA2. Otherwise held, at a light load. |
| BRIEF-9 | held | Only the pause of 300 ms. |
| BRIEF-10 | broken | TG3, TA3. Held on fast links, and for the tie. |
| API-1 to 3, 5 to 7, 12 to 14 | held | One cell. API-5: permissions and conditions. API-13: files by number. |
| API-4, 9, 10 | broken | G16 |
| LEASE-1 to 3, 8 | held | LEASE-8: conflicts of locks. |
| LEASE-4 | broken | E8, E9 |
| LEASE-5 | broken | G2, G17 |
| LEASE-7 | held | No lease was granted while its holder vouched for it. |
| LEASE-9 | broken | G1 |
| FEED-1, 5, 8 | held | FEED-8: streams through elections. |
| LOCK-3, 4 | broken | TA1. With sound clocks, retained files resisted every change. |
| LOCK-10 | held | Only that the lock is immediate. |
| MOUNT-1 to 3, 6, 8, 11, 12 | held | As far as `blackbox/mounts` goes. |
| STORE-1, 7 | held | An altered blob was not read, and `collect` ran beside mounts. |
| QUOTA-5 | broken | E1. Nothing was lost when the volume filled. |
| CELL-1 | broken | Z2. Seated liars were ejected. |
| CELL-2 | broken | TA2. Held otherwise. |
| CELL-3, 9 to 11 | held | CELL-9: crashes and power cuts. CELL-10: an absence of 73 s only. CELL-11: no tie. |
| CELL-4 | broken | TG1, TG2, TG3, Z1, Z2 |
| CELL-6 | broken | E3, E4, E5, TG5. Held for plain kills. |
| CELL-8 | broken | TG1, TG2, TG3, E6 |
| CELL-14 | broken | E7. Held for ordered rotations and rebuilds. |
| CELL-15 | broken | B3 |
| CELL-16 | held | Only service with one away. |
| CELL-17 | broken | TG1, TG5. Held for empty and rolled-back disks, two of five away, and three of four after a power cut. |
| CELL-19 | broken | TA1. Held for one wrong clock of three. |
| DEPLOY-2 | broken | TG2, Q8 |
| DEPLOY-8 | held | Only the alarm. |
| BACKUP-1, 9 | held | BACKUP-9: only that no sound tree was faulted. |
| SEC-4, 9 | held | SEC-9: true evidence only. |
| SEC-6 | broken | E2. Held with no gateway cut off. |
| OPS-2 | held | `status` never called a silent cell healthy. |
| OPS-3 | broken | TG4, Q8 |
| OPS-6 | held | `eject`, `rebuild` and `rotate`. |

## 9 January 2027, commit 5b613b91

Five recorded runs had **818,739 successful answers** (436,932 reads, 216,289 writes of a model, 5,686 grants of leases, 17,647 requests sent through two gateways at once), 105,273 `CONFLICT` or `NOT_FOUND`, 52,499 `NO_MAJORITY` and 9,352 unknown outcomes.
Last listings matched all 85,490 names that had been confirmed or refused, and every file of the model. There were **128 random faults and 22 pairs of lost machines, and no violation**.
Answers were checked as they came, by the checker and the model in `test/known/scripts/lib/E_rig`, as commit a9c50f9f has it. Neither was tried on a faulty build. 9,879 of the answers, on sessions, orphans and watches, had only the cell's vote as their judge, as had that load's 1,383 errors.
The four cores were often saturated, so no promise about speed is judged. "Held" means only that these runs found nothing. No known bug's script was run, and those bugs stand.

| Run | Machines | Successful answers | Faults |
|---|---|---|---|
| Storm, seed 77 | 5 | 128,563 | 75: 14 isolations, 11 pauses, 11 reboots, 10 power cuts of one and 7 of all, 9 kills, 8 lost disks, 5 rollbacks |
| Storm, seed 2; 48,000 files with xattrs, executors of 64 MiB | 4 | 450,995 | 35: 9 wrong clocks, 7 power cuts of one and 2 of all, 5 lost disks, 4 `eject`, 2 `rotate`, 6 rebuilds with three power cuts each |
| Storm, seed 9; 12,000 files, and live tables that churn | 3 | 152,308 | 18: 3 wrong clocks, 1 power cut of all, 2 lost disks, 7 `eject`, 5 rebuilds with three power cuts each |
| Every pair: one away, one disk lost | 4 | 46,065 | 12 pairs; the longest gap in writes was 5 s |
| Every pair: two away | 5 | 40,808 | 10 pairs; the longest gap was 2.6 s |

The power cuts of seeds 2 and 9 also lose a random part of the blocks that the disk had not flushed. `status` showed a resync under way just before 28 of them (lsm 14, btree 6, isam 5, pagelog 3). Wrong clocks were steps of one machine's time of day, by 3 s to 54 years, warden included.

Confirmed writes, fresh reads, retries, exclusive leases and the loss of any two machines of five held. Three promises were broken: compliance retention beside a clock that steps back (TA1),
three votes within 5 s (TA2), and catching up without an operator (TA3). Liars, speed, and everything outside the core were not checked in these runs.

Two other testers took the clients and mounts, and the operator's tools, and made seven finds each (TB and TC). These leads of the three are untried:

- TA3 with no absence, or at 1 Gbit/s under full load. TA1 with two clocks of three. A monitor that lags far behind a slow link.
- An instance's number is its warden's time of day, so after a fast clock and a lost disk the exit of a seat may be missed.
- Mounts of a user who is not root, across `admit`, across a `recover` that loses rounds, and while a cell is added.
- A lock that fails for want of the store may still move readers to the newer version. A save that took effect may give `ENOSPC` if the store has no room for its trace.
- `Client.User` keeps the first certificate's groups after a renewal. `trash period` fails while any cell follows rules 5.
- `recover install` does not notice stale gathered files, and `--without` of a mount point should fail halfway.
- The unit's `ProtectSystem=strict` would make an executor's own disk read-only if a symlink leads to it.

## 8 January 2027, before the release

This check added eleven promises to the list, and two runs: `contents`, and the rated load while nodes of every kind fail. **It found two wrong answers, and both are mended.**

| Wrong answer | How it was found | Cause and mend |
|---|---|---|
| `verify` called an intact large file `unreadable` or `damaged`, which raises an alarm. | On paper. `TestACellThatIsAwayIsNotTakenForBadFiles` showed it. | Since roots have a salt, checking a blob asks the cell. An outage there passed for the store's failure. It now ends the run, as any other outage does. |
| After `fstat` had given 7.7 MB, reads gave the bytes of a later version of 16 MB. A program that reads just that size would get a short copy and no error. | `contents --seed 4`, in its first whole run. `TestAReaderThatKnowsTheSizeGetsNoBytesOfAVersionWithAnother` shows it. | The reader's mount was cut off between the two calls, and the version was collected. A descriptor that had read nothing then moved on, by design, which is right only for a program that reads to the end. It now gets `ESTALE` if it may know the size. |

| Change | On paper |
|---|---|
| A new leader probes the clocks at once | No lease ends early. Such a probe moves neither the stamp nor proven time, and its ceiling is the proven time, so it can only lower a tally. Waits that are counted in probes are two ticks shorter. The first rounds are now usually dated by two clocks and not three, so a slow one can make them late for a tick, within the tolerance. |
| It proposes an empty round at once | That still waits for the check of the log, for a leap and for the clocks. |
| A lagging seat gets all rounds after a stall of 150 ms | It gets only committed rounds, within the same window. Only time is at stake. |
| The salt of roots | We found no way to a valid root before the switch, or to lose the salt by a change of store or an import. But see `verify`, above. The first read of a large file now asks the cell too. |
| Appends to a returning follower are paced | To Raft that is delay. Each is filtered again as it leaves, the queue is bounded by Raft's own window, and a follower that is needed waits 50 ms at most. |
| Gateways gather calls, and a swamped client refuses new ones | The refusal comes before anything is sent, so it is true. The count falls with each reply, and every request gets one. |

**One check was wrong, and was replaced.** `archive` damaged the first blob that had a file's bytes, and then blamed `verify` and `get` for finding nothing.
A killed `put` leaves twins: one that we killed and resumed left 48 blobs for 40 files. That run's store was not kept, so the twin is inferred. The check now goes by the file's locator, and demands the same.

The first runs, before the last two of those changes, shared the machine with a whole test suite, at a load average of 100 to 390.

| Run | Seed | Answers | Result |
|---|---|---|---|
| `contents`, before the mends | 3, 4 | 2,482 and 1,731 | Seed 4 met the wrong size. Two trials before them failed on a slip in the script. |
| `contents --selftest` | 1 | 599 | Caught. |
| `contents` | 4, 735762 | 2,815 and 4,247 | Held. |
| `mounts-two-cells`, `clients`, `backups` | 58832, 157523, 266253 | 9,717 | Held. |
| `archive` | 853100 | 12,927 | The wrong check. With the new one and that seed, it held. |
| `long`, `door` | 522233, 96719 | 795,970 | Held. |
| `machines-moves`, `-keys`, `-upgrade` | 915957, 450868, 119110 | 315,368 | Held. |
| `random-three-variants` | 980263 | 844,391 | Held, until we stopped it to free the machine. |
| `beyond` | 217128 | 124,000 | 6 of `feed`: the open bug K30e. |
| `aimed`, `clock-in-doubt` | 435587, 789682 | 549,475 | `wall-pace`, `expiry` and `retention`, only beside the crawling clock: the limit P12. |
| Both selftests | 292298, 12539 | 61,679 | Caught. |

The runs on c2954f28 had the machine's 32 cores, with up to six cells side by side. They checked 25,734,856 answers in 400 scenarios and faults, with 205 ejections, none false.
Of the 148 promises, **72 held, 23 held in part, 2 were broken, 24 were not wholly run and 27 have no check**. The two are FEED1 and FEED3, by the open bug K30e.

| Run | Seed | Answers | Result |
|---|---|---|---|
| `lab-load-failures`, with `remote` | 775563 | 18,309,847 | Held: 120,071 operations and 53,388 expiries a second through twelve faults, on 2 million files. Nothing was refused. The longest gap was 81 ms, and three seats voted again within 2.0 s. |
| `random-power`, `races` | 584545, 743520 | 1,343,311 | Held. |
| `mounts-one-cell`, `contents`, `caches` | 17505, 81462, 727459 | 254,476 | Held. |
| `lab-faults-machines-power`, with `remote` | 321844 | 587,451 | Held. The runs up to here are those of `--essential --cells 6`, which took 7 min 24 s. |
| `random-three-variants`, `long`, `grey`, `lab-faults-power` | 952035, 860626, 734916, 234134 | 4,323,095 | Held. |
| `mounts-two-cells`, `archive`, `machines-rivals` | 254219, 679873, 978007 | 326,053 | Held. |
| `large-checkpoints`, and with a kill | 356767, 520050 | 237,988 | Held. |
| The six attacks | 322195, 802752, 236996, 622152, 778953, 925215 | 25,272 | Held. |
| `beyond` | 816737 | 240,465 | 6 of `feed`, after three recoveries: K30e. |
| `many-leases` | 358228 | 86,898 | **No verdict.** With 1.8 million leases the cell took 10,376 MiB, which passed the checker's cap of 10 GiB, after the first of three kills. It ended under that cap in earlier checks, and we did not find out what has grown. |

**Not run on that commit:** `aimed`, `clock-in-doubt`, `door`, `clients`, `backups`, the other changes of machines and the selftests. So P12's promises count as held there only because no clock was made to crawl.
**Not run at all:** `lab-load`, `random`, `lab-faults`, `lab-faults-machines`, `machines-release`, and contents in a bucket.

## 8 January 2027, commits 96ebafb8 to 87c6b4bb

This check took five changes of protocol that nobody had reviewed, first on paper and then on real processes. Two cells at a time shared eight cores of a busy machine.
No run of the product lost a confirmed write or gave a stale read. It found two faults of progress, and the cause of a false `ESTALE`. All three are mended.

| Change | On paper |
|---|---|
| Waiting reads are placed before a round that is being committed | Sound. A write is acknowledged only after a delivery, and this leader has made none of that round. A later leader's is ruled out by the check of the lead, which still follows the placement. A cache fills only after its grant was acknowledged, and nothing is placed at a leap. |
| Cache leases | No break in renewals, fills that race a holder's write, successors, vaults or hidden contents. That a lease outlives no `recover` or `admit` still rests on their taking longer than it lasts. |
| Reads and writes pass each other at the gate | We found nothing that relies on the order of two calls that are both under way: the barrier between cells waits for answers. But [one kind could starve the other](the-stand-in.md#reads-and-writes-took-turns). |
| The guard on `rebuild` | No break. The leader does not hold a move of `deploy` to it, so an order and a move can pass each other. In eight storms of orders beside moves, `status` showed two variants or more afterwards. |
| `deploy --apply` and `--watch` | No break of safety. The paper pass missed [the stale plan](committed-layouts.md#checks), which the first run met. |

| Run | Seed | Answers | Result |
|---|---|---|---|
| `caches`, as it was | 7 | 31,479 | Undecided again. |
| `caches` | 7 | 108,630, and 502 of them while cut off | One false `ESTALE`. |
| | 8 | 110,422; 449 | Eight of them. |
| after the mount's fix, c4c879a1 | 8 | 157,083; 782 | Held. |
| | 9 | 107,495; 571 | Held. |
| with a client that uses its leases 300 ms too long | 8 | 146,429 | Caught, by all four checks of answers. |
| `caches --selftest` | 1 | 51,393 | Caught. |
| `machines --change rivals` | 1 | 201,662 | `--apply` stuck in the third change. |
| after its fix | 1, 2 | 288,655 and 299,266 | Held, in twelve changes each. The longest time without a confirmed write was 0.46 s. |
| altered to four machines | 3 | 11,938 | Our mistake: they get four monitors, so the drain was rightly refused. |
| altered to three monitors on five machines | 3 | 215,809 | **The cell stopped** in the eleventh change, until we ran `admit` 77 s later. Nothing was lost. |

**That stop** was later narrowed to one commit ([J62](bugs/J62-a-reboot-during-a-move.md)). One monitor's machine was switched off 0.2 s after another monitor's move was committed, and before the successor had started. With all machines back, the one that had rebooted waited for the
successor, which counted only once the others had recorded it. That is the documented limit of three monitors, one away and another rebooting, except that the absent one can never return.
A cure would have the successor catch up before the old monitor is barred.

**Why `caches` was undecided.** A mount's one reader stopped at its first miss, as was guessed. And three of the four mounts were users', which ask the cell for its moves at each call in a directory that has subdirectories,
so they can answer no full path from memory. Now each register has a reader on each mount, one user's readers stand in the lowest directory, and a cut counts only once the mount has answered through it.

**An early `admit` can be taken by one monitor alone.** The run sent it in a loop, and one was accepted just as the first monitor had waited its second. It reported success, and the cell stayed down until the third monitor returned.
The run was first made to repeat it. Now the client does that itself, and succeeds only once there is a leader. A gateway cannot tell how many must take it, since a monitor that never restarted needs no word.

**Not run:** caches on several cells, beside a liar, or across a `recover` or `admit` that really loses rounds; and `deploy` with several cells or with partitions.

## 8 January 2027, commit ee0c0f44

This is a small, partial check. The list gained ten promises, of which four have no outside check. Up to two cells shared six cores of a busy machine.
It checked 387,991 answers in 56 scenarios and faults, and found one violation. No run lost a confirmed write or gave a stale read. None of 16 ejections in `races` was false.

| Run | Seed | Answers | Violated |
|---|---|---|---|
| races | 54989 | 355,256 |  |
| mounts-two-cells | 425647 | 7,663 |  |
| clients | 301075 | 319 |  |
| caches | 1 | 24,753 | `cache-name`, once |

**The violation.** As the cell came back from `recover`, a listing through a mount that is not shared gave `ESTALE`, for a directory that never moved.
The likely cause is that the leap makes the mount take every directory for moved (`suspectAll`). That was later [reproduced and mended](asking-before-dotdot.md#a-false-estale-after-a-recovery).

**`caches` says little about the cache so far.** It ended undecided, because no mount answered while it was cut off, and so no answer is known to have come from memory.
Each mount has one reader, which probably stops at the first directory that has no lease. A reader for each directory should mend that. Its `--selftest` has not been run.

Unit tests confirmed three findings of a review. An administrator's cache answered for a directory that had been pushed too deep, which is mended. F5 and C14b (against CELL6) are open.
F5's test shows lease time standing still for all of 120 s. The refused writes follow from that by reading. M25d moved from the limits to the wrong answers.

**Not run:** every other run; caches across `admit` or on several cells; and anything on a later commit, so no real cell has run the mended cache.

## 8 January 2027, commits b0d8cb95, 9fe108db and 1a9b2105

This is a partial check, aimed at what was replaced since the last: reads outside the log, quick elections, hedging, flow control, sleeping watchers and nodes, and logs that are filled ahead.
The list gained 13 promises. Of the 127, **66 held, 15 held in part, 7 are broken, 19 were not run and 20 have no check**, by the recorded check alone.
It checked 2,282,608 answers in 196 scenarios and faults, and found 165 violations. None of 165 ejections was false.
No run lost a confirmed write, ran one twice, gave a stale read of a file or an untrue error, ended a lease early or hung. No bug was new.

The runs shared four to six cores of 32, up to five cells at a time, **at a load average of 70 to 250**.

### Violations

| Check | Times | Breaks | Bug | What was seen |
|---|---|---|---|---|
| `feed`, `links-late`, `links-feed` | 161, 1, 1 | FEED1, FEED2, FEED3, B5, API11 | K30e | After three recoveries, older cursors got `CURSOR_EXPIRED`, as in the last check. |
| `cells-new-mount` | 1 | CELL4 | C14a | No mount could start while the first cell was stopped. |
| `failover` | 1 | BACK4 | probably a lack of processor time | In `long-machine-then-leader` no write was answered for 7.5 s, and the limit is 5 s. The restarted monitor took 4.1 s from its start to its admission, beside a compiler and three other cells. In the run on 1a9b2105 the gap was 1.1 s. |

Two more things broke no limit, and were not explained beyond the load. After `long-restart-without-third` the cell took 85 s to count as whole, of the 90 allowed, while a `Stat` took 0.7 s at the 99th percentile.
And in `race-flood-of-a-slow-cell` the Go client gave up six leases of 1 to 3 s that it could not renew in time. It said so before any rival was granted one.

### The runs

| Run | Commit | Seed | Answers | Violated |
|---|---|---|---|---|
| 23 of the random scenarios, with power cuts | b0d8cb95 | 170685 | 212,250 |  |
| random-three-variants, with `goclient` | b0d8cb95 | 575245 | 643,666 |  |
| `grey-leader-*` | b0d8cb95 | 748559 | 330,601 |  |
| the first 14 `race-*`, with `goclient` | b0d8cb95 | 859760 | 247,917 |  |
| `race-frozen-side*`, 12 times | b0d8cb95 | 341489 | 39,731 |  |
| `race-leader-with-a-slow-clock`, 5 times | b0d8cb95 | 947170 | 23,727 |  |
| `race-flood-of-a-slow-cell`, with `goclient` | b0d8cb95 | 455333 | 31,171 |  |
| long, with `goclient` | b0d8cb95 | 556931 | 215,731 | `failover` |
| beyond | b0d8cb95 | 604346 | 101,799 | `feed`, `links-feed`, `links-late` |
| archive | b0d8cb95 | 13577 | 8,994 |  |
| `goclient --idle` for 130 s, with 46 pauses | b0d8cb95 | | not in the total |  |
| selftest-roll-all-back, with `goclient` | b0d8cb95 | 68266 | 59,227, not in the total | caught by both checkers, as it must be |
| backups | 9fe108db | 474473 | 262 |  |
| clients | 9fe108db | 229695 | 319 | `cells-new-mount` |
| door | 9fe108db | 808621 | 23,344 |  |
| machines-moves | 9fe108db | 47667 | 54,509 |  |
| mounts-two-cells | 9fe108db | 612065 | 7,003 |  |
| races | 1a9b2105 | 49339 | 179,094 |  |
| 18 of the random scenarios and `long-machine-then-leader`, with power cuts and `goclient` | 1a9b2105 | 206177 | 157,529 |  |
| archive | 1a9b2105 | 504843 | 4,961 |  |

Beside those answers, `goclient` judged about 53,000 writes under faults, of which 240 ended unknown and about 490 were refused. It found nothing.

**Not run:** the lab's runs, so nothing at full load; `aimed`, `clock-in-doubt`, `grey-s*`, `large-checkpoints*`, `many-leases`, `mounts-one-cell`, the other changes of machines, the attacks and `selftest-all-lie`.
TIME5, TIME7, KEEP1 and JUDGE1 count as held only because the scenarios that broke them last time are among those.

### What the new scenarios can show

A bug was planted in a copy of b0d8cb95: the gateway released a read without its leader's confirmation (the mutant `voter-releases-unconfirmed-read`).
The first guess was that a deposed leader with a gateway and all three holders would then give stale reads. It gave none, in 8 plays of `race-frozen-side*` and 5 of `race-leader-with-a-slow-clock`.
In the latter the old side went on answering for about a second, and the other side needed three to seat standbys and confirm a write. So a pass of those scenarios says little about the confirmation.
`race-leader-alone` was written for that. It demands that a leader whose followers are paused answers no read, and it caught the planted bug in 3 plays of 3.

Some attacks that were thought out on paper were not played, since the faults build cannot make them: a liar that answers a deposed leader without the digest, one that forges watchers' notices, and a machine whose clocks freeze.
Nor were these: a liar's standby that trails at the rated load, a backup's pause beside a user's renewals, a name's spare connections filling its quota, and more elections between two collections than the monitors keep eras.

## 8 January 2027, commits f0c900d and 942a542

This is a partial check, and the first of rules 6, for which the list gained 14 promises. Of the 114, **69 held, 8 held in part, 10 are broken, 7 were not run and 20 have no check**.
Those are the recorded check's verdicts alone. Unlike in the entries below, the README's open bugs are not counted in.
It checked 4,128,825 answers in 282 scenarios and faults, and found 21,402 violations. Of 174 ejections, 2 were false. Both selftests were caught.
No run lost a confirmed write, ended a lease early, or left a cell that did not become whole. One bug was new: K30e.

Each run was made by `test/blackbox/check-promises --only NAME`, on four or five shared cores of 32, **at a load average of 70 to 150**.

### Violations

| Check | Times | Breaks | Bug | What was seen |
|---|---|---|---|---|
| `feed`, `links-late`, `links-feed` | 89, 7, 3 | FEED1, FEED2, FEED3, B5, API11 | K30e, new | After a second `recover`, cursors from before the first got `CURSOR_EXPIRED`, though nothing was lost. A feed remembers only one former gap, so a fix needs new rules. The error is explicit, so only FEED1 and FEED3 are broken in their own words. |
| `wall-pace`, `expiry`, `retention` | 21,156, 43, 4 | TIME7, TIME5, KEEP1 | P12 | With one monitor away, a crawling clock slowed wall time and expiry. Deposits in a vault settled late too. Creates were refused from about a minute on, as TIME11 demands. |
| `false-ejection` | 2 | JUDGE1 | K12, K13 | Two healthy seats were overtaken in `starved-start`. |
| `cells-new-mount` | 1 | CELL4 | C14a | No mount could start while the first cell was stopped. |
| `retention` | 97 | KEEP1 | the checker's | See "The changed checks". |

The last check had no false ejection, so `starved-start` was then played four times on each of 95de1ea and 942a542, with the seed 3799. They had 11 and 13, so it is no regression. These two runs are not in the totals.

### The runs

| Run | Commit | Seed | Answers | Violated |
|---|---|---|---|---|
| aimed | f0c900d | 535599 | 355,175 | `expiry`, `false-ejection`, `retention`, `wall-pace` |
| backups | f0c900d | 435782 | 262 |  |
| beyond | f0c900d | 337196 | 82,198 | `feed`, `links-feed`, `links-late` |
| clients | f0c900d | 401717 | 319 | `cells-new-mount` |
| clock-in-doubt | f0c900d | 399780 | 112,112 | `expiry`, `retention`, `wall-pace` |
| door | f0c900d | 283104 | 58,441 |  |
| long | f0c900d | 1839 | 262,493 |  |
| machines-moves | f0c900d | 866350 | 56,026 |  |
| machines-release, from 95de1ea | f0c900d | 323987 | 107,888 |  |
| mounts-two-cells | f0c900d | 430333 | 10,875 |  |
| random-power, cut short to mend the checker | f0c900d | 225001 | 163,042 | `retention` |
| random-power | f0c900d | 49572 | 796,374 | `retention` |
| selftest-all-lie | f0c900d | 583386 | 9,713 | caught, as it must be |
| selftest-roll-all-back | f0c900d | 335481 | 31,853 | caught, as it must be |
| grey | 942a542 | 400503 | 750,224 |  |
| lab-faults-machines-power | 942a542 | 428233 | 365,079 |  |
| lab-faults-machines-power-remote | 942a542 | 428233 | 108,307 |  |
| random-three-variants | 942a542 | 849631 | 900,010 |  |

**Not run:** `lab-load`, the three other `lab-faults*`, `random` without power cuts, `mounts-one-cell`, `machines-upgrade`, `machines-keys`, `large-checkpoints*`, `many-leases` and the attacks.
That leaves B7, B10, B11, B13, USER4, USER5 and USER10 without a verdict. Of the new promises, FEED4, JUDGE11 and MOUNT10 have no check.

### The changed checks

The changes to the checker since 95de1ea were read. Three gave something away, and were mended.

- A deposit in a vault was assaulted only by `Unlink`. It again meets every assault.
- A refused lock of an abandoned session was passed over. It is now a violation.
- KEEP3 had been given a new meaning, and three verdicts of 01824be had been rewritten. They are as they were frozen again, and the promise about vaults is KEEP4.

KEEP4 promises less than KEEP3 did, on purpose: a file is safe once it has settled, and not once it is closed. `clients` waits twice the settling time.

The checker itself was wrong 97 times. The restored assaults at first demanded `RETAINED` of a `Link`, which the specification answers with `NOT_PERMITTED` in a vault.
They also demanded it of a rename over a deposit whose retention had ended, which is a removal and so allowed. Each of the 18 such renames in `random-power` was answered after that end.
The last was a `Retain` that a fault held up until its date had passed, which rules 6 refuse. That is now excused only if the next write's stamp is past the date.
The runs on 942a542 had the mended checker.

## 5 January 2027, commit a5682d6

Of the 100 promises, **42 are broken, 44 held, 2 held in part and 12 have no check**. The recorded check itself broke 8, and open bugs break 34 more.
No run lost a confirmed write of metadata or contents, or left a cell that did not become whole. Three bugs were new: K30c, C14a and R18g.

```sh
make check-promises FLAGS="--out DIR --previous LAST/bin --only '^(?!lab-load)'"
test/blackbox/check-promises --out DIR --only '^lab-load'
```

The last release was the tag `base`. No oracle was changed for rules 5: the checker only decodes one more flag, and has the new runs `clients`, `door` and `machines-release`.
It checked 15,385,161 answers in 534 scenarios and faults, and found 4,687 violations. There were 246 ejections, none false. Both selftests were caught, and no run was in doubt.

The machine has 32 cores. **Every verdict on time was reached at a load average of about 95 to 130**, which fell to 30 during the last attacks.
Only `lab-load` had the machine alone: 119,987 operations and 53,154 expiries a second, with three-way voting back in 0.28 s.

### Violations

| Check | Times | Bug | What was seen |
|---|---|---|---|
| `feed`, `links-late`, `links-feed` | 174, 19, 6 | K30c, new | Each `recover` stopped every feed, though it lost nothing. Readers got `CURSOR_EXPIRED`, some only after a page that seemed complete. With the same seed `base` had none of these, so the fix of K30a caused it. |
| `wall-pace`, `expiry` | 4,461, 11 | P12 | With one monitor away, a clock at a hundredth of its speed slowed wall time and expiry. |
| `session-late` | 15 | N7 | In the cell that `base` made, a nameless file outlived its session. All 15 were before the switch to rules 5. |
| `cells-new-mount` | 1 | C14a, new | No mount could start while the first cell was stopped. `base` does the same. |

### After it

**Later commits have had only these runs.** The load average rose from 15 to 230, and fell to 70 again.

On aeb23a5, which fixes K30c, `beyond` was run again with the seed 327263: 120,629 answers, and no violation.

On 0ee539c, which changed the mount:

| Run | Seed | Answers | Violated |
|---|---|---|---|
| clients | 471798 | 291 | `cells-new-mount` |
| machines-release | 371216 | 91,824 | `session-late` |
| mounts-one-cell | 291268 | 28,561 |  |
| mounts-two-cells | 865283 | 11,155 | `cells-down`, `mount-collect` |

The two violations of `mounts-two-cells` are R18g. From about a leader's pause to the end, files were published in the second cell at a crawl, a write and a read there took over 20 s,
and `collect` gave up on that cell's lineage after 30 s. Nothing was lost or wrong. A gateway tells no lineage while its history and its view name different reigns, and a save waits 10 s for one.
A test of the voter shows that a deposed leader's late history brings that about. **That this happened in the run is inferred**: the nodes' logs were not kept, and 47 plain pauses of a leader did not repeat it.

### Verdicts

A promise is broken if the recorded check broke it, or if an open bug of the README's known issues at aeb23a5 does, or R18g. Those bugs are placed by their descriptions.
Some (K29, O2c, K30b, K30d) need more faults than the list covers. They alone decide API4, TIME2, SAVE4 and SAVE5.

| Promise | Verdict | The recorded check | Open bugs |
|---|---|---|---|
| B1 | **broken** | held | O2b, O2c |
| B2 | held | held |  |
| B3 | held | held |  |
| B4 | held | held |  |
| B5 | **broken** | broken: `links-late` | P9b, O2b, K29 |
| B6 | held | held |  |
| B7 | **broken** | held | F1 |
| B8 | **broken** | held | L3a, S1a |
| B9 | held | held |  |
| B10 | held | held |  |
| B11 | **broken** | held | K40 |
| B12 | no check | no check |  |
| B13 | held | held |  |
| B14 | held | held |  |
| B15 | held | held |  |
| B16 | held | held |  |
| B17 | **broken** | held | O2b, O2c, K29 |
| B18 | **broken** | held | L3a, O2b, O2c, K29, K31a, M17a |
| API1 | held | held |  |
| API2 | held | held |  |
| API3 | held | held |  |
| API4 | **broken** | held | K30b |
| API5 | held | held |  |
| API6 | held | held |  |
| API7 | held | held |  |
| API8 | **broken** | broken: `session-late` | N7, under rules 4 alone |
| API9 | held | held |  |
| API10 | held | held |  |
| API11 | **broken** | broken: `links-feed` | P9b, if the links lie deep |
| API12 | **broken** | held | P9b |
| API13 | held | held |  |
| API14 | **broken** | held | F2a, F2b |
| API15 | held | held |  |
| API16 | no check | no check |  |
| API17 | no check | no check |  |
| TIME1 | held | held |  |
| TIME2 | **broken** | held | K30b |
| TIME3 | held | held |  |
| TIME4 | held | held |  |
| TIME5 | **broken** | broken: `expiry` | P12 |
| TIME6 | held | held |  |
| TIME7 | **broken** | broken: `wall-pace` | P12, O5b |
| TIME8 | held | held |  |
| TIME9 | no check | no check |  |
| FEED1 | **broken** | broken: `feed` | P9b, C9a, K30d |
| FEED2 | **broken** | broken: `links-feed` | P9b, C9a, K30d |
| KEEP1 | **broken** | held | M17a, O5a, O5b |
| KEEP2 | **broken** | held | P10a, P10b |
| KEEP3 | **broken** | held | P11a, M5b, M5c |
| USER1 | held | held |  |
| USER2 | held | held |  |
| USER3 | **broken** | held | S5a, S5b, K34a |
| USER4 | **broken** | held | S26 |
| USER5 | **broken** | held | F2a, F2b, K23a, K23b, N5a, C6a |
| USER6 | no check | no check |  |
| USER7 | held | held |  |
| USER8 | **broken** | no check | K33, S1a, K23c |
| USER9 | no check | no check |  |
| USER10 | held in part | held in part |  |
| JUDGE1 | **broken** | held | F1, F2a, F2b |
| JUDGE2 | held | held |  |
| JUDGE3 | held | held |  |
| JUDGE4 | held | held |  |
| JUDGE5 | held | held |  |
| JUDGE6 | **broken** | held | K21 |
| JUDGE7 | held | held |  |
| JUDGE8 | no check | no check |  |
| JUDGE9 | **broken** | no check | L14a |
| JUDGE10 | **broken** | no check | K21 |
| BACK1 | **broken** | held | K21, R18g |
| BACK2 | held | held |  |
| BACK3 | **broken** | held | O8a |
| BACK4 | held | held |  |
| BACK5 | held | held |  |
| BACK6 | held | held |  |
| BACK7 | held | held |  |
| BACK8 | held | held |  |
| BACK9 | **broken** | held | O2b, O11 |
| BACK10 | no check | no check |  |
| BACK11 | no check | no check |  |
| SAVE1 | held | held |  |
| SAVE2 | held in part | held in part |  |
| SAVE3 | held | held |  |
| SAVE4 | **broken** | held | O2c, K30b |
| SAVE5 | **broken** | no check | K30d |
| CELL1 | held | held |  |
| CELL2 | **broken** | held in part | R18f |
| CELL3 | no check | no check |  |
| CELL4 | **broken** | broken: `cells-new-mount` | C4a, C14a |
| MOUNT1 | **broken** | held | M25a |
| MOUNT2 | **broken** | held | M5c |
| MOUNT3 | **broken** | held | an append beside a lock, known from reading |
| MOUNT4 | **broken** | held | M31a |
| MOUNT5 | **broken** | held | M32a |
| MOUNT6 | **broken** | held | K37 |
| MOUNT7 | **broken** | held; on 0ee539c a collection failed, and removed nothing | a copied locator, known from reading |
| MOUNT8 | no check | no check |  |
| OPS1 | held | held |  |
| OPS2 | held | held |  |
| OPS3 | no check | no check |  |

### The runs

| Run | Seed | Answers | Violated |
|---|---|---|---|
| aimed | 510918 | 151,117 | `expiry`, `wall-pace` |
| attack-exchanges | 186288 | 2,186 |  |
| attack-feed | 86806 | 15,591 |  |
| attack-handles | 624276 | 1,806 |  |
| attack-retries | 94506 | 10,574 |  |
| attack-sessions | 22365 | 1,234 |  |
| attack-symlinks | 1328 | 1,285 |  |
| backups | 803334 | 262 |  |
| beyond | 327263 | 83,638 | `feed`, `links-feed`, `links-late` |
| clients | 53735 | 291 | `cells-new-mount` |
| door | 625890 | 69,463 |  |
| grey | 493884 | 829,169 |  |
| lab-faults | 470441 | 459,874 |  |
| lab-faults-machines | 557293 | 471,026 |  |
| lab-faults-machines-power | 520046 | 430,844 |  |
| lab-faults-machines-power-remote | 520046 | 165,658 |  |
| lab-faults-machines-remote | 557293 | 211,132 |  |
| lab-faults-power | 958314 | 474,935 |  |
| lab-load | 629322 | 9,174,210 |  |
| large-checkpoints | 773550 | 34,774 |  |
| large-checkpoints-and-a-kill | 704694 | 146,392 |  |
| long | 722172 | 272,897 |  |
| machines-keys | 39081 | 96,040 |  |
| machines-moves | 609761 | 90,861 |  |
| machines-release | 24063 | 148,216 | `session-late` |
| machines-upgrade | 421178 | 92,918 |  |
| many-leases | 427129 | 126,655 |  |
| mounts-one-cell | 96338 | 24,337 |  |
| mounts-two-cells | 900089 | 32,107 |  |
| random | 100463 | 689,272 |  |
| random-power | 721174 | 543,945 |  |
| random-three-variants | 626070 | 532,452 |  |
| selftest-all-lie | 972455 | 25,868 | caught, as it must be |
| selftest-roll-all-back | 300570 | 55,711 | caught, as it must be |

### The reproductions of the hunt on 01824be

They ran on 0ee539c, at a load average of up to 230. Of 166, 151 passed, 8 failed and 7 gave no verdict. The logs of those that passed were not read.
Those of F1 and K40, which need an idle machine, and of K8 and S1, which disturb its other users, were left out.

| Bugs | Result | Why |
|---|---|---|
| M23, O11, P12, S26 | failed | They are the open bugs M23a, O11, P12 and S26. |
| O10 | failed | It asks `admit_after` to override a demotion, which [the fix of O2](bugs/O2-admit-and-a-lost-disk.md) refuses. It fails on `base` too. |
| P5, P9, S15 | failed | As in the check before: certificates that name no rules, watches that are refused, and a scene that was not set in time. |
| M18, M24, O2, R4 | no verdict | As in the check before. No copies were run this time. |
| O13 | no verdict | Its monitors take no admission in that state. |
| R3, R5 | no verdict | Rules 5 refuse the rename that the one needs, and hide the locator that the other copies. Neither scene was ported. |

## 5 January 2027, commit 9c17b38

Of the 100 promises, **49 are broken, 35 held, 2 held in part and 14 have no check**. The recorded check itself broke 10, and open bugs break 39 more.
The 46 of 01824be named only the clearest bugs, and many of today's were found since, so the two numbers do not compare.
No run lost a confirmed write of metadata or contents, hung, or left a cell that did not become whole. The wrong answers were those of the table of violations.

```sh
make check-promises FLAGS="--out DIR --only '^(?!lab-load)'"
test/blackbox/check-promises --out DIR --only '^lab-load'
```

The checker had the two changes that "The changed checks" describes. It checked 13,843,622 answers in 578 scenarios and faults, and found 3,368 violations.
There were 229 ejections, none false. Both selftests were caught, and no run was in doubt.

The machine has 32 cores, and was far from idle. Its load average was 320 to 450 for the first six minutes, and fell from there to 30 by the sixteenth.
Only `lab-load` had it alone: 120,066 operations and 53,124 expiries a second, with three-way voting back in 0.36 s.

### Violations

| Check | Times | Bug | What was seen |
|---|---|---|---|
| `admit` | 1 | new | After a power cut that a machine did not survive, one `ledgerline admit` was not enough. The leader still waited for the absent executors. The fix of K29 caused that. |
| `links-feed` | 26 | P9 | A feed above another link never showed some changes: 12 of 50 quick ones, and also a few under the ordinary load. |
| `links-late`, `links-order` | 31, 55 | P9 | It showed others late, twice or out of order. |
| `session-late` | 92 | N7 | A nameless file outlived its session, never for good. |
| `wall-pace` | 3,160 | P12 | With one monitor away, one stopped clock stopped wall time. |
| `held-path` | 1 | P10 | A user put another file at a held file's path. |
| `vault` | 2 | P11 | A user escaped a default retention. |

### After it, on 5ca0371

That commit has a fix for the new bug, and more changes to the monitors, the gateway, the mount, the store of contents and one variant. **It has had only these runs.**

| Run | Seed | Result |
|---|---|---|
| `bin/blackbox local --once --only '^long-restart-without-third' --power` | 556296 | One `admit` was enough. 45,196 answers, and no violation. |
| mounts-one-cell, mounts-two-cells | 706577, 400372 | No violation. |
| grey | 259915 | 177 violations, all of P9 and N7. |

### Verdicts

A promise is broken if the recorded check broke it, or if an open bug of the README's known issues at 5ca0371 does. Those bugs are placed by their descriptions.
A few (K29, O2a, R18c) need more faults than the list covers, but none of those alone decides a verdict, except for SAVE4 and MOUNT7, which speak of such cases.

| Promise | Verdict | The recorded check | Open bugs |
|---|---|---|---|
| B1 | **broken** | held | O2a, O2b |
| B2 | held | held |  |
| B3 | held | held |  |
| B4 | held | held |  |
| B5 | **broken** | broken: `links-late` | P9, O2b, K29 |
| B6 | held | held |  |
| B7 | **broken** | held | F1 |
| B8 | **broken** | held | L3a, S1 |
| B9 | **broken** | held | O7 |
| B10 | held | held |  |
| B11 | **broken** | held | K40 |
| B12 | no check | no check |  |
| B13 | held | held |  |
| B14 | **broken** | held | L3c |
| B15 | held | held |  |
| B16 | **broken** | held | C5a |
| B17 | **broken** | held | O2b, K29 |
| B18 | **broken** | held | L3a, R18c, O2a, O2b, K29, M17 |
| API1 | held | held |  |
| API2 | held | held |  |
| API3 | held | held |  |
| API4 | **broken** | held | K30b |
| API5 | held | held |  |
| API6 | held | held |  |
| API7 | held | held |  |
| API8 | **broken** | broken: `session-late` | N7 |
| API9 | held | held |  |
| API10 | held | held |  |
| API11 | **broken** | broken: `links-feed` | P9 |
| API12 | **broken** | broken: `links-feed` | P9 |
| API13 | held | held |  |
| API14 | **broken** | held | F2a, F2b |
| API15 | no check | no check |  |
| API16 | no check | no check |  |
| API17 | **broken** | no check | C15 |
| TIME1 | held | held |  |
| TIME2 | **broken** | held | K30b |
| TIME3 | held | held |  |
| TIME4 | held | held |  |
| TIME5 | **broken** | held | P12 |
| TIME6 | held | held |  |
| TIME7 | **broken** | broken: `wall-pace` | P12 |
| TIME8 | held | held |  |
| TIME9 | no check | no check |  |
| FEED1 | **broken** | broken: `links-order` | P9, K30a |
| FEED2 | **broken** | broken: `links-feed` | P9, C9, K30a |
| KEEP1 | **broken** | held | I24a, M17 |
| KEEP2 | **broken** | broken: `held-path` | P10, C4 |
| KEEP3 | **broken** | broken: `vault` | P11, M5a, M13a, M23 |
| USER1 | **broken** | held | S24, S25, N4 |
| USER2 | held | held |  |
| USER3 | **broken** | held | S5, R13 |
| USER4 | **broken** | held | S26 |
| USER5 | **broken** | held | F2a, F2b, C6, K23, N5 |
| USER6 | **broken** | no check | S28 |
| USER7 | no check | no check |  |
| USER8 | **broken** | no check | S1, S13, S14, S27 |
| USER9 | no check | no check |  |
| USER10 | held in part | held in part |  |
| JUDGE1 | **broken** | held | F1, F2a, F2b, L3a |
| JUDGE2 | **broken** | held | L14 |
| JUDGE3 | held | held |  |
| JUDGE4 | held | held |  |
| JUDGE5 | held | held |  |
| JUDGE6 | **broken** | held | L5, L7, L15, K18 |
| JUDGE7 | held | held |  |
| JUDGE8 | no check | no check |  |
| JUDGE9 | **broken** | no check | L14 |
| JUDGE10 | no check | no check |  |
| BACK1 | **broken** | held | L5, K31 |
| BACK2 | held | held |  |
| BACK3 | **broken** | held | O12 |
| BACK4 | held | held |  |
| BACK5 | **broken** | broken: `admit` | O13 |
| BACK6 | held | held |  |
| BACK7 | held | held |  |
| BACK8 | held | held |  |
| BACK9 | **broken** | held | O2b, O11 |
| BACK10 | no check | no check |  |
| BACK11 | no check | no check |  |
| SAVE1 | **broken** | held | L3b |
| SAVE2 | **broken** | held in part | I24a, R3a |
| SAVE3 | held | held |  |
| SAVE4 | **broken** | held | O2a |
| SAVE5 | no check | no check |  |
| CELL1 | **broken** | held | R7, R14 |
| CELL2 | held in part | held in part |  |
| CELL3 | no check | no check |  |
| CELL4 | **broken** | held | C4, C5a, C14, C20, C22 |
| MOUNT1 | **broken** | held | M25 |
| MOUNT2 | **broken** | held | M5a |
| MOUNT3 | held | held |  |
| MOUNT4 | **broken** | held | M16, M31 |
| MOUNT5 | **broken** | held | M32 |
| MOUNT6 | **broken** | held | K37 |
| MOUNT7 | **broken** | held | R18c |
| MOUNT8 | no check | no check |  |
| OPS1 | held | held |  |
| OPS2 | held | held |  |
| OPS3 | no check | no check |  |

### The runs

| Run | Seed | Answers | Violated |
|---|---|---|---|
| aimed | 781333 | 168,381 | `held-path`, `links-feed`, `links-late`, `links-order`, `session-late`, `vault`, `wall-pace` |
| attack-exchanges | 400091 | 2,218 |  |
| attack-feed | 544000 | 15,998 |  |
| attack-handles | 658812 | 1,934 |  |
| attack-retries | 109 | 10,610 |  |
| attack-sessions | 43491 | 1,183 |  |
| attack-symlinks | 493341 | 1,682 |  |
| backups | 562834 | 262 |  |
| beyond | 878556 | 80,418 | `session-late` |
| grey | 357907 | 617,318 | `links-feed`, `links-late`, `links-order`, `session-late` |
| lab-faults | 136026 | 435,635 |  |
| lab-faults-machines | 951912 | 424,523 |  |
| lab-faults-machines-power | 805715 | 408,619 |  |
| lab-faults-machines-power-remote | 805715 | 153,047 |  |
| lab-faults-machines-remote | 951912 | 138,803 |  |
| lab-faults-power | 284094 | 449,845 |  |
| lab-load | 99054 | 9,173,851 |  |
| large-checkpoints | 23728 | 36,475 | `session-late` |
| large-checkpoints-and-a-kill | 440744 | 105,733 | `links-late`, `links-order`, `session-late` |
| long | 556296 | 132,025 | `admit`, `session-late` |
| machines-keys | 380647 | 94,579 | `session-late` |
| machines-moves | 180863 | 94,292 | `session-late` |
| machines-upgrade | 924221 | 88,255 | `session-late` |
| many-leases | 322747 | 132,993 | `links-late`, `links-order`, `session-late` |
| mounts-one-cell | 835744 | 33,417 |  |
| mounts-two-cells | 267359 | 39,222 |  |
| random | 423727 | 332,151 | `links-feed`, `links-late`, `links-order`, `session-late` |
| random-power | 509742 | 355,930 | `links-feed`, `links-late`, `links-order`, `session-late` |
| random-three-variants | 591041 | 314,223 | `session-late` |
| selftest-all-lie | 660870 | 19,856 | caught, as it must be |
| selftest-roll-all-back | 731096 | 51,655 | caught, as it must be |

### The reproductions of the hunt on 01824be

They ran on 9c17b38, on the same busy machine, for every bug with no line in `test/known/issues.txt`, and for M4 and M16. Of 128, 114 passed, 10 failed and 4 gave no verdict.

| Bugs | Result | Why |
|---|---|---|
| K5, S8, S11, K9, L9, S21 | failed | They are the open bugs P10, P11, P12, S12 and L14. |
| L8 | failed | It is the open bug S13, with a new symptom. The executor still loses its separate user, and now also cannot start on a folder whose name is not UTF-8. |
| P9 | failed | The old checker is refused its later watches. The same scenario passes in today's checker, but the bug is open for quick changes. |
| P5 | failed | Its certificates name no rules. A copy that names them passed. |
| S15 | failed | It could not set its scene in time. A copy with a longer set-up and a larger share of handles passed. |
| M18 | no verdict | Its bucket cannot list. A copy whose bucket can passed. |
| M24 | no verdict | Its last `close` fails once the old mount has ended. A copy that allows that passed. |
| O2 | no verdict | The cell refuses the admission that led to the loss. |
| R4 | no verdict | The upgrade in place that it begins with is refused. |

The copies of P5, S15, M18 and M24 demand what the originals do. They were not run on the code before the fixes in this check.

### The changed checks

All 100 rows of the list are word for word as they were frozen. Only pointers in its introduction differ.
The splits of `links` and `session`, and the later start of `status`, are as strict as the promises' words: whatever was a violation of them still is one. Two changes gave something away, and were mended.

- The burst of `large-checkpoints*` passed however much of it was refused, which was 6,389 of 16,000 writes in one trial. Refused writes are now sent again, and all must be confirmed.
- In `limit-links-past-16` no ordinary user read a feed any more. The owner again watches the four directories whose links remain.

### A second reading of those two mends

Each had left a case of its kind, which a test then showed. Both are mended.

- A descriptor that had sought to the end of a version, which was then replaced and collected, wrote over the newer version's bytes with no error. It now gets `ESTALE`.
- `verify` still reported a file as not repaired when the cell did not give its salt during the repair.

The reader's guess for `many-leases` is the heap pages that nodes now fetch ahead, at an estimated 0.25 to 1.1 GiB for a loaded cell. That was not measured.

### After the last mends

`contents`, `archive`, `caches` and both runs of `mounts` were made again on 6f0502b4, with 344,789 answers. None was wrong, and nothing was lost. But **one read gave `ESTALE`**, which the check does not allow
(`test/blackbox/mounts --cells 1 --seed 807817`). Its file is replaced by `rename` twenty times a second. The logs do not name a cause, and none has been found. The last mend of the mount touches only writes.

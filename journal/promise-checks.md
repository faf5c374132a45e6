# Checks of the promises

Somebody who wrote none of the product checks it against [the frozen list](../test/blackbox/PROMISES.md). Every run is counted, and none was repeated to get a pass.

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

# RS1: slow rebuilds in the simulator

Mended, as [the last section](#the-cause-and-the-cure) tells. [rules-7](../rules-7.md) has its beginning, and three changes of the resync that gained nothing.

**How it showed again.** The model moved to rules 8, and the core lost reads in rounds, demotion and the migration. That changed every seed's course.
The two listed seeds (67 and 490 of `TestSeeds`) passed, and four others missed the 45 s for a return to full health.
Three ended with an empty seat, which looked like a seat that is never filled, and so like a regression. It was not.

| Seed | At 45 s | Whole after | What happened |
|---|---|---|---|
| `TestMoreMonitors` 46 | 2 seats vote | 67.4 s | A |
| `TestMoreMonitors` 382 | 2 seats vote | 56.4 s | A |
| `TestEvasionSeeds` 320 | 2 seats vote | 55.8 s | A |
| `TestMachineSeeds` 421 | `e5` is rebuilding | 46.5 s | B |

All four have ranges of 600 bytes, a ten-thousandth of the real size, so that a rebuild takes up to 49 s. All four need two rebuilds, one after the other.

- **A.** The cell has three variants. `corrupt_state` strikes every copy of one while they are being rebuilt. Each finishes, is rightly ejected at its first audit, and is rebuilt again.
  No other variant can take the seat meanwhile. It is filled within 80 ms of the first sound copy. Seeds 490 and 1 had the same course under rules 7.
- **B.** `e5` is ejected as wrong, and has no room for a second store. A lost disk has left the cell short of copies, so its store may go only once others are rebuilt, 28 s into the calm. Its own rebuild then takes 18 s.

**Is it worse than in 0.6.0?** No. Both versions ran the same new seeds, from 1001, with the limit raised to 225 s in a scratch build.
Of 700 seeds each of `--more-monitors` and `--machines`, the 241 with ranges of 600 bytes were run. Of `--ruses`, about 408 were run, with ranges of every size.

| | 0.6.0 | Rules 8 (64468450) |
|---|---|---|
| Calms | 1,866 | 1,855 |
| Mean time until whole | 5.6 s | 5.5 s |
| Over 30 s | 41 | 39 |
| Over 45 s | 4: 52, 53, 55 and 63 s | 5: 49, 49, 51, 55 and 60 s |
| Never whole | 0 | 0 |
| Rebuilds | 1,643 | 1,633 |
| Their mean, 90th percentile and longest | 11.6, 21.4 and 48.9 s | 11.7, 22.0 and 53.0 s |
| Mean size of a rebuilt store | 25.1 KB | 25.8 KB |

So about one seed in 400 of these three sweeps is late in either version, and any change of the schedules is likely to move the list.

**Why it was not mended at first.** Neither wait is needless: a corrupted store must be rebuilt, and B's rule keeps the last copies. Two cures are left, and neither was tried.
One is a resync that needs fewer checkpoints for a small state. The other is to audit a store's ranges while it is half built, which would end A's first rebuild early. Both change the trusted core.

**What changed.** A listed seed used to be excused any failure to recover, so it could have hidden a stuck cell. A cell that misses the 45 s still fails, but is now watched for 45 s more,
and the violation says when it became whole. Only that kind is excused, and only for a listed seed of its own sweep. `TestALateCellFailsAndIsToldFromAStuckOne` checks the difference.

## The cause and the cure

A trace of every range of one rebuild showed where its 39 s went. Ten went to all tables but the trash, and 29 to the trash, which for long stretches had one to four lanes. A lane copies one range in three checkpoints.
The ruler that guesses where to split a lane read everything after a key's first number as a name, in the base of the few bytes that it had seen. A version is a binary number, so nearly every guess lay past the last key.
So it was no quirk of the simulator. A large trash, or one feed's events, would have gone at as little as 8 MB a second in a real cell.

These are the checkpoints that 200 ranges take in `checkpoint`'s tests, as each change was added. The least possible is 25.

| | One feed's events | One file, saved often | Five such files | Many files in the trash | 100 ranges of one directory |
|---|---|---|---|---|---|
| Before | 300 | 131 | 152 | 108 | 38 to 41 |
| The ruler knows a key's fields, and what follows a field gets its own lane | 60 | 65 | 71 | 99 | 38 to 41 |
| A lane whose range came promptly goes on within the same checkpoint | 50 | 53 | 58 | 72 | 33 to 35 |
| Lanes take turns, and are not served in key order | 50 | 52 | 58 | 71 | 32 to 33 |
| Guesses begin with two, and double while they fall short | 48 | 49 | 50 | 68 | 32 to 36 |

The last matters most where rebuilds share their sources, since an empty lane takes as much of a source's turn as a full one. In twelve slow seeds the mean rebuild took 20.6, 17.4, 17.6 and 10.4 s with those four rows.
Any change moves a seed's course, so these are rough.

| Seconds until whole, in 157 new seeds with ranges of 600 bytes | Mean | Median | 90th percentile | 97th | Longest |
|---|---|---|---|---|---|
| Before | 11.7 | 7.5 | 27.4 | 31.6 | 33.3 |
| After | 8.0 | 4.0 | 20.6 | 22.8 | 28.7 |

In 168 further seeds the longest was 25.5 s. The four listed seeds take 22 to 23 s. No seed is excused any more, and each sweep logs its longest recovery.

**Tried, and not kept.** Joining the guessed lanes after an empty one gained two checkpoints at most. Always four guesses, or only as many as no waiting lane would use, made large tables slower by up to a half.
Having a source name real keys to split at was weighed on paper. It needs a new message, and lets a liar fill the lanes with empty ones.

**What remains.** The slowest seed had four rebuilds at once from two sources, since the others were still avoided for their faults in the storm. A third to a half of all ranges are still empty at this size.

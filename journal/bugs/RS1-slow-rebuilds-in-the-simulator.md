# RS1: slow rebuilds in the simulator

Still open. [rules-7](../rules-7.md) has its beginning, and three changes of the resync that gained nothing.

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

**Why it is not mended.** Neither wait is needless: a corrupted store must be rebuilt, and B's rule keeps the last copies. Two cures are left, and neither was tried.
One is a resync that needs fewer checkpoints for a small state. The other is to audit a store's ranges while it is half built, which would end A's first rebuild early. Both change the trusted core.

**What changed.** A listed seed used to be excused any failure to recover, so it could have hidden a stuck cell. A cell that misses the 45 s still fails, but is now watched for 45 s more,
and the violation says when it became whole. Only that kind is excused, and only for a listed seed of its own sweep. `TestALateCellFailsAndIsToldFromAStuckOne` checks the difference.

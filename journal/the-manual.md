# Sorting the documents by reader

## The problem

A review found that a newcomer could follow the README's first screen and little after it. The known issues were three quarters of the README's 2,696 words. `docs/` was one folder of 18 pages,
and the largest each did several jobs: MOUNT.md (5,154 words) also set up buckets and proved collection safe, and OPERATIONS.md (5,617) went from quotas to feeds to keys to an unsorted table of alarms.
The glossary explained `placement` and `rearguard`, but not `lease`, `session`, `rules` or `resync`. [Replacing the private words](words.md) had not been enough.

## The options

| Option | Result |
|---|---|
| Cut the pages to what a first user needs | Not done. Nearly every sentence stated a promise, a limit or an upgrade step, and stated it only there. |
| Plain sentences in the same pages | They are longer than the riddles that they replace, so the pages would have grown. |
| One job a page, in folders by reader, with the commands first and the mechanism on the developers' pages | Chosen. |

The README came to about 600 words, and a mount's user or an operator reads far less to get a job done. The wrong guess was that the manual as a whole would shrink: `docs/` grew from 48,500 words to 51,700.

## What the work found

- A test of every relative link and anchor (`test/documents`) found two that were broken before anything moved.
- PROMISES.md named three tests that had been deleted, and one promise about default retention, which is gone.
- `import --help` still said that a compliance retention on the root becomes one of governance, which [ended with rules 5](bugs/I24-a-retained-root.md).
- The README's line on scale described deleted variants.
- BACKUP.md's first commands left out the copy of the content store, without which a restored cluster has no contents.

The README's mount and vault, a backup and its restore, a deployment of three wardens on loopback, and a recovery with one machine replaced were then run as the pages give them. That was done by the pages' author, so it shows that the commands work, and not that a stranger can follow them.

## Shortening it for 0.7.0

The known issues had grown to four fifths of the README again. ARCHITECTURE.md had become a list of thresholds, and PROMISES.md an index of tests.

| Page | Words before | After | Where the rest went |
|---|---|---|---|
| README, without the known issues | about 700 | 600 | |
| Its known issues | 70 rows | 14 | Every other row is in `docs/KNOWN-ISSUES.md`, word for word. What has no test is in [seen-once](seen-once.md). |
| CHANGELOG.md | 8,900 | 1,600 | The smaller breaks of 0.7.0 are in UPGRADING.md. The fixes and breaks of 0.5.0 and 0.6.0 are in the changelog of 0.6.0, which whoever upgrades from those must install anyway. |
| ARCHITECTURE.md | 7,400 | 2,500 | [mechanisms](mechanisms.md) |
| PROMISES.md | 7,500 | 3,200 | Rows were merged, and those about internal steps dropped. Commit 480df452 has the last index of tests. What the tests do not show is in TESTS.md. |

The cost is that nothing now ties each promise to a test's name. The tour was run from the README's own code blocks, by its author, as root.

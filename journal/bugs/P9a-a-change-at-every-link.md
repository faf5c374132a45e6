# P9 and K24: a feed above another link missed changes, and showed others late or twice

**How it showed.** A feed above a file's second link showed 2 changes of 51, with no error. With 200 links a confirmed change was not there yet, and one came twice. [The earlier part](P9-other-links.md) has the history.

**Cause.** Rules 4 left the other links to the purge, with one job for each file, which the next change overwrote.

**Fix.** In rules 5 (§20) the write itself announces the change at every link, once in each feed. Its work is bounded by the sum of the links' depths: 40 for a light request, and 512 for a heavy one.
A file beyond that still gets a job, and while it has one every event about it carries the flag `Missed`. `Watcher.Next` turns that into `ErrMissed`, `watch` prints it, and gRPC has `Event.missed`.
The flag tells a reader only that a file which she sees was changed lately.

Expiring the feeds instead would let a user wipe an auditor's. Refusing the write would let her dodge a hold by making links. A job for each change would be a queue without a bound.

**Cost.** A change of the rules. While anything is watched, a change of a file with many links is a heavy request.
A feed above two links of a file gets one event where it got two, so a reader that goes by paths must go by the inode there. An event for each would break the bound of four for each number, by which old cursors expire.

**Test.** `spec/cases/20-links.txt`, `20-spread.txt`, `20-old-jobs.txt` and `20-last-link.txt`, the limit `spread`, and `client.TestAWatcherIsToldOfMissedChangesOfAWideFile`. `12-links.txt` shows the same story under rules 4.

**What is left,** only for a file beyond 512: its changes come late. If a directory above a link leaves the feed before the purge reaches that link, the feed shows the move and not the change.
A feed more than `MaxSteps` directories above a link hears nothing of it but the moves that took it there and back. A client from before this release ignores the flag.

**Attacked.** A second reader found a silent gap that took only two links. The purge skipped a link deeper than `MaxSteps`, and a directory's own move is not in its feed.
So a user could move a watched directory to the end of a long chain, change the file by its other link, and move the directory back. The purge now announces at such a link in the nearest `MaxSteps` directories. The limit `sunken feed` shows it.

**Under [rules 6](../rules-6.md).** `Changes` says when events are pending (P9b) ([the move](../moving-to-rules-6.md)).

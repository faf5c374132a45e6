# Converting backups, and the numbers after an import

## The problem

[The second specification](specification-2.md) changes the key of every record, so a running cell cannot convert. The only way up is to
export with the old release and import with the new. That makes an import a routine step, and three things that a restore after a disaster
could be forgiven became defects: it drew fencing tokens again, it weakened the guard on contents, and a deep tree stopped the tools of the store.

## The decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Where to convert | While a backup is read. Two sorts on disk bring each inode's records together, and then put the new records in order. The check and the seeds see only the result. | A command that writes a converted file: a second digest to keep. Replaying the tree as requests: inode numbers, which name blobs, would change. |
| Damage in an old backup | It is refused. Counts are copied and not recomputed, so the one check of the new state judges them. | A second check for old trees, or mending in silence. |
| What cannot be kept | Watches, and reach beyond 256 levels. The report gives those directories by path, from a table on disk that is bisected. | Numbers alone: no command takes one. Giving an old watch to the directory's owner: it would start a feed that nobody asked for. |
| Fencing tokens | An import raises the base by 2^18 for each second of the backup's age, and for a day more. The layout records the time, so that every machine makes the same seed. | A fixed leap: two imports of one backup would draw the same numbers, and 2^40 covers only 106 days of 120,000 writes a second. |
| A borrowed locator | It is refused whichever cluster it names, since an import keeps inode numbers. | The old exception for restored files: after an upgrade, anyone who could `stat` a file could have read it. |
| A file too deep to reach | `LOOP` says that it exists, so the collector spares its blobs and goes on. The walk passes over such directories. | Stopping, as before: any user could then block `collect`, and an imported deep tree could not pass `store set`. |

A cell has 2^48 numbers, which is 34 years at the leap's rate. A leap never takes more than half of those that are left. It makes each new number at least 5 bytes long, where
a cell of 2 billion files needs 5 anyway.

## The rehearsal

A cell of commit 01824be (rules 2) was filled with 1,017,476 entries and 62,500 xattrs, and upgraded on one machine. The load average was near 200 on 32 cores, so the times are only bounds.

| Step | Time | Processor time | Peak memory |
|---|---|---|---|
| The old `export`, 114 MB | 12 s | 2 s | not measured |
| The new `fsck` of that file | 13 s | 9 s | 166 MB |
| `import`, for four executors | 22 s | 14 s | 166 MB |
| From `up` to the first answer | 4 s | | |
| `fsck` of the new cell | 18 s | 6 s | 167 MB |
| Its `export`, 142 MB | 11 s | 1 s | 158 MB |
| `import` of that, for three | 6 s | 5 s | 199 MB |

A program built on the old client walked both cells, and hashed every path with its attributes and xattrs. The two sums were equal.
That tree had no blobs. Contents, links, locks and depth are in the three small backups that `test/oldbackup_test.go` imports.

With short runs in the sorters, 60,000 inodes took 5.27 MB of live heap to check and seed, and 240,000 took 5.35 MB.
`fsck` found no fault in 138 states that the model reached in 321,000 random operations.

## What the tests found

In a cluster of several cells, a path that was too deep gave `OVERLOADED` and not `LOOP`. The client takes `LOOP` for a forward, and tried every prefix of the path, forty times over, until its patience ended.
It now starts at the longest prefix that a cell could resolve.

## Left open

- Blobs from before an import are never collected, since nothing proves that the old cluster has stopped. After an upgrade, removing an old file frees no room in the store.
- The cluster takes no writes from the export until the new one is up. At the rates above that is hours for 2 billion files, which has not been tried.
- A feed's cursors from after the backup are drawn again.
- `store set` does not look for the blobs of files that are too deep to be reached.

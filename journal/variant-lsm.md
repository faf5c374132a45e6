# The Pebble variant of the second specification

Whoever changes another variant must not read this.

Its row asks for an LSM tree, optimistic execution, a timing wheel, and seeded xxh3 with ChaCha8. It began on Pebble and keeps the name, but **its LSM tree is now its own**,
as the design allows when a library cannot meet the figures. Times come from `make gate` on virtual machines of 8 cores (AMD EPYC) and 32 GB that ran nothing else.
They include the generator, and differ by a fifth between runs. A wait for memory costs about 300 ns there, which explains most of what follows.

## Leaving Pebble

With iterators for lookups, block properties that listed each block's directories, and four databases, Pebble 2.1.7 nearly met the counts of reads through its public API.
It held the load of `ingest` at 5 million files, but only 39,000 operations a second at 20 million, just after the fill:

| | Pebble | The tree |
|---|---|---|
| Operations a second held, of 120,000, at 100 million files, and processor time for each | 57,000; 157 µs | all; 34 to 41 µs |
| The serial stage's busy share at 100 million | 0.63 | 0.21 to 0.27 |
| A cold `stat` | 11.8 KiB; 62 µs | 4.0 KiB; 14 µs with direct reads, as Pebble had |
| Reads for a page of 100 | 3.07 | 2.1 with a cache of blocks, as Pebble had, and 2.7 without |
| Disk, bytes a file | 113 | 87 to 90 |

A lookup built an iterator over every level, and read one block at a time on a goroutine of its own. Without cgo each block was garbage for the collector.
Checkpoints, which come sorted, went through a skip list. In a cell, compaction took 37% of a seat's time. Further tuning of its options was not tried. It might have eased the compaction, but not the rest.

## The tree

A checkpoint becomes a sorted run in memory, a flush merges those into a run on the disk, and about eight runs of like size are merged into one ("Fewer bytes", below).
A merge replaces its inputs a table at a time and hides what it has passed behind a floor, so it needs little spare room and resumes after a restart.
A resync's batches go straight into the oldest run: with 20 million files `BenchmarkStandby` loaded 2.7 million a second and scanned 6.9 million,
and then no checkpoint of 21,000 writes took over 14 ms.

- **Reads.** Every index and filter is in memory, and a block is one page. The filters also hold each directory, so a listing reads only the runs that have some of it, in one batch.
- **Batches.** Each guess runs on a coroutine, and is set aside when it needs the disk. So the rules stay in a straight line, and the reads of up to 128 calls go out together.
- **Size.** A key is told as its difference from the one before, and a node as its differences from a neighbour in its directory. There is no general compression: what is left is names and digests.
- **Replay.** A tree that is past a checkpoint leaves it out. Under Pebble it did not, and a second crash during a replay could have left an old value beneath a later mark. `TestReplayLeavesALaterTreeAlone` covers that.

## Sharing a disk

With a whole cell on one machine, `ingest` saturated the one disk and the logs' syncs waited. Of what the tree wrote only 6 MB/s were flushes. The rest were merges of two or three runs,
which went flat out once they were behind, as they always were after a fill. Now:

- A merge that is larger than a flush waits for eight runs.
- A tree's merges together write as fast as checkpoints have brought bytes in about the last second, so what a fill leaves over is done at the pace of the load that follows. They speed up gradually past 20 runs.
- A flush is spread over a second or two, a file has 512 KB on its way to the disk at a time, and a dead table is freed 2 MB at a time.

| The gate on `ingest`, at 10 million files with 2 GiB | Before | After |
|---|---|---|
| MB/s written in the first minute or so after the fill, and in its worst five seconds | 33; 48 | 13; 19 |
| The same over four minutes | not run | 15.6; 34 |
| Bytes written during the fill, for each that is flushed | 3.2 | 1.6 |
| Stored runs of the files' tree | 2 to 13 | 8 to 25 |

The price is the runs: with over 20, probing their filters is 4% of the gate's processor time. At 100 million files that policy left 26 runs, held only 114,700 operations a second, and took 3.8 bytes of memory a file.
So a tree of more than 4 GiB merges three runs at a time and speeds up past eight, and writes nearly as much as it used to.

## The guess is the plan

`Prepare` runs every write of a round as a transaction that records its reads and its writes. `Apply` checks each in order, by value,
and commits it. One that fails is run again in the serial stage, from what its first run fetched, so a conflict costs processor time but no disk.
Reads are guessed and checked in the same way. Four things would have made nearly every write conflict, and each has its own remedy.

| Shared by neighbours | Remedy |
|---|---|
| A directory's size, times and version | A step reads only the directory's *shape*. Making an entry records a sum, which the commit applies. |
| Accounts and feeds | They are sums too. The commit checks the limit and gives the sequence. |
| Quotas, the session and its retry record, and the leases and handles on an inode | A guess assumes the usual answer without looking, and the commit looks. |
| The write's number, which depends on rounds not yet applied | It is forecast from the rounds that have been planned. A wrong forecast reruns only the writes that used it. |

Patching the number in at the commit was the alternative to the last. It would have moved all encoding of nodes and replies into the serial stage.

Old rounds are kept in a hash table of changes that readers walk without a lock. A plan pins the changes after the checkpoint that it began with,
so a plan of any age can be checked. The live tables exist once: the store lends them to the machine, and `Stop` reads back the keys that no checkpoint confirmed.
So a promotion only relinks the wheel.

| Problem | Measure |
|---|---|
| A step of a path was three waits for memory, and a `stat` 25 deep cost 4.9 times one 4 deep. | A *trail* keeps the shapes of a whole way in one place, and a small table of ticks says whether it still holds: 1.3 to 1.8 times. |
| On `leases` the serial stage was 0.38 to 0.53 busy, mostly waiting inside Go's maps. | Open tables, whose places can be loaded 32 records ahead: about 0.3. |
| A listing of a busy directory was made in its guess and again in its view. | Its guess only fetches. |
| A listing stepped over every deleted entry, 7 ms for 100,000, and any user could repeat that. | A view notes each *gap* that it crosses, and a new key splits its gap: 4 to 15 µs from the second listing on. |
| A link whose source was still being renamed left its target for the serial stage to fetch, 2.7 times in 1,000 writes on one draw. | A guess looks at its second path even after a refusal. |

## Rules 5

Nothing in the store's files changed. The figures below are from before these rules, and the gate was not run again.

- A read is guessed before its view is known, so under the rules of the latest round. A view of other rules runs it again.
- An anchor is part of a directory's shape. A write reads the whole node, and so conflicts with its neighbours, only when it has to raise it.
- A view must know whether a draft was open, and who held an orphan, in its own round. Both are derived records in the history. The holders form a chain, so that a handle
  changes two records however many there are, and ending a session changes none. The price is an ordered index of all handles by inode and session, which every `Open` and `Close` keeps up.
- A guess that meets a draft, an orphan's holders or a shared file's job waits for the round that is being applied, as one that meets a settling file does.

## The gate at 100 million files

| | Measured | Limit |
|---|---|---|
| Cold reads: `stat`; `getxattr`; a missing name; a page; `create` | 1.01; 1.01; 0.02; 2.8; 0.03 | 1.1; 1.1; 0.1; 3; 0.5 |
| The serial stage's busy share: `ingest`; `browse`; `leases`; drawn workload 102 | 0.25; 0.07; 0.40; 0.15 | 0.5 |
| A `stat` 25 deep against one 4 deep; chosen names against random ones | 1.6; 1.4 at most | 2; 2 |
| Bytes a file: disk; a standby's memory | 90.0; 3.1 | 100; 4 |
| From a cold standby to a first round, at 200 million files | 3.5 ms | 300 |
| The worst requests, but for the next two | 0.35 ms at most | 2 |
| A purge of the largest session | 1.0 ms | 2 |
| An exchange with 16 events, for each unit of weight | 49.6 µs | 50 |

Only `ingest` at 100 million files was run again after the changes for a shared disk. The figures for other workloads and for 200 million files are from before them.
Drawn workloads 1, 4, 101 and 103 to 106 ran at 10 million files. All held 120,000 operations a second, with the serial stage 0.08 to 0.25 busy, and at most 0.07 fetches in it for 1,000 writes.

## Wrong guesses

- **That validation would be nearly free.** The serial stage took 8.5 µs a write in a fill, almost all of it waiting for cache lines that other processors had written.
  Small tables of ticks in front of the history, loops that load 32 guesses ahead, and one slab for a round's changes brought it to a little over 1 µs.
- **That a guess should ask about quotas.** At the limit of retry records the answer flipped with every purge. A refused guess had fetched nothing, so the serial
  stage fetched 33 records for 1,000 writes. Assuming the usual answer brought that to 0.02, and deleted code.
- **That one lock for the live tables, held for a round, would do.** Go's lock lets each reader in once between writers, and a guess needed it about eight times.
  Planners waited 400 seconds in an 8-second run. They now take a striped lock for one record, and only rehearsed purges, revocations, locks, jobs and settling files wait for the round.
- **That only changing or removing a directory could spoil a trail.** Making one does too, for a view that is older than the trail. The random suite found it at once.
- **That a faster store would be most of the gain.** At 10 million files, all cached, it took an operation only to about 37 µs. The rest is spread thin over waits for memory.

## Rules 6, and deleted files

None of these choices was timed against its alternative.

- **A lease prolongs its session.** Had a grant read and put the session's record, each guess would spoil every other of that session, in its round and in those planned ahead.
  So the deadline is raised at commit (`Tx.Prolong`), as an account's figures are, and a guess reads nothing new.
- **Whether there is any job** is a derived record, since `Changes` may be answered from an old view. Its guess therefore waits for the end of a round. A rename only assumes that there is none.
- **The lowest free slot** is found by a pass over the watchers, of which there are at most 4,096. A set of slots would have to bear duplicates during a resync.
- **A slip:** the first version still unlocked an open draft under rules 6. The cases and the random suite both caught it.
- **Deleted files.** Each `Apply` lists the folder of one of the four trees. At 200 GB that is about 3,200 names, where a look at each table would be as many system calls.
  The folder's mtime would be cheaper still, but the tree's own merges change it too.
  The first check looked for the tables of the current version, and failed 5 of 20 runs of the shared test. The wrong guess was that a table had been deleted before it entered
  a manifest. That can happen, so saving a manifest now lists the folder too, but the test still failed. A merge drops its inputs some syncs before the manifest does, so the check now goes by what the manifest names.

## Cheaper plans

In a cell this variant's plans were the costliest, at 16 µs an operation under `leases`. The aim was to halve plans and `Apply`. **It was missed: they fell by a tenth to a sixth.**
The profile is flat. On a deep tree, listings are a third of it, walks a fifth, and lookups in the tree an eighth. Under `leases` most of `Apply` is waits for lines of the live tables, which were already loaded ahead.

The machine had three times as many busy threads as cores, and one program's figure moved by a factor of two between runs. So the gate's rounds were recorded once, at a million files:
460,000 operations each of `leases` and of drawn workload 300549, in rounds of about 60 and 110 calls. Two programs replayed them at the same time on one core, and their replies and changes had the same checksum.
Only figures of one pair can be compared. They are µs of processor time an operation, and leave out what it costs to move plans between processors.

| Before → after, in three pairs | Plans | `Apply` | Reads in the view |
|---|---|---|---|
| `leases` | 8.7 → 8.0; 6.0 → 5.6; 7.9 → 7.4 | 3.2 → 2.7; 2.2 → 2.0; 2.8 → 2.6 | 1.1 → 0.9; 0.8 → 0.6; 1.1 → 0.9 |
| 300549 | 15.9 → 13.6; 12.2 → 10.0; 16.1 → 13.5 | 2.3 → 2.3; 1.9 → 1.8; 2.3 → 2.2 | 3.9 → 3.4; 2.8 → 2.4; 3.8 → 3.3 |

Each step had one pair, so a difference below about 5% shows little. The first four rows were measured without huge pages.

| Step | Plans, unless it says otherwise |
|---|---|
| A slot of the table of reshaped directories tells its last key from the others, so fewer trails are suspected wrongly. | 300549: 20.0 → 19.8 |
| The trails, buckets and cached files of 32 calls are loaded side by side. | 300549: 19.8 → 18.8. `leases`, with the step before: 9.6 → 8.8 |
| Numbers are hashed by two keyed multiplications, and guesses are pooled in blocks and cleared once. | Not told apart from the noise. With the two steps before, on 300549: 30.9 → 29.6 |
| A guess notes a directory that it passed by its hash alone. A listing hashes and copies each name once. | 300549, together: 29.6 → 28.7, reads 6.1 → 5.8, and 580 fewer bytes allocated an operation |
| The paths without a trail are walked side by side, and that walk becomes the guess's trail. | 300549: 15.3 → 14.7 |
| A session's leases are a list up to 128, a chain is relinked in place, and a holder is searched for once. | `leases`: `Apply` 2.46 → 2.22 |
| Listings of one directory share a fetched range until the next checkpoint. A quarter to a third of them repeat one in that time. | 300549: 14.8 → 13.3. `leases`: 7.6 → 7.8 |

Wrong guesses:

- **That wrong suspicions were why trails failed on 300549.** An estimate said that half did. Curing that gained 1%, so the cause is more likely its renames of directories, and paths that are seldom used.
- **That loading ahead alone would pay on a deep tree.** A walk that only loaded was then repeated by the guess, and hashed every name twice.
- **That a short cut for fields of one byte would speed up parsing.** Plans took 11.29 µs without it and 11.27 with it. It is in "lsm: read a field of one byte at once", and was taken out again.
- **That huge pages were a gain still to be had.** They took plans from 8.8 to 6.0 µs and `Apply` from 3.3 to 2.1 under `leases`, but an executor has them already. Only the replay lacked them.

In one run of the gate each, side by side at 25,000 operations a second, an operation took 73.8 → 67.8 µs on 300549 and 54.3 → 52.7 on `leases`, the generator's included.
On 300549 the serial stage fetched 0.04 → 0.17 records for 1,000 writes; two earlier runs of the old program had 0.24 and 0.50. A `stat` 25 deep cost 1.57 → 1.88 times one 4 deep, though both were cheaper.

Nothing here was measured in a cell, or with more than a million files. No step was aimed at a standby's store, which took 1.0 to 1.7 µs.
Under `leases` that came out 10 to 32% higher in all three pairs. The faster program reaches that part while the other still shares its core, which may be why: in one pair's profiles, setting the live tables took 320 ms against 348 before.

## The trash and cache leases

- **The trash lies in the tree of backlinks and events.** A fifth tree would have a stale mark after a return to the last release. Its blocks are 32 KiB, so by estimate its index takes a tenth of a byte a record.
- **It is one family** to transactions, with the deadline as the minor number, so that a scan goes from one deadline to the next.
- **The store and the machine each keep a key that no record is below.** A standby advances its own past deletions with every checkpoint. A purge does nothing until the machine's has lapsed, and never scans beyond what has.
- **Gauges are sums**, added up for a round and put once. A guess assumes that there is room and that no cache lease is in its way, and the commit looks.

One pair of replays of `ingest` took 26.9 µs an operation before these rules and 27.1 with them. User time alone rose by 3%. No trash of millions of records was tried, and no load of cache leases.

## Large state

The aim was 18 µs an operation with a store of several times the memory. **It was missed, but for `browse`.** Operations became 0 to 8% cheaper.

The gate's rounds were recorded at 40 million files, and at 3 million for the drawn workloads. Each program replayed them with 768 MiB, and the last 1.1 million operations were timed.
Replies and changes had the same checksum before and after. Figures are µs of processor time an operation. They include the store, its merges, and the replay's own decoding and sorting.
The store was as the fill left it, with 22 runs of files. The machine was busy, and its cores differed by a fifth from minute to minute.

| Before → after | All cached, sharing one core | All cached, three turns each | Cold, 1 GiB with the page cache, one turn each | Reads; those that missed there | `Apply` |
|---|---|---|---|---|---|
| `browse` | 21.6 → 19.9 | 17.1–19.9 → 12.8–15.6 | 17.6 → 15.8 | 0.62; 0.30 | 0.6 |
| `browse`, no skew | 24.6 → 23.3 | 16.6–19.5 → 15.8–20.1 | 40.4 → 34.1 | 0.96; 0.70 | 0.9 |
| `leases` | 19.4 → 19.4 | 16.1–18.6 → 14.6–18.5 | 33.4 → 27.6 | 0.59; 0.46 | 2.5 |
| `ingest` | 24.5 → 23.1 | 20.0–22.7 → 19.7–23.0 | 31.5 → 28.0 | 0.62; 0.30 | 2.4 |
| 300549 | 23.9 → 23.3 | 17.0–19.0 → 16.0–18.1 | | 0.66 | 1.9 |
| 16393 | 19.8 → 19.4 | 13.8–17.4 → 11.0–14.8 | | 0.63 | 1.6 |

Trust the first column for the gain. In the cold one the new program always ran second, and its system time fell by a tenth with as many misses, so some of that difference is the machine's.

**The roofline.** A read that misses the page cache cost the kernel 21 to 31 µs, and one that hits 3 to 4. So with no skew the kernel alone took 16 of the 18 µs. Most of those reads are the one page of a lookup,
which no layout can spare. Only a cheaper way to read can ([reading-in-batches.md](reading-in-batches.md) has direct reads at 6 µs).

| Step | By itself |
|---|---|
| Tables and fences are searched by the first 16 bytes of their keys, as numbers, eight places at once. | Sifting the runs: 2.3 → 1.3 with no skew, and 1.9 → 1.1 under `ingest` |
| A seek passes records without building their keys. | Seeking: 1.07 → 0.95 under `ingest`, and nothing with no skew. That is within the noise. |
| A listing's range is kept until its directory changes, in a 32nd of the memory. | Reads under `browse`: 0.66 → 0.62, but no fewer misses |
| A plain file is listed by copying its encoded fields. | Reads in the view, with no skew: 2.3 → 1.5 |
| Paths are walked with more loaded ahead, and their list stays on the stack. | 1%, and 200 fewer bytes allocated |
| An inode's sole holder stays out of the tree of holders. | Setting handles under `ingest`: 0.32 → 0.19 |
| A scan reads its next window on another goroutine. | Cold, in batches of 4 MiB: 298–444 → 229–255 ns a file. Of 300 KiB: 496–830 → 413–490 |
| A loaded table is synced in the background, and the manifest waits for that. | In batches of 4 MiB: 356–460 → 327–333 ns a file. Of 300 KiB: 980–1,351 → 565–707 |
| A run's tables are opened 16 at a time. | A cold `Open`: 0.60–0.87 → 0.32–0.96 s |

The cache of files now follows the store's size. Flushes, and the directories that `Open` loads, stop growing with the memory. A standby took 1.8 to 2.5 µs under `ingest`, and 1.5 to 1.8 under `leases`.

Wrong guesses:

- **That 128 suspended guesses push each other out of the processor's cache.** Shifts of 32 gained nothing: user time was 17.4 µs either way.
- **That directories need more memory.** At 410 MiB an eighth in place of a twelfth changed neither time nor reads.
- **That four programs on one core could be compared.** Merges are paced by the clock, so they ran four times as long, and hid the gains.

## Hints in place of loads

The aim was again to halve an operation's cost. **It was missed: a seat became 11 to 24% cheaper, `Apply` 14 to 29%, and a standby 4 to 27%.**

The gate's rounds were recorded with its clock slowed four times, so that they had about 270 calls, as at the rated load. Each recording has 1.1 to 1.6 million operations on 2 million files, all in the page cache.
The old and the new program replayed it at the same time on four shared cores, with 2 GiB each, and with plans, `Apply`, reads and the store on goroutines of their own. Replies and changes had the same checksum.
Figures are µs of processor time an operation, from `perf`, without page faults, the scheduler and the replay's own work. Only those of one pair can be compared. No step was tuned on 7103 or 7105.

| Before → after, in three pairs | A seat in all | Plans | `Apply` | A standby |
|---|---|---|---|---|
| `leases` | 10.0 → 7.8; 9.6 → 7.8; 9.9 → 7.6 | 6.5 → 5.2; 6.3 → 5.2; 6.5 → 5.1 | 2.10 → 1.52; 2.03 → 1.56; 2.12 → 1.50 | 1.57 → 1.14; 1.38 → 1.05; 1.70 → 1.25 |
| 300549 | 16.8 → 14.0; 14.3 → 12.1; 14.3 → 11.7 | 11.4 → 9.4; 9.3 → 8.0; 9.5 → 7.8 | 1.79 → 1.45; 1.54 → 1.22; 1.60 → 1.21 | 1.45 → 1.26; 1.19 → 1.00; 1.42 → 1.21 |
| 7103 | 15.2 → 11.9; 12.4 → 10.2; 13.8 → 10.7 | 10.6 → 8.4; 8.6 → 7.1; 9.8 → 7.6 | 1.63 → 1.20; 1.29 → 1.05; 1.37 → 1.10 | not run |
| 7105 | 12.2 → 9.8; 8.3 → 6.6; 10.6 → 8.8 | 7.4 → 5.9; 5.0 → 4.0; 6.5 → 5.4 | 2.26 → 1.76; 1.52 → 1.15; 1.96 → 1.56 | not run |
| `ingest` | 13.2 → 11.2; 12.2 → 9.8; 15.5 → 12.4 | 8.7 → 7.3; 8.0 → 6.4; 10.4 → 8.3 | 2.05 → 1.61; 1.87 → 1.42; 2.34 → 1.78 | 1.27 → 1.05; 1.01 → 0.87; 1.28 → 1.11 |
| `browse` | 8.8 → 7.2; 8.4 → 7.2; 9.3 → 8.1 | 6.4 → 5.3; 6.1 → 5.3; 6.8 → 5.9 | 0.58 → 0.45; 0.57 → 0.43; 0.64 → 0.55 | not run |
| 300549, 10 million files, 107 MiB | 28.0 → 23.8; 20.7 → 18.4; 27.3 → 24.0 | 20.8 → 17.7; 14.9 → 13.5; 19.7 → 17.6 | 2.16 → 1.63; 1.66 → 1.30; 2.20 → 1.65 | 1.87 → 1.72; 1.93 → 1.76; 2.40 → 2.31 |

**The limit.** On this machine a line that is not in a core's own megabyte takes 150 to 280 ns, and independent loads still take 12 to 19 ns each. A hint of the processor (package `warm`) among other work
cost nothing within 32 MB, and 60 ns within 512 MB, probably for translating its address. By a count in the code, granting a lease touched about 48 such lines in `Apply`. No function of the variant has as much as 3% of a seat's time on 300549.

| Step | By itself, in one or two runs side by side |
|---|---|
| A key is four words. With five it went through the stack, and half of the time in `Hash` itself was one copy that waited for earlier stores. | In all: 14.5 → 14.0 on 300549, and 9.45 → 9.30 on `leases` |
| A guess asks for the memory of the next two, and is reset only as it begins. A trail's slot has its hash. | Plans: 13.8 → 13.0, and 8.9 → 8.6 |
| Walks are out of step, so that some compute while others wait. | Plans on 300549: 0 to 3% in three runs |
| A range is one buffer without pointers. | 300549: 13.7 → 13.5, and 340 fewer bytes allocated |
| A shift has its own workers, readings and hold on the tables. | Plans on `leases`: 7.8 → 7.5 and 8.9 → 8.7. On 300549, 1% |
| `Apply` asks for each link of a chain one write before the next. A session has its floor, deadline and request IDs at hand, and its few handles in a list. A standby links no timers. | `leases`: `Apply` 2.39 → 1.99, a standby 1.53 → 1.27 |
| Counts spare lookups of absent live records, a purge reads no retry record's value, and a planner works beside its helpers. | `leases`: 0 to 2%. They are aimed at waits, which were not measured: in a cell's profile, old retries took about 0.6 ms of each purge. |
| A file's record is cached at its first fetch, not its second. | Reads: 17% fewer on `leases` and 11% on 300549. Plans: 10.4 → 9.7 and 8.6 → 7.8 on `leases`. With a cache of only 4 MiB, 2 to 3% fewer reads, but plans on `browse` **rose** from 7.9 to 8.3. |
| A merge repacks a node without unpacking it. A tree that is seldom read merges eight runs in memory, not four. | A standby on 300549: 1.29 → 1.21, and with little memory 2.07 → 1.99 |
| A merge compares no keys while the deciding bytes stay the same. | 300549: 1 to 2% |

Wrong guesses:

- **That hints would hide the waits.** They hid about a third in `Apply`. The hints themselves then took 0.5 of its 2.0 µs.
- **That hints in groups would overlap better.** Groups of 4, 8 and 16 writes left `Apply` at 0.28 of the plans' time, against 0.27 one at a time. That is commit 70844e95.
- **That a profile-guided build would suit so flat a profile.** Trained on two workloads, it took 2% from the plans and from `Apply` on a third, and the build took 30 s.
- **That a cell reruns many guesses.** In a profile of a seat with 200 million files under `ingest`, second runs were 1% of `Apply`. The reader took 19% of that process, and merges 10%.

With 10 million files in 107 MiB, an operation made 1.2 reads before and after. One count found 0.51 for files, 0.14 for directories that the cache lacked, and 0.41 for listings, which read every run that has some of their directory.
None of these changes was timed in a cell, with a limited page cache, or for its p99. The gate's lock on a file with the most locks became dearer in four runs of four, from 0.03–0.06 ms to 0.05–0.10.
Its exchange with 16 events took 32 to 52 µs a weight before and 26 to 51 after, against a limit of 50.

## Rules 7

Nothing in the store's files changed: a new part of a node is packed as any other is. A guess assumes that a directory has no job, and that a writer who closes is the file's last, so neither waits for the end of a round.
A write that is excused from the limit on retry records is always run again, since its guess assumed that there was room.

**A slip:** the first version's purge still abandoned a closed file. The cases and the random suite both caught it.

## Files that somebody has shortened or replaced

Listing a folder showed only deletions. Each `Apply` now compares the format file, and one tree's manifest, with what was written, and takes a `stat` of each table of that tree.

- A table that is too short is damage. One with another inode or mtime has its trailer read again by its path, as `Open` would, and is synced. So a faithful copy or a `touch` is no damage.
  Blocks are not read again, which could hold `Apply` up for minutes. Their checksums show harm when they are used.
- Tables are written with `O_APPEND`, so that one which is shortened meanwhile ends short, and not with a hole.
- A new manifest is read back once it is in place, and put again if it was harmed on its way.

At 200 GB that is about 3,200 calls of `stat` in every fourth checkpoint and in each save, where there was one listing. It was not timed.

## Walks over deleted records

Only views noted gaps. So each guess, and each second run, of a call by number passed every deleted backlink of its file, and kept all the ranges that it had fetched.

- **Every stage notes gaps.** The fear had been that a guess sees a torn state. But it then errs only about ticks that the store has passed, of which no view is left.
  The serial stage sees half a round, so a key that the same round deletes and puts again must leave its gap (`revive`).
- **A gap dates from the last deletion in it**, not from the scan, so older views can use it. Gaps that touch are joined once the store has passed them. Before, one recent gap kept a whole chain from being joined.
- **A range with no live record leaves the memo** as soon as its gap is noted. A second run uses any range that covers its key.
- **A guess that has met many deletions reads alone.** In a batch, 128 guesses advance in step, and each would pass them all.
- A shelf with too many gaps keeps the lower half, not none.

| With 12,000 links of 205 bytes, one run each on a busy machine | Before | After |
|---|---|---|
| Each is removed, and the file touched by number, in rounds of 100 writes | 199,461 reads; 17 s | 85,042 reads; 2.1 s |
| The same in one round | 47,406 reads; 46 s | 37,726 reads; 1.3 s |
| 128 guesses of a `stat` in a new machine, after all but one were removed | 3,084 reads | 400 reads |

The trash already had a front that standbys keep, and the live tables keep nothing of a deleted handle.

## Rules 8

The branches for rules 5 and 6 are gone. The store's format did not change: the table `v` lies in the tree of live records, and only a round of rules 8 puts one.

| Rule | Choice | Why |
|---|---|---|
| Arrivals | They are live records, in an array by slot. A commit only lists them, and the end of the round puts them and the count. | No write reads them, so renames do not conflict and nothing is fetched. The plain maps would have lost their quick answer for absent records. The array takes 3 MB, and a full table about 2 MB more. |
| Freeing | A guess assumes that it is admitted, and its commit frees. A second run frees at once, outside its transaction. | Freeing stands after a refusal, which drops a transaction's effects. It only makes room, except that it may empty the write's own slot, so the check counts that slot as empty. |
| The lowest IDs | A session with over 16 records gets a sorted list of their IDs when a write first frees any, and loses it at 8. | Records lie by slot, which is not the order of their IDs. Clients that never free pay one test of a field. |
| The switch | Both gauges, *switched* and *switched at*, are among the settings. | Each round tests a field, and a last end reads no record. |
| The purge's allowance | The rehearsal adds two records for each write that is planned and not yet applied. | Without that the serial stage fetched the rest, as `TestAPurgeIsRehearsedForTrashThatIsStillToCome` shows. Always fetching the most would read nine times what a quiet purge needs. |
| A reach | It seeks from parent to parent, and stops at the limit. | The links in one parent cost nothing, and gaps already cover the deleted ones. |

With 12,000 links, removing the oldest and adding one by number took 4 reads and 37 allocations a call. Removing links between holds and their release took 1 and 48.

A read used to be run again if its view had other rules than its guess. Under rules 7 and 8 only a read that looks at the clock can differ, and that is run again anyway, so the mechanism went.

| µs of `Apply` for a `Rename`: the median of 600 rounds of 250, three runs each on a busy machine | Rules 7 | Rules 8 |
|---|---|---|
| Each commit puts its arrival and the count | 1.49; 1.70; 1.64 | 2.65; 2.93; 2.68 |
| The end of the round puts them all | 1.63; 1.53; 1.58 | 1.86; 2.10; 2.04 |

Wrong guesses:

- **That arrivals could be put as moves are.** Moves are rare. The first row above is that version.
- **That a purge is behind only if it has used its whole allowance.** The schedule still asks about `PurgeWork`, and the suite caught it.

Freeing was not timed, and the gate was not run. A session's records are a list by slot, so freeing one of a thousand still moves the later ones, as putting one always has.

## Fewer bytes

The logs' syncs queued behind the stores' writes, so the aim was 90 bytes an operation on `ingest` and 230 on `sweep`. **It was missed: they fell by 35 to 45%, to 148 and 268.**
Short runs of a cell had shown 137 and 271 before the change, but had not reached their merges.

The gate's checkpoints were recorded for ten minutes, with a tenth of the files, sessions and rate. They were replayed under `testing/synctest` into a store with a tenth of the memory,
and every byte that it wrote was counted. Each figure is one run. The least rates of flushes and merges were not scaled.

| Bytes an operation, with a memory that stands for | `ingest`: 7 GiB | 2 GiB | 400 MiB | `sweep`: 7 GiB | 2 GiB | 400 MiB |
|---|---|---|---|---|---|---|
| Before | 227 | 268 | 410 | 453 | 598 | 873 |
| All below, with 5% of the spare room for the tree `aside` and 28% for `files` | 148 | 167 | 256 | 295 | 348 | 540 |
| With 16% and 23% | 148 | 148 | not run | 268 | 329 | not run |

The changes of the second row were measured only together. The format is the same.

- **Buffers borrow the room that filters leave.** A quarter of the memory is kept for filters, which need little of it until the store is large. The cap of 4 GiB is gone.
  Blocks in memory lie in slabs, so the collector sees one object for about 330 of them.
- **A flush comes every 25 s, not 15,** at a time of the wall clock that follows `Phase`. The mark lagged by 26 s at most. Applying 38 s of the rated load again took about 6 s of processor time,
  and 3 to 6 s of wall time on four busy cores, so the period cannot grow.
- **Merges take eight like runs.** The old rule waited for eight inputs too, but then took in every older run that the newer ones matched by 80%, so a byte was written again at each doubling.
  Now they must outweigh it 6.4 times. By weights alone (`TestMergesStayRareInALargeTree`), a byte is written 1.95 times above 1.5 GiB, 3.8 above 15 and 4.6 above 36, with at most 20 runs.
  No store of that size was run, and one of over 4 GiB used to be kept to about eight runs, so its lookups and listings may have become dearer.
- **A flush no longer stops the merges in memory.** It may now be slowed for seconds, and lookups would have had four more runs to pass for each.
- **Every write, sync and freeing goes through the `Writer`.** The pressure is the nearest of three bounds: memory, stored runs, and the age of a flush.

`TestAPowerCutAtEveryStep` fails if any one of the four syncs of a flush is left out, or if a flush claims a checkpoint that came after it began. It was written after the change.

**The limit.** Checkpoints bring 139 and 201 bytes an operation. The live tables, which are a third of that on `ingest`, cost only 5 and 3 on the disk. What is left is mostly names and digests, which the generator draws at random.
By estimate, flushes alone write about 70 and 135. A tree that bounds its runs merges each byte at least once, which makes 140 and 270. Less would only put merges off.

Wrong guesses:

- **That deletions of short-lived leases were worth keeping out of the files.** The whole tree `live` wrote only 12 bytes an operation before any change.
- **That the tree `aside` was small.** On `sweep` every overwritten file goes to the trash, which is 56 of the 201 bytes, and that tree wrote more than `files`.
  The trash is never updated, so a tree of its own with rarer merges is the next thing to try. That is a new format.

Files are not reused, and nothing is compressed. Neither was tried.

## Expiries in a batch, and on threads

The serial stage sets a cell's ceiling, and the plan was to apply leases and expiries in parallel. **Threads gained nothing. The batch that they needed halved an expiry's cost.**

A round's expiries commute. Each changes an inode's chain, a session's list, the wheel, the history and the table of leases, and those share nothing. So each structure takes all of them in a loop of its own,
with no transaction for each. In commit 78c7e1ec the loops ran side by side, two of them cut by stripe, and a test showed the same bytes as the model's on 1, 2, 3 and 8 threads, under the race detector too.

| ns of `Apply` for an expiry in `BenchmarkExpiries`, three runs on 32 quiet cores | Rounds of 128 | 512 | 2,048 |
|---|---|---|---|
| One at a time | 2,744; 2,690; 2,968 | 2,463; 2,590; 2,478 | 2,313; 1,786; 1,927 |
| The batch | 1,602; 1,875; 1,401 | 1,539; 1,213; 1,121 | 861; 1,000; 1,106 |
| The batch on four threads | 1,823; 2,510; 2,019 | 1,225; 1,371; 1,288 | 947; 877; 1,040 |

The benchmark's rounds hold nothing else, and it stores each, so its figures are higher than a cell's. In a replay of `leases` on busy cores, in two pairs, decisions fell by 26 and 16%, and `Apply` by 2 and 11%.
The likely reasons why threads lose are that a whole batch takes a millisecond or two and needs two wake-ups, that finding the leases and encoding the changes stay serial, and that helpers take the sessions out of the serial stage's cache.

Grants were not built. By a profile of that replay, only about 13% of `Apply` could leave the serial stage with them, since checking a grant has to load its session and its inode anyway.
No counter of the rules was in the way.

Wrong guesses:

- **That the wheel and the sessions' lists, which no reply reads, were worth a thread.** They are about 8% of `Apply`.
- **That a busy machine could judge threads.** One run there showed 2,798 ns against 1,652 for four, which the quiet one did not repeat.

## The audit log

The audit record changes in every round, so a guess that read it would never hold. A snapshot therefore carries only its *terms*: the mode, and whether the backlog is at the limit or at twice that.
A guess holds if it had the terms that its round began with. It encodes its own events, its commit appends them, and the end of the round packs and hashes the pages.
Pages lie in the tree `aside`, and are read by their keys, so the history need not sort them. Their sequence is a minor number, because a major one above the base is taken to be absent from the store.

With the mode forced to 1 and nothing trimmed, the variant took 9% more processor time on `ingest`, and `Apply` 2% more. That is one pair of runs, made as in the next section.

**A slip:** *moved to* has an image, so it must be recorded after `AndRetain` has had its effect, and not where feeds are told. The cases caught it.

## Keeping blocks

In a cell at the rated load, reading blocks that the page cache already had was a sixth of a seat's time, and the only large item of a flat profile. The cache of files does not help a neighbour in the same block, or a listing.

A table now keeps each block that lookups have read twice, up to an eighth of the memory for all. Nothing is evicted before its table dies, so a hit takes no lock, copy or checksum, and nothing can be stale.
Waiting for the second read spares a new seat most of the allocation in its first second. A standby keeps none. Nor does a store whose files take over half of the memory, where few lookups would hit and the filters need the room.

Both programs ran the gate at the same time on four cores of a busy machine, with huge pages, 2 million files and 4 GiB. Each run had 30 s of 25,000 operations a second on `rearrange`, and of 40,000 on the others.
Figures are seconds of processor time in the variant, by the profile, so only those of one pair can be compared.

| Before → after, in three pairs | The variant in all | Of that, reading | `Apply` |
|---|---|---|---|
| `rearrange` | 13.3 → 12.4; 16.5 → 15.1; 16.4 → 15.6 | 2.5 → 1.7; 3.1 → 2.0; 2.9 → 1.9 | 1.3 → 1.1; 1.5 → 1.5; 1.5 → 1.5 |
| `leases` | 12.2 → 11.1; 12.4 → 10.3; 12.2 → 9.9 | 1.7 → 0.8; 1.9 → 1.0; 1.7 → 0.8 | 2.2 → 2.6; 2.4 → 2.4; 2.4 → 2.2 |
| `ingest` | 13.3 → 12.2; 15.7 → 14.4; 16.6 → 15.0 | 1.9 → 1.1; 2.4 → 1.4; 2.3 → 1.5 | 2.0 → 2.1; 2.3 → 2.5; 2.2 → 2.5 |
| With 512 MiB, one pair each: `leases`; `ingest` | 11.3 → 11.6; 17.0 → 15.1 | 1.6 → 1.6; 2.5 → 1.7 | 2.1 → 2.7; 2.1 → 2.5 |

Nearly all the reads that remain are the first two of each block: in the second ten seconds of a run, lookups made 3 to 9% of the reads of the first ten.
`Apply` has none of the new code, yet was dearer in most pairs. Quicker plans may make the gate's rounds smaller, which was not checked.

**The price** is heap, which the collector's headroom doubles. Where a virtual machine is slow to give fresh memory, that takes some of the gain back: first touches took 0.7 → 1.6 s in the worst pair, and under 0.3 s in most.

Wrong guesses:

- **That more trails would help `rearrange`,** where half of all paths find none. Displacing a trail at every fourth try, not every 32nd, took 18.1 → 18.5 s, and with five times the slots 18.8. Renames of directories soon change the paths themselves.
- **That a kept block should be asked for ahead.** With 0, 1 and 3 KiB of hints, lookups were 11.5, 11.4 and 12.4% of the variant's time on `leases`.

Not built: a listing fetches a page of subdirectories and a page of files, and uses one page in all. On `rearrange` a quarter of the fetched records are subdirectories, so by estimate 3% could be saved.
It also steps over one deletion for every two records.

## A store of the full size

Every load became a file, and every file stayed open ([SIZ8](bugs/SIZ8-lsm-ran-out-of-descriptors.md)).

| Option | Verdict |
|---|---|
| Hold loads back until they fill a table | A resync has 40 lanes, so that is 2.5 GB of memory. Not built. |
| Append each load to its neighbour's file | No second write. But each manifest would seal the open tables, so a slow resync would still leave small ones, and old stores would stay as they are. Not built. |
| Only close idle files | Built, as the bound that always holds. Alone it leaves 800,000 files at 200 GB, each with a `stat` in every fourth `Apply` and in each save of the manifest. |
| Join small neighbours | Built. A join claims no run, since loads would then go to newer ones. It gives up if a merge or a load has come between, and leaves the latest 256 tables alone, beside which the lanes are still working. |

`BenchmarkLargeStore` with 1 GiB, one run each on three cores of a busy machine, with a warm page cache. It loads entries alone, about 56 bytes each, and opens the store at once. Descriptors were five more than files throughout.

| Before → after | Files | MiB of heap | ms to open | s to fill |
|---|---|---|---|---|
| 1 million: import; resync in pieces of 4,000; absence | 25; 255; 13, both | 7.4; 7.6; 7.3, both | 7 to 14, both | 1.5; 2.2; 1.6 → 1.5; 2.4; 1.7 |
| 10 million, import | 205 → 205 | 22 → 22 | 24 → 17 | 15 → 15 |
| 10 million, resync | 2,505 → 648 | 24 → 22 | 72 → 31 | 21 → 30 |
| 10 million, absence | 87 → 87 | 27 → 27 | 27 → 24 | 11 → 12 |
| 100 million, import (5.5 GiB, in memory) | 750 | 162 | 209 | 129 |
| 100 million, resync | 1,672 | 162 | 183 | 147 |
| 100 million, absence | 405 | 197 | 73 | 100 |

The old code was not run at 100 million, where it would have made 2,000 and 25,000 files. No store of 200 GB was made. By these figures it has 3,200 to 6,400 full tables and some hundreds of small ones in each tree.
Its indexes take about 1.1 GB, which no setting bounds, and it opens by reading about 3.5 GB of them and of filters.

A store of 48 million files that the old code had loaded as 12,000 tables would not open with 2,048 descriptors. The new opened it in 0.7 s with 778, and joined it to 751 files in 150 s at idle priority.
The longest `Apply` meanwhile took 0.46 s. The old code then opened it too, and every scan had the same checksum.

A loaded table that lay above the oldest run kept its filter after a restart, room or no room. It now does without, as it did when it was loaded.

## Calls by number beside many new links

A scan looked through up to 511 of its shelf's new keys unsorted, and the backlinks of one directory tie on all but their names. A link by number did that in its plan, and again in the serial stage ([RN2](bugs/RN2-links-by-number.md)).
A scan that finds over 16 now sorts them into the last run, and passes a run that lies on one side with two comparisons.

| µs for a removal and a link in `BenchmarkQueueOfLinks`, three alternate runs on a busy machine | Before | After |
|---|---|---|
| Plans | 46; 51; 46 | 22; 23; 23 |
| `Apply` | 41; 44; 41 | 26; 28; 29 |

The earlier tests missed it because they counted reads and allocations, and stored each round at once.

## What still misses

- Plans and reads on `rearrange` are as dear as they were. In a replay on busy cores, listings were 23% of a seat's time, lookups in the tree 10%, and walks 9%.
- The purge and the exchange passed in the last run at 100 million files, but took 0.6 to 2.5 ms, and 65 to 120 µs, in six before it. At 1 million they take 0.5 ms and 29 µs. The gate counts the whole process, and flushes
  just before it measures. In the one run that looked, two or three merges were under way, and the exchange's wall time was 33 µs. Gentler pacing of large merges did not cure it.
- At 200 million files, from cold and just after the fill, `ingest` held only 94,000 operations a second, with the serial stage 0.47 busy. That run was not profiled, and came before the last change to the pacing.
- Directories cost a standby about 110 bytes each and their names, until they fill a twelfth of the memory. At 10 million files, drawn workloads 4, 101 and 103 took 5.2 to 7.5 bytes of memory a file.
  Long names are stored as they are, and 101 and 103 took 171 and 157 bytes of disk.
- The disk figure is that of a fresh fill. Old values may add a half before the oldest run is merged, or as much again in a tree of under 4 GiB, or seven flushes if that is more, and more while that goes on. A page costs a read for each run that has some of its directory, so one that is written to all the time costs more than three.
- The *first* scan over a long stretch of deletions still steps over all of them, about 70 ns each, and so is not bounded by 2 ms. Gaps are lost with the machine, and past 32,768 of them.
- Indexes, about 0.4 bytes a file, always stay in memory, and so are not bounded by `MemoryBytes`. Filters are: past a quarter of it, the oldest run does without, and a missing name costs a read.
- With every live table at its limit at once those took 1.1 GB, before they became open tables.
- A page of 100 entries costs over 100 µs in all, which is most of `browse`.
- A second run that has to fetch does so one record at a time. That happens when a round is guessed before an earlier one that moves a directory is known.
- A table that somebody is still reading when its merge has passed it is freed at once.
- The purge of the largest session took 2.5 ms in the one run on a busy machine since the trash came.
- `Open` reads every index and filter, so its time grows with the store. It was timed up to 100 million files.
- Each batch of a resync becomes a file at first, so small batches are slow.
- A purge steps over the deletions of a lapsed deadline, if a record before them was left and no merge has dropped them.
- Nothing here was run for hours, or through a real power cut.

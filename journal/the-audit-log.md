# The audit log

An archive must say years later who opened or changed a record. Feeds could not: nothing was recorded until somebody watched, opens and refusals left no event, and a slow reader lost events.

## The form of events

| Option | Records put and deleted at the rated load | Verdict |
|---|---|---|
| A feed of the root that drops nothing, one record an event | 85,000 a second of each (estimated), beside about three a write today | Not built. It would add about two thirds to the records that each checkpoint carries. |
| Pages of 8 KiB, closed at the end of each round | 2,000 to 3,000 a second of each (estimated) | Chosen. The hash is taken once a page, too. |

The root was not watched under load first, as had been planned: the count of records decided it.

- **Events carry the whole path**, which about doubles them. Without it `history` would need every directory's past before it could print a line, and could not after a gap.
- **The mode and the backlog are fixed for a round**, so no write depends on another's events, and a cell that audits nothing pays one branch.
- **The archiver's own write deletes pages.** A mark for the purge to follow would have needed a sixth task and a new schedule.
- **Executors withhold locators, and not gateways.** A gateway would have had to rewrite listings, and would learn of a start late.
- **The archiver's own events wait in the cell** until another event comes. A flag that hid them would have been a way round the log.

## Cost

`ingest` at 20,000 operations a second for 28 s, three seats and no standby, on four cores of a busy machine, alternately. Processor seconds since the start:

| | Executors | Gateway | Monitors | Warden with the archiver | All | Worst 5 s of writes, ms |
|---|---|---|---|---|---|---|
| Off | 55.8, 55.2, 55.9 | 7.1, 6.8, 6.9 | 24.4, 23.7, 23.8 | 1.3, 1.4, 1.3 | 88.6, 87.1, 87.9 | 189, 228, 224 |
| On, with opens | 56.1, 56.6, 57.0 | 6.9, 7.0, 7.0 | 21.7, 21.6, 21.8 | 6.0, 6.0, 6.1 | 90.7, 91.2, 91.9 | 151, 389, 251 |

That is 4% more, nearly all of it the archiver's, which also took an inventory of a changing tree. The four cores were nearly full, which makes rounds larger and hides some cost: the monitors' time fell.
The worst windows are noise at this load. **At the rated load it [costs far more, and breaks promises](against-the-release.md#release-070)** (AU3). An event took about 210 bytes, or 90 compressed with this workload's random names.

## The index

Each segment gets a sorted run of 40-bit hashes, of inodes and of (directory, name), and sixteen runs are merged into one. Paths are no keys: a name is looked up in every directory that ever had the path above it, which also finds a file whose directory was renamed after its removal.
A search begins where a hash should lie, and so reads one piece of a large run.

`BenchmarkHistory -events 100000000` (1,061 segments, made and indexed at 460,000 events a second on four cores) found a file six levels down, with five events, in 0.27 s; a million events took 0.32 s. Its events compress far better than real ones, and the page cache was warm.
Following the files that a rename replaced came later, and reads the file's own segments once more.

## What was wrong at first

- `history` followed inodes alone. `put` saves by a rename, so after a later `mv` a file's earlier contents were missing from its history.
- With the log forced on, the suites of the mount and of `client/archive` showed that `get` failed on a file that was removed between its listing and its open. It now leaves that out. Two races of a user's mount, which is served from a removed file's locator where nothing is audited, end in `ENOENT` and `ESTALE`.
- The second reader of the rules found that a stop followed by a trim deleted pages with no event.

## Left open

- The trash at first showed a user locators with no open, even that of a file which had another name. The gateway now withholds them all: to withhold only live files' would let an owner overwrite a file and read it from the trash. So her `undelete` refuses contents that she cannot open. It would need an operation that opens a trash record.
- The backlog's limit is the cell's. Only an archiver that keeps up stops one user from filling it.
- A client of 0.6.0 prints no reason that a gateway gives. It drops a frame of `KindFailure` unread, and a reply carries only a code, or for `OVERLOADED` a cause that it must know already.

## Receipts

Executors already sign each bundle of reads with its calls and replies. So a gateway gives a `Stat` or `List` with two flags a bundle to itself, and answers with those signatures. That needed no new call, and no change to an executor.
The gateway checks no signature, since its one thread would spend 200 µs on each. The client does, and asks again. A receipt's reads follow from its replies, and its readable part is made again from them, so no byte or line of it can change.

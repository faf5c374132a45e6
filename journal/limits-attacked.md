# Five limits, attacked

L3d, J21, K30b, J36 and TE4 each had a proof that no program could fix it. Before they were listed as limits of the design, a second reader looked for what each proof assumes.
The experiments ran as root on Linux 7.3, against a FUSE file system of a few dozen lines that was mounted with `default_permissions`, as ours is. They did not use the real mount. All else is argument.

| Limit | The proof | What is left |
|---|---|---|
| J36 | Falls in part: a mount can move its caller's offset during an `fsync`. | The offset straight after the write |
| TE4 | Its premise is false: a mount can refuse a `stat` and pass a path. | Programs in healthy volumes need that `stat`. |
| L3d | Holds for three seats with no trusted judge. | All of it, in this design |
| K30b | Holds. | Less than the row said |
| J21 | Holds. | All of it |

None of the attacks gave a fix that was both small and whole, so no code changed.

## J36: the offset after an append

[The proof](bugs/J36-three-wrong-answers.md) assumes that replies and notifications are a mount's only ways to an offset. In the experiment, another machine had put 13 bytes before each append.

| Attack | Result |
|---|---|
| Reply with 13 bytes more than were written. | The write fails with `EIO`. |
| Reply `ERESTARTSYS`, so that Linux chooses the offset again. | Linux refuses the reply with `EINVAL`, and the write hangs. |
| Give Linux the size before the write. | It works if something has made Linux ask: after a `stat` the next append came at the true end. But Linux does not ask between two appends. So the mount would have to know beforehand. |
| Give one machine at a time the right to append. | By argument: a mount learns that it needs the right from a write whose offset is already chosen. Taking it at the open would let one machine keep a log from all others. |
| During an `fsync`, borrow the caller's descriptor with `pidfd_getfd`, and seek. | **It works.** The offset was 47 after the write, and 60, the true end, after the `fsync`. It took 0.5 ms. |
| The same inside a write with `O_SYNC` | The write's return puts the wrong offset back. If the descriptor has been copied, the seek waits for the write, which waits for the mount. |

So "the only cure is to forbid appends from two machines" is wrong for an offset that is read after an `fsync`, and that is what the script of J36 reads.
The mount would note by how much a save has moved a handle's last append. At that handle's `fsync` it would take the descriptor's number from `/proc`, and seek if the offset is still where that append left it.

We did not build that. It would make the script pass and leave the common case, a program that asks straight after its write. Those bytes have no place until they are saved.
It needs the right to trace the caller, and can race with the caller's other threads. And closing the borrowed descriptor sends the mount a flush of its own, which in a vault must not count as the writer's close.

## TE4: the root while the first cell is down

[The proof](bugs/TE4-stale-root.md) says that Linux asks alike for a `stat` and for the check of a path. The requests are alike, but Linux does not send them on the same occasions.

| Attack | Result |
|---|---|
| Give the root's attributes a long life, and list the root once. Linux then doubts only its atime, which a `stat` wants and a check of a path does not. Refuse every further request for them. | **It works.** A `stat` of the root gave `EIO`, twice. One of a file beneath it succeeded, with no request about the root. |
| Keep the size and times in every cell. | By argument: a copy is exact only if each change at the top waits for every cell, so any cell's outage would stop them. |
| Show the last values that the first cell gave. | They lack a change that it confirmed to somebody else just before it stopped. |

The refusal was then tried with ordinary programs, on a directory beneath the root.

| | |
|---|---|
| Worked | `cd`, `ls`, `find`, `mkdir -p`, `realpath`, `findmnt`, `tar`, a dry run of `rsync` |
| Failed | `df`, `git rev-parse`, Python's `Path.resolve(strict=True)`, and `mountpoint` of the root |

So a refusal does not stop every volume, but it breaks programs in volumes whose cells are well, and `mountpoint` would call a working mount dead.
The present time as a stand-in makes nobody miss a change. It stays, as a choice between two harms.

## L3d: a false write that no third variant checks

[The proof](bugs/L3d-unchecked-rounds.md) is that two worlds send the same messages, and `control.TestALoneReplayThatDiffersKeepsItsStoreAndStopsNoWrite` plays both. It assumes that two votes suffice, and that only variants can execute a round.

| Attack | Verdict |
|---|---|
| Answer only on three matching votes of four seats. | That ends it for two faulty executors. It is another design, with a fourth executor at full load, and a majority is fixed at two of three. |
| Wait for the third of three. | One silent liar then stops the cell, and so does a pause. |
| Stop writes for a while at a lone dissent. | Nothing new arrives meanwhile, so the choice is only put off, and a liar gains a stall. |
| Let a trusted judge, such as the model, replay the round on records that it has checked against a certified digest. | That parts the two worlds, so the proof needs "no trusted code executes requests". But the rules would join the trusted code, whose every bug could stop a cell, and the judge needs a whole sound state from before the round. A further variant does as much without being trusted. |
| Make a damaged executor notice its damage. | Checksums narrow the causes. They cannot cover damage that came before they were computed. |
| Keep the log, and replay when a variant returns. | The cell does, as far as the log has room ([J9](bugs/J9-a-dissent-outlives-the-log.md)). |

## K30b: one slow clock at an import

[The proof](bugs/K30b-a-slow-clock.md) assumes that an import has no input but the backup and one clock.

| Another input | Verdict |
|---|---|
| The kernel's word on whether its clock is synchronized | `adjtimex` said "not synchronized" on the test machine, where nothing was wrong with the date. A refusal would stop sound restores, and a clock can follow a wrong source. |
| A mark that each import leaves on its machine, or beside the backup | It dates the last import, and not the end of that cluster's life, which is what counts. A restore is also most needed on a new machine, from a read-only copy. |
| The `Date` of an S3 store | The proof overlooked this clock. But a store is set after the import, and a folder store has none. |
| The highest tokens that clients have seen | The new cluster has a new authority, and cannot know when it has heard from the last client. |
| Random bits | They keep inode numbers apart, and cannot make tokens rise. |

The limit is narrower than its row said. The line rises by 262,144 numbers a second, and a cell at its rated load draws at most about 120,000.
So at that load the clock must be slow by over 54% of the time for which the old cluster ran after its last leap: 13 hours after a day, and over six months after a year.

## J21: a pause of a machine with all its clocks

[The proof](bugs/J21-a-pause-of-all-clocks.md) assumes that a pause leaves no trace in the machine, and that the cell goes on without the holder.

| Attack | Verdict |
|---|---|
| Read the hypervisor's own marks, as in `/dev/vmclock0`. | That device tells of a migration or a restored snapshot. We found no promise that it tells of a plain pause. The test machine is virtual, and has neither it nor a PTP clock nor an RTC, so nothing could be tried. |
| Take a forward step of the wall clock for a pause. | The step comes only when an agent or NTP has run, after the first stale answers. It could bring the next renewal forward, which is due within a third of the TTL anyway. |
| Look at the socket before each cached answer. | The recall may not have been sent again yet, and an empty socket proves nothing. |
| Let writes wait until every holder has answered. | That ends it, and lets one dead client stop a directory for good. |
| Ask the cell at each use. | That is to do without the cache. For a lease it does not even help, since the pause can come between the answer and the act. Only a fence does. |

## Why J36's correction was not built

To move a caller's offset during its `fsync`, the mount would take a copy of its descriptor, which needs the right to trace it, and would race with its other threads. The offset would still be wrong between the write and the `fsync`,
and for good in a program that never syncs. So no program could rely on it, and the rule for users would be the same as today: append under a lock if you need the offset.

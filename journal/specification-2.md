# The second specification

[spec/SPEC.md](../spec/SPEC.md) is version 4 of the rules. This page records why it is as it is. It was written before any variant followed it, so
every figure here is arithmetic unless it is said to be measured. The measurements are from a shared machine with a load average near 55 on 32 cores.

## The problem

A review of commit 1d15d76 found that beyond memory a cell answers 7,000 to 25,000 operations a second, because a `stat` costs 2 disk reads and a listing 32 to 42.
One rename could cost 98 ms, one user could take every session, and retention leaked. All of these causes lie in the specification, so tuning could not cure them.

Every rule is written five times, in four variants and a model, and each is a chance to disagree. So a rule stayed only if a requirement needs it, and work that can be done once, in a gateway or a command, is done there.

## The decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Where attributes are | In the entry. Directories are a table apart, keyed by place. A file moves out at its second link, and never back. | Directories keyed by number: a cold step would take two reads. Moving back: one more rule, to save one read. |
| Finding a file by number | Every file has a backlink, and `Create` may shorten it to a prefix of the name. A gateway completes it by listing. | See "Bytes and compatibility". |
| Numbers | A base plus the write's position. | A count of successes chains every write to those before it. Round numbers restart at an import. |
| A round's changes | The records that differ, which follows from the two states alone. | "Whatever a step put" makes every author copy the steps. |
| Bounding a round | A weight from the request's bytes. A request that needs more is sent again as heavy. | Counting real work and refusing the rest of the round chains the writes, and refuses bystanders who come after an attacker. |
| Ending a session | It sets two fields. Its leases stop nobody from then on, and the purge deletes them. | Deleting the first 64 at once: a client with 65 met its own leases after `CloseSession`. |
| Revoking a name | A write ends 16 sessions, and is repeated. A session with a lease runs out its deadline, unless the operator overrides. | A mark on the name, which every request would have to check. |
| Quotas for names | Counted from the records, with one multiplier a name. An administrator has 32 shares, so 40,000 sessions need no set-up. | Six stored limits a name. |
| Quotas for volumes | Running figures, from when an operator makes the account. An existing tree is counted by the command, which sends `SetUsage`. | An account for every top-level directory forbids renames that work today. Adopting a tree node by node is exact under load, but puts a sum and an account in every directory. |
| Feeds | A ring of events for each watch, with paths of up to 1,024 bytes. Its oldest event is dropped without being read. | A budget in bytes, trimmed by the purge: at full load trimming fell behind in 14 s, and the gap then expired readers who were up to date. Finding paths when the feed is read: after `rm -r` there are none. |
| A change to a file with many links | Announced at once where it came, and by the purge at the other links. | All at once is 65,000 events. The first few only would drop a link out of its owner's feed. A queue with a quota let one user refuse another's `chmod`. |
| Settling in a vault | Computed from lease time, with no timer and no write. An outage then locks no temporary file. | A limit on how long a file may stay open: no requirement needs it, and `Hold` or `Retain` fixes a file at once. |
| Directories in a vault | They can be renamed while young, and only within their parent. So a directory is old by the time that any file beneath it settles. | Comparing ages and depths on a move. |
| Room for later features | None is reserved. A chunked file's root can go in its locator, and recalled leases come with a version of their own. | Reserved fields, which nothing could test. |

### Bytes and compatibility

The best variant must keep a file in 100 bytes, and a call by bare number must go on working. With names of 25 bytes an entry takes about 83 bytes before any compression, and a backlink with the whole name 28 more.
The first design let a cell choose between the two, by leaving backlinks out. That also made a missing file hard to tell from one that could not be found, which is dangerous for the collector of contents.

A backlink with four bytes of the name takes about 12, which makes 95. It always says whether the file exists and in which directory, and a search through the names that begin alike finds the rest.
The creator chooses the length, since only it can know whether the names differ early.

**The figure of 100 holds for a file that is made under its final name, with a prefix, no locator and no xattr.** A renamed file, and so each one that `rsync` deposits, has a whole backlink and takes about 111. Kept times add up to 16, a vault 6, and the mount's locator more.
Names of 100 bytes cannot meet the figure in any layout.

## What the tools do in a vault (measured)

Each tool copied a small tree and a file of 10 GiB between folders in memory, under `strace`. The gap is the longest time for which a file is closed and unchanged before the tool's last change to it.

| Tool | Calls on one file | Longest gap |
|---|---|---|
| `rsync -a` 3.5.0 | Creates `.f.XXXXXX`, writes, closes, sets xattrs (with `-X`), times and mode, and renames. | 1 ms |
| Python 3.11's `copy2` | Creates `f`, writes, closes, and sets times, xattrs and mode. | 1 ms |
| `rclone copy` 1.60 | Creates `f`, writes, closes, and sets times. | 3 ms |
| `rclone copy` 1.76 (traced with 2 GiB) | The same as `f.….partial`, which it then renames. | 7 ms |
| The same with several streams | It also reads the file back, between setting times and renaming. | **19.3 s** |

All but `rclone` 1.60 set directories' times or modes after their contents, long after they were made, so a directory in a vault must never refuse that. Symlinks are made under their final names, and get their times at once. No tool renamed a directory.

The last row would leave a locked `.partial` file. Letting an owner's read handle delay settling was rejected, since a program that polls a file would keep it unlocked. The mount takes a write handle when the process that made an unsettled file opens it again.
[closing-early](closing-early.md) has their runs against a vault. `rsync -H` cannot work in one, and `--delay-updates` needs a settling time longer than the transfer.

## Deep against shallow (measured)

A throwaway program kept 14 million directories with names of 25 bytes in one table with a keyed hash, a cache line each, and walked paths to the deepest ones. Each figure is the processor time in µs of a walk, one more lookup and a reply, as the median of three runs. One request in 500 renamed a directory.

| Walk | Uniform: 4 deep, 25 deep | Ratio | Zipf 1.1: 4 deep, 25 deep | Ratio |
|---|---|---|---|---|
| One path at a time | 2.3, 11.6 | 5.1 | 1.4, 5.6 | 3.9 |
| 64 paths in step, a level at a time | 1.1, 3.3 | 3.1 | 0.6, 2.4 | 3.8 |
| A cache of 262,144 paths, which any rename empties | 3.2, 12.3 | 3.8 | 1.7, 7.4 | 4.4 |
| The same, checked against the renamed directories | 3.1, 12.2 | 4.0 | 1.2, 3.4 | 2.7 |

**No walk is within the target of twice by itself.** The design had counted on a cache of prefixes, which was a wrong guess: it hits 2% of uniform requests, and costs more than it saves. The time goes to waiting for memory, and walking many paths in step overlaps those waits.
That leaves 2.2 µs between the two depths, so the target is met once the rest of a `stat` costs 1.2 µs or more. One path at a time needs 7 µs, which only a read from disk supplies. This is why a variant is given its reads in batches. Names chosen by an attacker were not tried.

A chain of 256 directories in memory took 175 µs to walk, and one direct read that nothing overlaps took 29 µs of processor time. So a heavy rename with two paths of 256 steps and 16 cold symlinks each costs about 1.3 ms. With 40 symlinks it would be 2.7 ms, which is why there are 16.

## Costs at 2 billion files

The stock tree has 145 files a directory. Memory is about 2.5 bytes a file for filters, 0.5 for indexes and 0.9 for directories, against a target of 4. Reads assume that directories are in memory, that no entry is, and that filters err 2% of the time. Serial times are guesses.

| Operation | Reads (target) | Bytes changed | Serial µs |
|---|---|---|---|
| `stat` or a small `getxattr`, by path or with a hint | 1.02 (1.1) | 0 | 0 |
| The same if shared or by bare number; a large `getxattr` | 2 to 3 | 0 | 0 |
| A missing name | 0.02 (0.1) | 0 | 0 |
| A page of 100 | 2.5 (3), and one for each shared file | 0 | 0 |
| `create`, `mkdir` | 0.02, and merging (0.5) | 300 | 3 |
| `setattr`, small `setxattr`, `open`, a lease, `close` with attributes or in a vault | 1.02 | 220 | 2 |
| `close`, renewal, expiry | 0 | 10 to 70 | 0.5 to 1 |
| `unlink`, `rename`, `link` | 1.04 | 150 to 400 | 4 |

The heaviest drawn mix has 84,000 writes a second. At 3 µs each, with 50,000 expiries, the serial stage is 0.28 busy, against a target of 0.5. Uniform `browse` needs 111,000 reads a second from a disk that gives 105,000, so the layout alone reaches about 87,000 operations with a short tail.

## What the attacks found

One fresh reader made 25 findings against the design. Another attacked the first full text, and the author of the model then asked five questions. The text changed for these.

- **One user could hurt others.** They could blind the audit feed, have others' writes refused through jobs, set the purge's pace, and start a search through a directory that they could not enter.
- **Quotas.** A volume's owner could shed its quota by renaming it, no existing tree could get one, and a name at its limit of retry records could not close a file.
- **Vaults.** A hold froze deposits that had no contents yet, an owner could not extend a retention in a long vault, and a hold above a vault covered nothing.

Nobody has attacked those answers.

## What is still in doubt

- **The worst request exceeds 2 ms when directories are not in memory.** A rename that starts at two directories 256 deep can make 1,024 dependent reads, which is 30 ms. No bound on steps cures that: 2 ms buys 69 reads, and a rename in a drawn tree can need 112.
  A tree with 3 files a directory needs 20 bytes a file to keep its directories in memory. A limit on files bounds how many directories a user can make.
- **Weight is a loose bound.** A light request can cost some fifty times a plain one, so admission must also go by measured work.
- **The serial stage can be made to wait**, by a rename that leads a later write of the same round elsewhere. The interface has it count such reads.
- **Some calls answer differently.** Nothing deeper than 256 can be reached, a path follows 16 symlinks, and a file's other links hear of a change a little later. One user's jobs can delay that for everybody, but refuse nothing.
- Any reader of a file can take all of its 1,024 locks, and one sparse file can fill a volume that several users share.
- Four experiments of the design were not run: whether each engine meets the figures through its public API, whether parallel execution pays in rounds of 170 calls, whether a standby starts in 300 ms, and whether the purge keeps up.

## What the rest of the system needs

| Part | Change |
|---|---|
| Gateway and monitor | Weights, the two answers that a gateway acts on, and the new calls. |
| Host | It drives plans and views, and drops reads that two seats have answered. |
| Resync and audit | The tables are new, and keys reach 272 bytes. A range must be able to start inside one huge directory. |
| Backup and `fsck` | An importer for old backups, and the invariants of §16. A running cell cannot convert, since every record changes its key. |
| Mount and client | They keep places with numbers, use the joined writes, reuse retry slots, and show `Usage`. |
| Collector | Only `NOT_FOUND` means that a file is gone. |
| Lab | Hostile names, checks of vaults and quotas, and one command for the variants' targets. |

# Rules 3: the next specification

> **This is a design. None of it is built or measured.** Figures are arithmetic from a review of commit 1d15d76, or
> are marked as guesses. What is not mentioned stays as in [rules 2](../spec/SPEC.md), whose notation is used here.

Beyond memory a cell answers 7,000 to 25,000 operations a second, because a `stat` costs 2 disk reads and a listing 32 to 42.
One rename can cost 98 ms, one user can take every session, and retention leaks. All of these causes lie in the specification.

The meaning of a round stays that of its writes run one after another. The specification will give each operation as
conditions, a ranking of their errors, and effects. A bound on work ranks with the lookup or read that meets it. Other new conditions rank after the old ones,
in the order given here, then the bound on events, then quotas. A round's changes are the records that differ from its start.
An **operator** is an administrator who is also the superuser, since on root's mount every user is an administrator.

## Records

Numbers in keys are `be64`, and a name runs to the key's end. A `sum` is a `uint` of up to 128 bits.

| Table | Key | Value |
|---|---|---|
| account | `a` account | `uint` files, `sum` bytes, `uint` file limit, `uint` byte limit (0: none) |
| event | `c` watch, sequence | see "Events" |
| directory | `d` parent, name | node; the root has parent 0 and no name |
| entry | `e` directory, name | node, or a *stub*: `byte` 0x80 + type, `uint` inode |
| globals | `g` | `uint` base, imported, longest term, session cursor, watch cursor, job cursor |
| handle | `h` session, handle | `uint` inode, `byte` access (+4 in a vault), `uint` directory, `bytes` name |
| job | `j` inode | `byte` again, `bytes` last locator key visited, `bytes` event body |
| lease | `l` lease | as in rules 2, locks included |
| shared file | `n` inode | node |
| orphan | `o` inode | node, open with no link |
| file locator | `p` inode, directory, name | empty |
| directory locator | `q` inode | `uint` parent, `bytes` name |
| retry | `r` session, `be16` slot | as in rules 2 |
| session | `s` session | as in rules 2; deadline 0 means ended |
| name | `u` caller's name | `uint` barred below, broken below, six limits (0: the default), and a reserved 0 |
| vault | `v` directory | `byte` mode, `uint` period in s, settling time in ms, settling limit in s |
| watch | `w` directory, `byte` 0 superuser's or 1 owner's | `uint` watch, `bytes` caller's name, `uint` uid, gid, count and groups, `uint` bytes, first |
| large xattr | `x` inode, name | `uint` length |
| its value | `y` inode, name | the value |
| garbage | `z` number | `byte` 1, `uint` account, bytes (xattrs); or `byte` 2, `bytes` caller's name (events) |

A **node** is the following. An optional part is present exactly when it is not all zero or empty.

```
byte type;  uint parts;  uint inode, version - inode, mode, uid, gid, size
int  ctime, mtime - ctime, atime - ctime
0x0001 digest        32 bytes
0x0002 content name  bytes (what the API calls the locator)
0x0004 small xattrs  uint count, then bytes name and bytes value, ascending
0x0008 located       nothing follows: it has file locators
0x0010 vault         uint vault, int birth - ctime, uint lease times of birth and last stamp,
                     byte state (1 fixed, 2 abandoned)
0x0020 directory     uint subdirectories, sum bytes, uint pins
0x0040 account       uint (directories, shared files and orphans)
0x0080 links         uint nlink (shared files)
0x0100 target        bytes
0x0200 device        uint
0x0400 large xattrs  uint count, uint bytes of names and values
0x0800 retention     as in rules 2
0x1000 holds         uint number of the write that placed the latest, then as in rules 2
0x2000 chunk root    32 bytes
```

Replies keep the inode record of rules 2, built from the node, since old clients refuse anything else. Its `parent` is
the directory by which the request came, or 0 for an orphan. New information travels in new sections, sent only when a flag asks.

**Directories are apart**, so that a walk touches only a small table that stays in memory. A name is in `d` or `e`, never
both, and a listing merges them. Every linked directory has a `q` record. Keying directories by number was rejected, because a cold step would take two reads.

**An xattr is small** if, when it is set, the names and values of the node's small xattrs would total at most 256 bytes.
It changes tables only when it is set again. Large names are apart from their values, so that listing them never scans 8 MB.
`List` with `WithXattrs` adds the small xattrs of each entry that the caller may read, and marks the others as withheld. The digest always comes.

**A file's second link** moves its node to `n`, leaves stubs, and puts a locator for every link. It never moves back,
which spares a rule and costs a second read. **Losing the last link** moves a node to `o` if a handle record names it, and otherwise
destroys it. Destroying deletes the node and its job, and puts a garbage record if it has large xattrs. Locators go with their links. An orphan has no way, and makes no events.

## Numbers

Write p of a round has the number **N = base + 4p**, whether or not it succeeds. The base then rises by four for each write.
A purge comes first, and always raises the base by 4,096. Its k-th stamp or link visited uses base + 4k. Genesis sets the base to 4 and
`imported` to 1, and puts account 0.
Round numbers were rejected as a base, since an import restarts them.

- A session, lease, watch or new inode is N. A file made with `NoLocator` is N + 1. Creation and every stamp set the version to N + 1.
- Fencing tokens and versions still rise in the order of effect, and are never reused. They have gaps, as they always had.
- A write's events have the sequences N to N + 3. Sequences rise but are no longer consecutive, so only `CURSOR_EXPIRED` signals a loss.
- A parent's size, subdirectories and bytes change by addition. A change of entries, but not of bytes alone, gives it the round's times and the greatest version.
  These commute, so creates in one hot directory run side by side and its record is put once. Only a write that reads those
  fields (a version guard, `Rmdir`, a reply with that directory's attributes) must wait for its predecessors. Lazy mtimes were rejected because they break P3.
- Quotas are exact. Where usage plus the round's possible increases fits the limit, no check can fail and the order is
  irrelevant. Otherwise those writes run in order, except one too large ever to fit. Checking against the round's start would let 1,024 writes each take the whole remainder.

Writes therefore conflict only over a name, a file, a retry slot, a nearly full limit or feed, or a directory on their way that is moved or changed.

## Places and permission

A **place** is a directory's number and a name. The **way** to a directory is its chain of ancestors, which is unique.
Every request that finds a node has the way to it at hand, and permissions, events and holds all use that.
`At` may be a directory, whose way is checked as now. If it is another inode, the first rule that applies decides.

1. The request has a place (`HintAt`, `HintName`) whose entry is that inode. The caller must be able to search that directory and its way. Other links are irrelevant.
2. It is an orphan. Administrators and the superuser pass, and others get `ACCESS_DENIED`.
3. It has locators. They are tried in key order, and the first whose way passes is used. If all fail, the answer is
   `ACCESS_DENIED`. If some remain untried at the bound on work, it is `LOOP`.
4. The request has no place, and the number is odd, above `imported` and below the base: `PLACE_NEEDED`.
5. Otherwise it is `NOT_FOUND`.

So any of 65,000 links works by its place, and no bound produces a false denial. A handle is resolved by the same
rules from the place where it was opened, without permission checks. Closing one needs no way, and cannot fail. Only the owner links, as now.

**A file gets a locator** when it is created, unless the request says `NoLocator`, and always when it is renamed or linked.
A locator costs about 33 bytes. **Compatibility and the target of 100 bytes a file cannot both be had**, so a cell chooses. By default gateways
strip the flag, and every call by bare number works as before, except a user's on an orphan. With the setting `compact_files` they pass it on from the mount, bulk deposits,
S3 and the load generator, which keep places. A bare number of such a file then gives `PLACE_NEEDED` (gRPC's `FAILED_PRECONDITION`; `INVALID` to an old
framed client), never a false `NOT_FOUND`. A cache of places in gateways was rejected, since answers would depend on the gateway. All protobuf changes are additions.

## Bounded work

A request is **light** unless it has the flag `Heavy`.

| At most | Light | Heavy |
|---|---|---|
| Steps for each place: the depth of its start, plus components walked, those of symlinks included | 40 + its path's components, up to 256 | 256 |
| Symlinks followed in the request | 2 | 16 |
| Locators tried, which share their place's steps | 1 | 16 |
| Shared files in a page, which then ends with `more` | 8 | 64 |
| Events, and their bytes | 8, and 8 KiB | 64, and 128 KiB |
| A large xattr's value read | 4 KiB | 64 KiB |
| **Weight** | 1 (8 for pages, `ListXattr` and locks) + components/16 + request bytes/1,024 + a page's effective limit/16, each rounded down | 256 |

A light request that meets a bound, other than a page's, is answered `NEEDS_HEAVY` at that point, and leaves no change and no retry record.
The gateway sends it again as heavy, so no client sees that code. A heavy one gets `LOOP`. For events it succeeds instead: feeds are served
superuser's first and from the root down, and those past the bound record a gap. So no watcher can veto a write.
A tree that renames have made too deep is mended by renaming its upper part. A client sets `Heavy` after a page that shared files cut short.

**A round is metered before it runs.** Weight follows from a request's bytes alone. A gateway charges it to the caller's
name, lets each name have one heavy request in flight, and states each bundle's total. The monitor closes a round at a weight of 2,048.
Counting real work, and refusing the rest of a round, was rejected. It would chain every write to all before it, and refuse bystanders who came after an attacker.

A step measured 0.4 to 0.75 µs and a read 10 µs. So the worst request with resident directories takes about
512 × 0.75 + 85 × 10 µs, or 1.2 ms. With every directory cold it could take 10 ms, which **misses the 2 ms target** (experiment 4).

**Ending a session** sets its deadline to 0. From then its requests get `SESSION_ENDED`. At once it loses up to 32 records: leases,
then handles, then retry records, each in key order, and then itself if nothing is left. A round's decisions share 1,024 such deletions, in order.
Write handles in vaults are always left to the purge, and orphans and jobs stay in memory, so a decision needs no disk. A remaining lease or handle still conflicts, counts and keeps its
orphan. Treating these as absent was rejected, since one conflict check could then skip a million dead holders. A lease that ends late breaks no promise.

**A purge** does five things, each within its own bound. Those with a cursor resume after it and wrap.

1. It deletes 1,024 records of ended sessions, lowest session first. It stops after stamping 64 vault files.
2. It visits 512 sessions and deletes up to 1,024 old retry records, stopping within a session if need be. It ends barred sessions, deleting nothing yet.
3. It visits 64 watches, and deletes up to 1,024 events or 1 MiB that are over their feed's budget or seven days old.
4. It deletes 256 records of up to 16 garbage numbers, lowest first.
5. It visits 32 links for jobs, taking jobs in turn, and stops early after 1,024 steps or 64 events.

A variant asks for a purge after 5 ms while any of these has a backlog, and otherwise as now.

## Quotas

| | One name, by default | All users | With operators |
|---|---|---|---|
| Sessions | 2,048 | 150,000 | 200,000 |
| Handles | 16,384 | 750,000 | 1,000,000 |
| Leases and locks | 32,768 | 1,500,000 | 2,000,000 |
| Retry units: 1 + reply bytes/256 a record | 16,384 | 750,000 | 1,000,000 |
| Watches, counting ended ones until their garbage is gone | 16 | 3,072 | 4,096 |
| Jobs, by the name in their body | 16,384 | 750,000 | 1,000,000 |

Usage is counted from the records and is not stored. A user's request is refused if the name has reached its limit, or the whole table the middle
column. An operator's meets only the last column. The errors are those of today, and `OVERLOADED` with no retry record for jobs.
Retry units are checked before the operation runs, from the usage before it, whether the slot is new or not. `Renew`, `Release` and `Close` are exempt if their
slot is in use, and also if their session has under 16 retry records. `SetLimits` changes a name's limits, which a mount for many users will need.

**Revocation** is followed by the write `Bar`, which sets the name's `barred below` to N. Its older sessions answer `SESSION_ENDED` at once, and
its older watches are dropped when the purge visits them. The purge ends a barred session once it holds no lease, so that no lease ends early.
`--break-leases` also sets `broken below`, which waives that wait. `Revoke` gains a name, which the command reads from the certificate.

**Volumes.** Every directory belongs to an account, inherited at `Mkdir`; account 0 is the rest of the cell. A file's *charge* is its size plus its large xattrs' bytes.
A directory's `bytes` sums the charges of its unshared entries and its own large xattrs. An account's files are its directories' entries. Its bytes are theirs, plus
the charges of its shared files, orphans and garbage. A write that raises either figure above its limit gets `NO_SPACE`. The read `Usage` serves `df`. `SetQuota` on the root limits
account 0 for all but operators, and a new cell sets that from its disks.

`SetQuota` on a top-level directory makes an account with that directory's number. `ledgerline quota` then walks down, sending `Adopt` for each
directory before listing it, and for each shared file. `Adopt` moves one node's figures to its parent's account, whatever the limit, so the walk is exact under load and can be repeated.
An unshared file carries its charge along when renamed. A link, or any rename of a directory or shared file, is `CROSS_VOLUME` unless the node and
both directories have one account. (A volume may be renamed within the root.) Accounting for every volume from birth was rejected, because it forbids renames that work today. Recursive totals would rewrite every ancestor on each write.

`SetLimits`, `Bar`, `SetQuota`, `Adopt`, `SetLongestTerm` and `MakeVault` need an operator (`NOT_PERMITTED`).

## Vaults

`MakeVault` takes an empty directory that is in no vault, and a settling limit of at least twice the settling time. It puts the vault record, which never changes, and adds one to each ancestor's `pins`.
Every node made beneath records the vault and its birth. An operator's `Rmdir` of an empty vault undoes both.

A node other than a directory is **settled** if it is `fixed`; or if the settling time has passed since its last stamp and it has no write handle; or if the settling
limit (seven days by default) has passed since its birth. Ages are counted in lease time, which stands still while the cell is down, so an outage leaves no litter.
A settled file is retained, in the vault's mode, until its ctime + the settling time + the period. If only the limit settled it, the period runs from the later of its ctime and its birth + the limit.
This is computed, so settling needs no timer and no write. Replies show it as ordinary retention.

Closing a write handle stamps an unsettled file, and fixes a settled one with its computed retention. If the purge closes it and the file is empty, the file is
*abandoned*: until its next stamp only the limit settles it, so a broken deposit can be repeated.

- A settled file refuses every change, write-open and rename with `RETAINED`, for good. It can be unlinked or replaced once its retention has ended or is overridden, unless it is held.
- `Retain`, `Hold` and `Unhold` first store the computed retention (for an unsettled file, the period from now) and set `fixed`, so their stamp cannot unsettle it.
  They also fix every directory of its way within the vault. So does `Hold` on a directory. `Retain` on a directory is `INVALID`.
- A directory always accepts new entries, and changes of mode, owner, times and xattrs.
- A hold on a directory covers the settled files beneath it, and at once those whose number is below the latest hold's. No directory beneath it can be renamed or removed.

| Escape | Rule |
|---|---|
| Clear a subdirectory's default | A vault has no defaults. |
| Move a file in or out | A rename across the border is `CROSS_VOLUME`, so `mv` copies. |
| Change it by another link | `Link` from or into a vault is `NOT_PERMITTED`. |
| Rename a directory above it, or over the vault | A vault, a pinned or fixed directory, and one born a settling time ago give `RETAINED`. That holds for source and target alike. |
| Move a nearly settled directory under a new one, and rename that | A directory cannot move into a younger one, nor deeper than it was: `CROSS_VOLUME`. |
| Keep it open, or touch it for ever | The settling limit ends that. Within a settling time of the limit, a file cannot be renamed. |
| Retain junk until 2262 | Except for an operator, `Until` or a default period may reach only the longest term (a year by default) or the vault's period from now: `NOT_PERMITTED`. |

A symlink is locked, but what it points at is not. Outside vaults, retention and holds stay as they are, and protect no path.

These call sequences are from memory (experiment 6). Each step stamps the file, so only a single gap must be shorter than the settling time.

| Tool | Calls |
|---|---|
| `rsync -a` | It creates `.f.XXXXXX`, writes, closes, sets times, owner and mode, and renames it to `f`. It sets directories' times and modes last. If `f` is locked, it unlinks the unsettled temporary file. |
| `rclone` | It creates `f`, or `f.….partial` in newer versions, writes, closes, sets times, may read it back, and renames. |
| `copy2` | It opens with truncation, writes, closes, and sets times, xattrs and mode. |

Reading back may take long, so the mount takes a write handle when the process that made an unsettled file reopens it. `rsync -H` and `--delay-updates` are
not supported, and a depositor that stalls past the settling time leaves a locked temporary file.

## Events

Only an owner watches. A directory has up to two feeds, the superuser's and its owner's. `Watch`, `Unwatch` and `Changes` use the caller's own, and need ownership (`NOT_PERMITTED`).
A new owner's `Watch` replaces the old one's, a repeated one changes nothing, and an operator's `Unwatch` with `Override` ends both. A write puts its events in each feed on its way whose recorded user may, at that moment, read and search every directory from there down.

```
body:  byte kind, uint detail, int time, bytes caller's name, uint uid, uint inode, bytes text, int until
event: body, uint directory, byte partial, bytes path
```

The kinds stay, so old readers go on working. For *changed*, `detail` is the operation's number plus 256 times its `Set`, or its retention mode. `text` names the xattr or hold,
and `until` is the new retention. The path runs from the watched directory. Beyond 4,095 bytes it is only the last name, and `partial` is 1.
Finding paths when the feed is read was rejected, because after `rm -r` there are none. An empty `SetAttr` changes and announces nothing.

Each feed has its own budget of 16 MiB, or 1 GiB for an operator's, so no feed displaces another. `first` is the lowest valid cursor. It starts at N, and trimming raises it.
At twice its budget a feed records only a gap, by setting `first` past the lost event. A page's last cursor is the base. Ending a watch puts a garbage record.

**A change to a shared file** is announced at once at the link that it came by. If it has other links and the cell has a watch, the write also puts a job, and the purge announces the
change at every link. A further change replaces the job's body and sets `again`, which gives one more pass. Every feed above any link thus hears after the last change,
though late, perhaps twice, and with changes merged. Announcing everywhere at once could take 65,000 events.

## Joined writes, locks and later needs

**`Create` with `Access`** also opens the file, whatever its mode, and grants a lease if asked. It replies as `Open` does. An existing name is `EXISTS`.
**`Close` with `Set`** is `SetAttr` through the handle, fenced by `Lease`, and then `Close`. It replies with attr. If any condition of either pair fails, nothing happens.
FUSE flushes at every child's exit, so the mount closes at a flush only a file that it made, outside vaults and without locks, and reopens it if it is used again.

**Locks** stay leases, as in rules 2. A name may hold 256 of a file's 1,024. Leases and handles never write the file's node.

**Recalled read leases** will be leases of space 3 on a directory, which is reserved, as are reply tags 16 to 19. Attributes lie in the entry, so one lease covers a directory's names and
its files' attributes. A subdirectory's attributes fall under its own lease. The name record's reserved field will bar a holder that delayed a writer. Shared files will not be cached. No stored format need change.

**Chunked contents** get the chunk root now. `Create` and `SetContent` set it beside the plain SHA-256, either may be absent, and either seals. `SetSize` 0 clears both. The rules never interpret it.

**Object Lock.** A bucket is a vault of mode none, and S3 sends each object's retention. `Close` with `Set` takes the flag `Fix`, with an optional retention and hold, and then also acts as `Retain` and `Hold`.
Each version is a file under its final name. Tags and a bucket's defaults, which may change, are files outside the vault.

## Old cells

**A running cell cannot convert.** Every record changes its key, so four new variants would each need both layouts and both sets of rules. The way is to stop writes, export and import; the old cell is a way back only until the new one's first write.
The importer joins entries to inodes by external sorts, deterministically. It keeps numbers, versions, retention and holds, takes links from the entries, drops parents records, and gives
every file a locator. Xattrs are placed in order of name. `imported` is the greater of the old counter and next event, and the base is the least multiple of four above it.
Watches and events are dropped, and reported. If any directory is deeper than 256, the import names it and refuses. At a guessed million files a second for each of three passes, 2 billion take two hours.

## The variant interface

```go
Prepare(rounds []*Round, reads [][]meta.Call) []Plan // concurrent; may read the disk
Apply(round *Round, plan Plan, out *Results) (View, error) // the serial stage
View.Read(plan Plan, index int, dst []byte) ([]byte, error) // concurrent with later rounds
View.Release()
Plan.Release()
```

A plan is the variant's own value, and holds the records that it fetched and the ways that it resolved. `Apply` must give the same result with a stale plan or none, and the suite tests both.
A purge is planned too. `Apply` reads the disk only when an intervening write has redirected a path, fetches a round's such reads in batches, and reports them. A view is the state at its round's end, so reads leave the serial stage. At most 64 are alive.

The host prepares up to 8,192 calls ahead, and offers `Options.Reader`, which takes a batch of direct reads and keeps 256 in flight. A store, **in a standby too**, keeps its
filters, index, directories, live tables and deadlines current as it applies checkpoints. `Start` then scans nothing, which is how it fits in 300 ms. Each author is told how to differ, in rules and in plans.

## What else changes

| Part | Change |
|---|---|
| Gateway and monitor | They add weights, the heavy retry and the new calls. `IsRead` becomes a table. |
| Host | It drives plans and views, drops reads that two seats have answered, and loses `worthFetching`. Seccomp allows asynchronous reads. |
| Resync | Lanes start at `c`, `d`, `e`, `n`, `p`, `q`, `x` and `y`. Keys reach 272 bytes. A lane must split by name within one huge directory. |
| Audit | The spot check draws from those tables, below the base. Half its starts add a random name, or it would never land inside a large directory. |
| Backup and `fsck` | A backup keeps the base, and its import ends every session, fixes every vault node and destroys orphans. `fsck` checks locators against links, `d` against `e` and `q`, sums, pins and vault numbers. |
| Collector | A blob's name gains its file's directory. The collector notes blobs, *then* lists their directory, and *then* asks by number for what it missed. A file that moved has a locator by then, so `NOT_FOUND` and `PLACE_NEEDED` mean gone. Any other error spares the directory's blobs, and the final walk stays. |
| Mount and client | They keep places, use the joined writes, and show `Usage`. |
| Lab | It gains hostile names, vault and quota checks, and one command for the targets below. It stops expecting consecutive sequences. |

## Costs at 2 billion files

The stock tree has names of 25 bytes and 145 files a directory. An entry takes 27 bytes of key after prefix compression, 32 of digest and 29 of other fields.
Directories add 1 and xattrs a guessed 3, which makes **92 bytes a file** before an engine's slack, against targets of 100 and 150. That needs `compact_files`; by default it is **125**. A file that `rsync` puts in a vault, with the mount's
present content name, takes **about 195**, which misses both. Names of 100 bytes cannot meet the target in any layout.

Memory is 1.5 bytes a file for a 12-bit filter, 0.4 for the block index and 1.0 for directories: **2.9 bytes**, against 4, or 5.8 GB. Below 70 files a directory, the directories no longer all fit.

Reads assume resident directories, no cached entry, and 2% false positives. **Every serial time is a guess.**

| Operation | Reads (target) | KiB read | Bytes changed | Serial µs |
|---|---|---|---|---|
| `stat`, small `getxattr` | 1.02 (1.1) | 4 | 0 | 0 |
| The same if shared, by bare number, or after a rename; a large `getxattr` | 2 to 3 | 8 or more | 0 | 0 |
| A missing name | 0.02 (0.1) | 0.1 | 0 | 0 |
| A page of 100 | 2.5 (3) | 20 | 0 | 0 |
| `create`, `mkdir` | 0.02, and merging (0.5) | 0.1 | 300 | 3 |
| `setattr`, small `setxattr`, `close` with `Set` or in a vault | 1.02 | 4 | 220 | 2 |
| `open`, lease | 1.02 | 4 | 200 | 2 |
| `close`, renewal, expiry | 0 | 0 | 10 to 70 | 0.5 to 1 |
| `unlink` | 1.02 | 4 | 150 | 3 |
| `rename`, `link` | 1.04 | 4 | 400 | 4 |

The heaviest drawn mix has 84,000 writes a second. At 3 µs each, with 50,000 expiries, the serial stage is 0.28 busy, against 0.5. Today it takes 4.4 to 11 µs for each write of `ingest`, reads included.
Uniform `browse` needs 0.92 reads an operation, or 111,000 a second, from a disk that gives 105,000. **So the layout alone reaches about 87,000 operations with a short tail.** Having two seats answer each read would need 77,000 reads.

## What to prototype first

| | Doubt | Experiment, and what settles it |
|---|---|---|
| 1 | Engines may not meet the figures through their public APIs. | Load 100 million entries into each, churn a fifth, and count cold reads, bytes and memory. One that misses a target is replaced by a store of its kind. |
| 2 | Parallel execution may cost more than it saves in rounds of 170 calls. | Replay `ingest` with one hot directory, serially and in parallel. The serial stage must stay under 5.6 µs a write. |
| 3 | A deep `stat` may cost over twice a shallow one. | Walk 14 million directories at depths 4 and 25, with and without a cache of prefixes, under directory renames and chosen keys. |
| 4 | Cold directories and redirected paths may break the bounds. | Flood with both, on a tree of three files a directory in 4 GB. If a bystander's p99 doubles, add a quota of directories and lower the steps. |
| 5 | A standby may not start in 300 ms. | Start one with 200 million files and 2 million leases, after dropping the page cache. |
| 6 | The tools may call otherwise. | Trace all three, with a 10 GB file, and measure the longest gap after a close. |
| 7 | The purge may fall behind. | End 40,000 sessions while overflowing 100 feeds. Every backlog must shrink. |

## What an attack on this page found

A fresh reader made 25 findings against the first draft, on paper. They are answered above, but nobody has attacked the answers.

- **Loss.** The collector could delete a file made after its listing. Closing a handle could move retention backwards. An empty vault could be replaced, and a second hold missed new files.
- **Permissions and quotas.** Listings leaked xattrs. Orphans, garbage, jobs and account 0 were unbounded. A rename could dodge `Adopt`, and watchers could veto an operator.
- **Tools.** An outage left litter, reading kept a file unsettled, and bare numbers failed by default.
- **Exactness.** Several rules had two readings, and the purge read the disk unplanned.

Three targets remain in doubt: bytes a file, 2 ms with cold directories, and a serial stage that never waits when an attacker redirects paths.

## Order of work

Each step lands with every test passing.

1. Run the experiments outside the tree, and amend this page.
2. Write rules 3 as a document of its own, with cases and a new model. Have a stranger attack them. No cell can name these rules yet.
3. Move the host to the new interface, with an adapter around the old variants. The simulator's fingerprints must not change.
4. Add weights, places and the new calls behind `Request.Needs`. Let a new cell start at rules 3, and refuse a switch to them. Run the simulator on the new model.
5. Teach the importer, `fsck`, audit, resync, collector, mount and lab both layouts, and write the command for the targets.
6. Write four variants in new folders, by authors who see no other. Each lands when it passes that command and the differential test, under the race detector too.
7. Make rules 3 the default, and repeat the fault tests and the attacks on real cells.
8. Delete the old variants, model and adapter. Keep the reader of old backups.

# Version 6 of the rules

## The problem

Eleven known bugs could not be closed outside the rules (M5b, M5c, P11a, M23a, K38, P10a, P10b, the held link that lies too deep, P9b, K30d and C9a). Nor could four faults that public reports about other
systems led to: a vault locked the empty file of a failed deposit, and tar's stand-in for a symlink; `Retain` took a date in the past; and a short session ended a longer lease.
Each rule is written five times, in the model and four variants, so the measure of a design was how little it asks of them. No speed was measured. The options below were weighed on paper, and only the chosen ones were built.

## Default retention goes

It caused five of the bugs, and vaults do its job. To ignore a default that is left would leave deposits unprotected in silence. To refuse the switch is not enough, since that check can race and old backups carry defaults.
So whatever has one refuses new entries or contents until an operator clears it. An empty file inherits a default, and version 5 cannot clear it there, so version 6 lets `Retain` clear a file's too.

## A lock protects every link

| Option | Why not |
|---|---|
| Refuse a hold on a file with several links. | A user could dodge every hold by making a link. |
| A bit in each backlink, and the gateway repeats the write at each place. | Backlinks have no value in any store. A repeated `Hold` that arrives late would put back a hold that had been lifted. Each repetition stamps and announces. A link that is too deep cannot be named, and can be raised later, unprotected. |
| The node counts a prefix of the backlinks as pinned. | Unpinning needs a seek backwards, which no other rule does, and the pin of version 5 is not a prefix. |

Chosen: the parents of a file form a ring, and the node names the first and last that it has pinned. Both ends only move forwards, and the one pinned directory of version 5 is a valid range as it stands.
The cost is one more number in a held file with links in several directories. The new write `Pin` makes no lock, so it is safe at any time, and it also migrates old locks without changing their ctime or filling feeds.

A link that is too deep pins its nearest 256 directories. It then cannot be brought within reach while it is locked, so no reachable path is ever unprotected, and a hold never fails because of a link.

## Cursors

| Option | Why not |
|---|---|
| Part of the feed's number in the cursor. | Two feeds could share it. |
| The slot in the low bits, odd, so that a rounded cursor is refused. | Readers add one to an event's cursor. |
| Ranges below 2^53. | 4,096 slots leave 2^41 cursors each, and the line of numbers needs 2^50. |
| Gaps in the stored sequences. | The ring, ended feeds and the purge would all have to step over them. |

Chosen: sequences stay consecutive, and the watch record has the shifts that turn them into cursors. A feed jumps at its first event after a leap, so a leap still rewrites only the globals, and leaps with no event between them make one gap.
Slots are given at the switch, and not lazily, because afterwards a feed that was stale under version 5, and has missed events, would look like one that was only idle.

The first seven slots lie below 2^53. A reader of JSON must take the others as strings. Slots are a cell's own, so feeds in two cells can still share a cursor: 13 bits of slot and 50 of sequence leave none for the cell.

## Jobs

To refuse changes of a wide file would let a watcher make a write fail, so jobs stay. `Changes` says `more` while any is left. A new section would have been malformed to the last release's clients, which instead poll without a pause for that time.

## Deposits that never had contents

The first idea was that an empty file of mode 000 does not settle. That would have unlocked such files as had settled under version 5. So the file is born abandoned instead.
A `chmod` after a failed `cp` would still have locked the empty file, so now only contents end that state, or giving a mode to a file that had none.
A file with a digest is never abandoned, or a depositor could keep a confirmed file unlocked for ever.

A save may carry the time of the last write, even for a caller who does not own the file, between the old mtime and now. No request sets a ctime, from which a vault's retention is counted.

## What went wrong on the way

`Watch` first replied with a bare sequence, which the tests of limits caught. The random comparison had always set up its profiles under the newest rules and then fallen back to the oldest. Nothing showed that until an invariant demanded a slot for every feed.

## Attacked

A second reader went through the rules on paper, and then tried them on two real cells, on three busy cores.

**What held.** A hold on a file in 300 directories protected every path, although all gateways and the leader were killed while it was placed. A lease of 25 s outlived its killed holder's session of 15 s, and ended on time.
One cell's cursor was refused in the other. `hold -r`, `hold --lift -r` and `retain -r` on 400 files with four links each took 1 to 5 s. The revocation of a prolonged session, and pending jobs, were only read.

**What broke.** These three stay open, since the first and the last need a change of the rules, and the second a change of their replies.

| Bug | Cause | What would mend it |
|---|---|---|
| P19 | Rules 5 abandon a file of size 0, and rules 6 one with no digest. But the API takes contents with a size and a locator alone, so such a deposit now stays unlocked for good. | Mended: only a file with neither a digest nor a locator is abandoned. Going by the size would lock a failed deposit that had saved its preallocation, and to refuse such contents would break programs. |
| P10c | The repetitions of `Unhold` are guarded by the version, which an owner's `Retain` changes. The gateway cannot go on with the new version, because it cannot tell a replayed reply from a fresh one, and might lift a hold that was placed again. | Guard by the hold number, which attributes do not show. |
| P10d | Each parent takes a round, and a repeated request starts from the first. With 1,500 parents `hold` gave up after its 4 s, twice. | Let `Pin` pass over parents that are protected, or take many in one round. |

`hold` and `retain` also advised checking the result after `OUTCOME_UNKNOWN`. A lock shows before its paths are protected, so they now advise repeating the command.

## Amended before release

| Bug | Rule |
|---|---|
| M33 | `Abandon` moved from `Close` to `SetAttr`, and spares a file with contents ([why](times-and-failed-saves.md#a-part-of-a-deposit-m33)). |
| P10c | An `Unhold` that has more to do replies with the hold number + 1 as a cursor, which guards its repetitions. That was not enough: the `Pin` after an owner's `Retain` put back the pins just taken, so the lifting need never end. That `Pin` now only anchors. |
| P10e | `Pin` passes a directory's governance second on to its way. The gateway already sent it after a move with `Override`. No directory moves while its compliance second lasts. That `Pin` goes by the path, so a rename in between defeats it (P10g). It needs the moved inode's number, or `Rename` must raise the way itself. |
| P10g | So `Rename` raises the way itself, and the gateway sends nothing after it. The inode's number in the reply would still have left one round open. |
| M25b | The cell lists the latest moves of directories ([following-moves](following-moves.md)). |
| M34b | A shared fcntl lock on the root needs no access, nor does a test for one, so every mount can take and see markers ([locks](locks.md)). |

P10d, K30e and N1b stay open. Taking several parents in a round only moves the limit of P10d. K30e needs another layout of the watch record, and N1b a way to sum an account's orphans.

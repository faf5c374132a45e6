# Rules 8

Eleven known bugs had one cause: a tool had to guess something that only the cell could know. Rules 8 record it. The changes for plain gRPC clients, the purge, S3 and receipts went through the variants in the same pass,
because a pass costs four independent changes and rules 7 had needed five or six commits in each variant while its text kept moving. The options below were weighed by argument unless a figure is given.

## A deposit is a part until its writer says otherwise (J85, TH5a, SD2, V1b)

Under rules 7 a save counted as whole unless a later message denied it, and a dead mount sends none. Every patch of that had needed another.

| Option | Verdict |
|---|---|
| Every new file in a vault is a part. | Plain gRPC clients and those of 0.6.0 would never have a file locked. |
| One new flag for a part, beside `Abandon` | It needs no branch on the version, but leaves two flags of nearly one meaning for good. |
| `Abandon` on the writes that make a file, and a new `Whole` | Chosen. Rules 7 ignore the first and refuse the second, so a client that is wrong about the version finds out. |

`Whole` without contents needs a handle with write access, and does not stamp. Without the handle, an old part would settle at once with most of its period gone. With it, the close or the purge stamps the file.

A save with `Abandon` needs no handle, since it stamps. The first text kept the exceptions of rules 7, under which such a save by path or in a `Close` answered `OK`, made a part plain, and so had it locked. A second reading took them out.

To take `Whole` back needs the further flag `Resume`. The mount of 0.6.0 sends `Abandon` to files that another writer has finished, and relies on its having no effect there.

`Rename` with `Whole` is guarded by the digest and the size. That guard would tell anybody who may rename a file whether she has guessed its contents, so the caller must own the file.

Under rules 7 any `chmod` made a part of mode 0 plain, for the sake of GNU tar's placeholders. Now that holds only for an empty one.

## An outage no longer uses up a period (V2)

A file settles by lease time and its period ends by wall time. No write marks the settling, so the state cannot tell an outage before it from one after it. A list of outages [had been tried](bugs/V2-an-outage-uses-up-a-period.md), and has no bound.

| Option | Verdict |
|---|---|
| `until` is the later of the two ends. | The two clocks differ by some milliseconds in every round, so each `Stat` would show another date. No inventory would equal the last, and no cache could keep one. |
| The same, with the difference of the clocks kept in a gauge that moves at outages | Steady, but every date in the archive changes at each restart, and so do those of periods that ended long ago. |
| Show the first end until it has passed, and then the last | Chosen. A date stands for the whole period. Only during the added time does it waver. |

The cost is that a period grows by all of the cell's downtime, and that the date shown does not say so beforehand. Fixing a file takes the last end, or a hold that is set and lifted would bring the bug back.
A difference of under a second is ignored, so that a cell with no outage shows exact dates. Two gauges keep the switch from locking again what had come free. [One was not enough](bugs/V2-an-outage-uses-up-a-period.md#what-the-first-fix-left).

## A lock protects every path in one write (J46)

The bound counts a file's parents and not its links, so a thousand links in one directory are still one write. Beyond it, `Hold` and `Retain` are refused unless an operator accepts the steps.
`Unhold` takes its steps without being asked: whoever lifts a hold wants its paths free, and a client of 0.6.0 could otherwise never lift it.

## What `undelete` and walks guessed (Y13a, RI4, Y18a, RM3, SB3)

*Opened* ignores the owner's bits of a mode. An owner can always give herself those, and `rsync` does so to every read-only directory that it fills.

The switch's time is noted by the first round and not by `switch-rules`, which could die before it wrote. It also gives an imported or new cell the right value with no further code.

The ring of arrivals is keyed by slot, so a rename costs one more record, where the ring of moves costs a put and a deletion. The value holds its sequence, so the old one need not be read to know that it differs.
It keeps 131,072, which is about four seconds at 30,000 renames a second: a walker follows it while it lists, and does not read it afterwards.

## Retry records

`Unanswered` frees at most 16 records. Each write adds one, so that keeps up, and no round can be made to delete more than 16 for each of its writes. It frees before the quota is judged, or a name that had run out could never recover.

A client that sends no such ID had 8,192 records for 60 s, which is 136 writes a second. A larger share would let three users fill the table. So a name may pass its share while the table is under a third full.
By arithmetic that gives one user 4,166 writes a second, and leaves the others 500,000 units.

## The purge

Its allowance is 512, and twice what was put since the last purge, up to 4,608. The gauge that this needs is written by the purge alone, so writes stay independent of each other. At one purge in 20 ms the limit rises from 25,600 records a second to 230,400, by arithmetic.

## `Rename` that locks

Rules 7 ignore `RetainMode` in a `Rename`, so without a flag of its own an old cell would say `OK` and lock nothing. `AndHold` came with it, since S3 can ask for a legal hold in the same PUT.
Neither announces an event of its own, because cursors rely on at most four events for each write. The rename's events carry the terms.

## A locked file's mode and group

A request for a set-ID bit is refused and not trimmed, since success must mean that all was done. A part that a directory's hold has frozen stays refused: fixing it would lock a fragment for the whole period.

## Rules 7 did not move

The model of 0.6.0 was run as a variant against the new one, under rules 7. They agreed on 30 random seeds of 20,000 operations each.

## What was left out

**RN2** is one variant's search through deleted backlinks, and needs no rule.

**M34a.** Reserving the root's locks for administrators would only refuse users' mounts their markers. What ends it is a marker that names the locked file, and that a gateway places after it has checked that lock in its own cell. That needs no rule either.

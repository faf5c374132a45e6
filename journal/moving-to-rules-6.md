# Moving a running cell to rules 6

## The problem

[Rules 6](rules-6.md) protect only what is locked under them. A cell that switches still has locks that protect one path or none (P10b), figures that wrapped under rules 4, and default retentions.
The last switch left such things to commands that an operator had to think of. No speed was measured here, and only the chosen options were built.

## Finding what is left

| Option | Why not |
|---|---|
| Walk the tree, as `retain --repeat` does. | An unprotected directory can move behind the walk. Going back until nothing has changed never ends under load. |
| `quota recount` for every volume. | A volume whose writers never pause is declared full, so an upgrade would have stopped its writers unasked. It cannot count the root of several cells. |
| Have the rules migrate in the purge. | Five implementations, for one use. |

Chosen: the snapshot that `fsck` takes. It is exact at one checkpoint, so it shows every lock, and shows which accounts are wrong. Those that are right, which is nearly all, are never written.
A wrong one is moved by its error, which writes under rules 6 do not change, and another snapshot checks that no write fell between the read and the correction.
`Pin` is a heavy request, so each directory gets one for the longest retention of each mode, guarded by that file's version. The cost is two copies of the cell.

## Knowing that it has not ended

An xattr of the root cannot be set while the root is held, and the last release's `switch-rules` would not set it at all. So the monitors' state has a flag, which the first round of rules 6 sets and an administrator's order clears.
It is an alarm, so `status`, the console and the metrics all show it.

## Rules 4

Refusing every record of rules 4 would have refused sound cells. The last release wrote 4 into the state before round 1 of every cell, and a cell that has just switched to 5, as it is told to, still has rounds and certificates of 4.
So only the latest round of a monitor's log counts, and a round that must be executed. A warden refuses before any node starts, on the word of two variants, since one could show an old certificate.

## Cursors of different cells (C9a)

Slots keep one cell's feeds apart, and leave no bits for the cell. To demand `--inode` would break programs that resume by path. To put the cell in the slot's bits would take every cursor of a second cell above 2^53, where a reader of JSON rounds it.
To translate in the Go client would make its cursors differ from those of gRPC. So gateways add 2^40 for each cell. Two cells then collide only if their sequences differ by just that multiple, to within a feed's length.
Cells that never leapt, or leapt together, need 2^38 writes for that. After a leap of one cell alone the chance is at most 2^-20, for the longest feed, and only if the leap is of the right length to within twelve days.

## The test

The upgrade to rules 5 was tested against this tree with its newest rules edited down, which shares every change that the new release makes outside the rules. The test now builds the last release itself.

## Attacked

A second reader filled two cells through the last release's commands and mount, with contents, vaults, quotas, feeds, defaults, and holds and retentions on linked files. They were upgraded, taken back and upgraded again while that mount wrote.

**What held.** No write failed, and all 369 were there afterwards. `switch-rules 6` refused the defaults, and ended properly after being killed three times, once just after the switch. Every lock then protected every path, and the quotas' bytes were exact.
The last release's `watch` ran throughout and missed no new file. Its mount, `hold`, `retain --repeat`, `quota recount`, `collect --dry-run` and `export` still worked. Its backup of rules 5 was imported with every lock and feed.

**What broke.**

- One locked file with links in 1,500 directories kept the migration from ever ending, since its `Pin` outlasted the client's 4 s each time. Any user could have made one. Pins now go through a client whose patience suffices for the most links that a file can have.
- The last release's `fsck` reports damage in a sound cell of rules 6. The changelog now says so.
- A cursor of rules 5 still reads another feed after the switch, if it fits that one's range. Both feeds gave out the same number, so only refusing all saved cursors would prevent it. The documents now say that.
- An import took a backup of rules 6 for a migrated one, and kept its wrong figures. It now counts every backup.
- An import does not anchor a retained link that lies too deep (P10f). Its sums take the greatest second up to the root, and cannot stop at the near way as pins do. That stays open.
- A directory that is moved with `Override` does not anchor its new way (P10e). `Pin` would have to pass on a directory's seconds, which is a change of the rules.

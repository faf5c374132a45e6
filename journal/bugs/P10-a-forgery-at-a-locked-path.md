# P10, S8 and K5: a user put a forgery at a locked file's path

## How it showed

A user renamed the directory above a held file, made the path anew, and deposited other contents there.

## Cause

Outside vaults, `Rename` looked only at the inodes that it named.

## Fix

Rules 5 (SPEC §19.2). A retention ends without a write, so it cannot be counted: each directory of its way keeps the latest second until which something beneath it is retained, and cannot move before that.
A hold is counted in the pins that vaults already use. The held inode records the directory at which it was counted, so that lifting a hold from rules 4, or by another link, takes nobody else's pin.

The tools do what no single write can. An import anchors every way of each retention, and one of each hold, in sorters, so that its memory does not grow with the tree.
`retain` repeats itself at each link of a file, if an administrator runs it. `retain --repeat` makes older locks again: a retention as it stands, and a hold by placing and lifting another.

## Cost

An import reads the backup once more. `retain --repeat` shows in feeds, needs room for one more hold on a file, and if it is interrupted can leave the hold `ledgerline-repeat`, which its next run lifts.

A new part of a node. A lock writes each directory above it, at most once a second for a steady deposit, and a write that would raise more than 16 is heavy.
Whoever can retain a file beneath a directory keeps its owner from renaming it, for up to the longest term. A directory stays anchored if a governance retention is lifted early; an operator's `Override` moves it.

## What remains

- P10a: a node records one pinned directory, so a hold protects the path of one link. A user cannot list a file's links, so her retention does too. Both commands warn of it.
  A file can have 65,000 ways, which no write can visit (`TestAHoldProtectsThePathOfEveryLink`).
- P10b: after a switch in place, a lock from rules 4 protects its path only once it is repeated. The switch cannot walk the tree (`TestASwitchOfRulesProtectsThePathsOfOlderLocks`).
- An operator who moves something under governance with `Override` must repeat the retention to protect the new path.

## Test

`spec/cases/19-paths.txt` and `19-upgrade.txt`. In the random runs, the model's checker demands that an anchored path of a file under compliance goes on naming it.
`TestAHeldFileCannotBeReplacedAtItsPath` runs on a real cell. The tools have `TestAnImportAnchorsTheWaysOfOlderLocks`, `TestRepeatingOlderLocksProtectsTheirPaths` and `TestARetentionProtectsThePathOfEveryLink`.

## The tools, attacked

An import of 300 pairs of random cells, with holds, retentions, links and rival names at the top, gave the anchors that a plain walk gives, and sound states. `TestAnImportAnchorsRandomTreesOfTwoCells` keeps ten of them.
By reading, a held file whose first link lies too deep gets no pin, though another link could take it.

`retain --repeat`, which operators are told to run on `/`, moved a user's tree that was too deep up for good, as `hold -r` does (S23a). Only `-r` moves anything now. `TestRepeatingLocksMovesNothing` fails without that.

**Under [rules 6](../rules-6.md).** A lock pins every link, however deep, and the switch pins older locks (P10a, P10b) ([the move](../moving-to-rules-6.md)).

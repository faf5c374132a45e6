# P10, S8 and K5: a user put a forgery at a locked file's path

## How it showed

A user renamed the directory above a held file, made the path anew, and deposited other contents there.

## Cause

Outside vaults, `Rename` looked only at the inodes that it named.

## Fix

Rules 5 (SPEC §19.2). A retention ends without a write, so it cannot be counted: each directory of its way keeps the latest second until which something beneath it is retained, and cannot move before that.
A hold is counted in the pins that vaults already use. The held inode records the directory at which it was counted, so that lifting a hold from rules 4, or by another link, takes nobody else's pin.

## Cost

A new part of a node. A lock writes each directory above it, at most once a second for a steady deposit, and a write that would raise more than 16 is heavy.
Whoever can retain a file beneath a directory keeps its owner from renaming it, for up to the longest term. A directory stays anchored if a governance retention is lifted early; an operator's `Override` moves it.

## What remains

- P10a: of a file that had several links before it was locked, only the path that was named is protected. A file can have 65,000 ways, which no write can visit.
- P10b: a lock from rules 4 protects its path only once it is repeated. The switch cannot walk the tree.
- An operator who moves something under governance with `Override` must repeat the retention to protect the new path.

## Test

`spec/cases/19-paths.txt` and `19-upgrade.txt`. In the random runs, the model's checker demands that an anchored path of a file under compliance goes on naming it.

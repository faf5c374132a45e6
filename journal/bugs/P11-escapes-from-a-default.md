# P11 and S11: a user escaped a default retention

## How it showed

Beneath an administrator's default, a user cleared the default of her own subdirectory, or moved or linked a file or a directory in, and then removed what she had deposited.

## Cause

Only creation inherited a default, and any owner could clear one.

## Fix

Rules 5 (SPEC §19.3). Only an operator weakens a default. Nothing is renamed or exchanged into a directory that has one, from another: the answer is `CROSS_VOLUME`, on which `mv` copies.
To let a directory in would need a walk of it. A regular file is linked in only if its own default is as strong, and is then sealed.
A link also seals a file that is still empty, since its owner could otherwise fill it by one link and leave the path of the other unprotected.
`retain --default` gives its default to the subdirectories that are there already, wherever theirs is weaker. For that it lists the whole tree.

## Cost

A program that renames between two directories beneath a default gets `EXDEV`. A user cannot take back a default that she set herself. An empty file that is linked there stays empty.

## What remains

- A subdirectory that was there before the default has none, if the default was set by a single request and not by the command.
- Symlinks and special files are not sealed.
- P11a: until something beneath it is sealed, the directory that has the default can be renamed or removed by whoever its parent allows, and made anew without one. A vault cannot (`TestADefaultRetentionCannotBeRenamedAway`).

## Test

`spec/cases/19-defaults.txt`. `19-upgrade.txt` shows the same escapes succeeding under rules 4.
`TestNobodyEscapesADefaultRetention` runs on a real cell, and `TestADefaultReachesOlderSubdirectoriesAndWeakensNone` on the command.

**Under [rules 6](../rules-6.md).** Default retention is gone (P11a) ([the move](../moving-to-rules-6.md)).

# Where `verify` keeps its findings

Findings were a part of each path's record, and were lost whenever a record was rewritten or gave way (A3, A27, J29). They are now one set, by inode.
The options below were weighed by reading the specification. None was measured.

| Question | Rejected | Chosen |
|---|---|---|
| Where | A file of its own, which shows in listings, and which a hold reaches as well. The two attributes that a locked root lets through, which every user can read and which have other jobs. | An attribute of the root. A locked root is an alarm. |
| The guard | The root's version, which never stands still while files are made in the root. | A name for each generation, made with `NoReplace`. A writer that does not then find its own to be the highest does its change again. |
| Leaving | On what the walk saw, which may be older than the finding. | On a check made after the set was read, unless the file has been noted again since. |
| Room | More attributes, of which the root has only 128. | Paths, then inode numbers by directory, then a count that a whole run of `/` clears, or one that repairs as many. That count is the most that one run could not fit, so it is not exact. |

At first every run that could not keep its result failed. That broke scripts which verify a sound tree under a hold, as 0.5.0 allows, so now only a run with an alarm to raise or end does.

## A locked root

[Rules 7](rules-7.md) let an operator change these attributes on a locked root, so only a cell of older rules has the alarm for that.

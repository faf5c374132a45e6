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

[Rules 7](rules-7.md) let an operator change these attributes on a locked root, so the alarm for that went with the older rules.

## Runs at another address

`--store` was meant for the same store at another address, but it opens a copy too, since a copy has every marker (UU1). Again none of the options was measured.

| Option | Verdict |
|---|---|
| Keep nothing of such a run | A schedule on a machine that mounts the store elsewhere would stop raising alarms. |
| Write a probe at one address and look for it at the other | It needs both in reach, and a copy may be read-only. A fast replica passes it. |
| A set of bad files for each address | The alarm of a copy that has been thrown away could never end. |
| One set, about the cluster's store | **Chosen.** If the cluster's own address is in reach, a file enters and leaves the set by what is there, so it does not matter what the other address is. If not, a finding carries a hash of its address, and only a run there or at the cluster's own ends it. |

The dated results are kept apart for each address. A finding of 0.6.0 has no address, and counts as the cluster's own.
One case remains: a machine that has a copy at the very path which the cluster names cannot tell.

# `undelete` and parts

## The problem

`undelete` brought back a removed part of a deposit and exited 0, and a compliance vault then locked the fragment for its whole period. A review of the vaults' bugs found it on 0.6.0. The record had the state all along, and no client decoded it.

## The design

A part is deposited as `put` deposits, but is never called whole: it is saved through its handle with `Abandon`, and then renamed without `Whole`. Rules 7 have all that this needs for a regular file.
A whole file goes `put`'s way unchanged, so under rules 8 a killed run locks nothing unfinished.

| Option | Verdict |
|---|---|
| Leave parts out. | A part may be the only copy of most of a file, and `put` can finish it. |
| Warn, and exit 0. | Outside a vault nothing else marks the file, and a script would take it for whole. So the run fails. |
| Name it only in the run that makes it. | That run may be killed first. A later one knows the copy by its contents and times, and passes over one that has been finished. |
| Undo an overwrite in place. | A write by name makes a file plain, so it would need a handle of its own. A vault has no links to keep, so a new file does as well. |
| Send the save and the rename together, as `put` does. | Only `Whole` guards a rename by the digest, so a failed save would leave an empty file under the name. |

**Orphans** are in no vault, so their saves cannot say whether they are whole, and the record of their end has no state. One that was in a vault, and whose contents changed after its removal, is therefore taken for a part.
So is one that had never been closed, which only its handle may have kept from settling. The first draft took only an empty one for that, and on real processes a file that had been synced, and removed while open, came back and was locked.
For this the gateway's view now keeps a record's state in its vault.

## What is left

- A gateway of 0.6.0 drops the state from a user's view. So until all gateways are upgraded, her `undelete` can still bring a part back as whole.
- A deposit that was finished after its removal comes back as a part too, as does one that was made without a handle and removed while somebody read it. `put` or `retain` settles that.

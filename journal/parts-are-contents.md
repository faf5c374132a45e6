# The parts of an upload are contents like any other

Independent testing found three ways to lose a confirmed part: a backup, `store set` and the `collect` of 0.7.0. Only the S3 front end knew that a symlink's text named a blob.

`blob.Part` now owns that form. Marks and the inspection of a store are shown symlinks as well as files, and take each part whose anchor exists. A note without an anchor, as a copy or an
undelete leaves, is passed over, or it would make a whole store look incomplete. A part is saved through `Store.Save`, and only a collection removes it: a sweep, or the run that meets its note in the expired trash.

| Option that lost | Why |
|---|---|
| Make each part a regular file | Every tool would know it. But a vault would lock it or call it unfinished, and the trash and quotas would keep a second copy of every large object. |
| Go on removing parts at once unless a mark exists | Users may not read marks, and the cell lists only finished ones, so an export that had just begun would be missed. |
| End all uploads at an import | It gives up confirmed parts, and does nothing for `store set`. |

The cost is room: an object that came in parts takes twice its size until a collection. Nothing was measured.

# Rules that fixes are waiting for

A change of the voted rules must go through the specification, the model and four independent variants, so such changes are gathered. Each of these would close what a fix has left.

| Rule | What it closes |
|---|---|
| A `Rename` can be conditional on its target's inode and version. | A rename over a directory that was replaced meanwhile (U4), and a save in the last round trip before `put` replaces a file (A28). |
| A write can be conditional on its subject having no handle for writing. | `put` and `undelete` cannot tell an empty file from one that a mount is writing (Y15). |
| `Symlink` and `Mknod` carry the owner and the times. | A vault can lock an unfinished symlink if `put` is killed between the writes of one frame (A6). |
| With `Direct`, a path that has followed a symlink and ends at the root is `LOOP`. | A path that turns into a link to the root during a read of an attribute, or a `Watch` (G3). It would replace `client/follow.go`. |
| A removed directory's record takes the latest deadline of the records in it. | The directory's name is lost if the trash's period was shortened (Y8). |
| A symlink in a sticky directory that all may write is followed only for its owner, or if the directory's owner owns it. | H3 and H4. |
| An operator may change the attributes of `verify` on a locked root ([verify-findings](verify-findings.md)). | RH2, RH3, and the half of RH4 that needs a hold. |

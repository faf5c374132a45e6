# put deposits a part, and the rename calls it whole

## The problem

Under rules 7 a file can settle as soon as it has contents, so `put` sent the save and the rename in one frame. A frame is no transaction: if one write failed and `put` was then killed,
a vault locked a partial name ([V1b](bugs/V1b-a-vault-locked-a-partial-name.md)). Rules 8 let an entry begin as a part, and let a rename that names its size and digest call it whole.

## What is sent

| Entry | Writes |
|---|---|
| A new file | Create as a part. Save as a part and rename with `Whole`, in one frame. Close. |
| An empty file, or a replacement | The same, one after another. |
| A new symlink, FIFO or device | Make as a part, set attributes and rename with `Whole`, in one frame. |

**Why there is still a frame.** The plain design sends each write alone, and is safe against any kill. But a hold on a directory freezes a part like any file, so one that came before the rename would bring
[V1a](bugs/V1a-a-hold-locked-a-partial-name.md) back. The rename's guard makes the frame safe: it fails if the save did.

**Why an empty file is not in it.** Its size and digest are those of a file that was never saved. A prototype would have named it, and had it locked, with the partial file's mode. No hold freezes an empty file.

**Why a replacement is not.** The store must confirm the new contents before the old file loses its name.

**A symlink's partial name** is random, since no guard can name an inode that the same frame makes. A killed run's would then have stayed for ever, as a part that `verify` names. So the first half of it now comes from the real name, and the next run lists that prefix.
The cell may refuse a symlink's attributes and take its rename, so that rename no longer calls it whole: see [KN9](bugs/KN9-a-symlink-was-locked-with-wrong-attributes.md).

**Which rules.** One read with a flag of rules 8 tells. A cell's rules never fall, so a yes is remembered. A no is asked again for each entry, and the writes for rules 7 stay right after a switch.
Trying `Whole` and falling back on `INVALID` would be too late: the part would have been saved already, and need rules 7's seal.

## Parts that others left

A tree's `put` replaces nothing that differs unless it is given a slash, so a repeated `put` failed on half a file that a mount had left. Replacing every part was considered. But a part may hold another document's synced bytes.
So it replaces only a part in which each byte is zero or the original's. That loses nothing, and covers writers that set the size first.

## Seeing parts

No listing shows the state, so it costs a `Usage` for each page that has an unlocked file, and one for each such file in a vault. Settled files of a vault with a period cost nothing.

- `get` leaves a part out. Copying it with a warning was the first idea, but `get /v/ folder` would then put half a file in place of the only whole one.
- `get` and `verify` look at the file again after they have asked. Otherwise a part that was finished after its listing would pass with its listed contents.
- `status` gives a notice and no alarm. Any depositor can leave a part, and that should not make a cell degraded. For the same reason parts stay out of the set of bad files, whose room they could fill.
- No read tells whether a file has a writer, so `verify` takes a deposit that has been silent for the settling time for broken.

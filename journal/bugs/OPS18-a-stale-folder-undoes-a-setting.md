# OPS18: a stale folder undoes a setting

**Found by** independent testing of the operator's tools on 1270936f. It is what remained of [D2](D2-a-stale-folder-removed-a-cell.md).

## How it shows

While the wardens are stopped, a plain `deploy` runs in an older copy of the deployment's folder. The wardens start on its machines' folders, and so on a former setting.

## Cause

A warden compares a folder only with the one that it is running on, and remembers no settings across a restart. With no warden to ask, a stale copy and the latest look the same to `deploy`.

## Fix

No change of `deploy` alone is one. These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Refuse a run with no edit while no warden answers. | The script would pass. But any edit brings the bug back, and so does copying the stale machines' folders with no run at all. |
| Refuse every run while no warden answers. | That is how a setting or an address which keeps the wardens from starting is mended. |
| Refuse in a folder that is a copy, by its inode. | The original is the stale one if the change was made in the copy, and a restored folder is a copy. |

So the warden decides. Each change of settings gets a random name in the file `edits`, which older wardens pass over. Digests of the settings would not do, since a setting can go from A to B and back.
A warden notes the edits and settings that it last took. If its folder lacks one of those edits, it keeps the settings, and takes the rest of the folder. To refuse the whole folder would also refuse a corrected host, without which `deploy` cannot reach it.
It writes the kept settings into the folder's layout, so that the file shows what runs. A plain `deploy` that then reaches it refuses, and `--apply` catches up.

**Attacked.** `deploy --watch` in the stale copy caught up with the edits, and then sent its own settings (UA4). Every run now begins from the wardens' settings, and only `--apply` changes them.

**What remains.** The word of it is in the warden's output and the next `deploy`, and not in `status`. A change that 0.7.0's `deploy` made has no name, and so no protection. A machine that is set up anew from the stale copy has nothing to compare it with.

## Test

`test.TestAStaleCopyOfTheFolderUndoesNoSetting`.

# OPS18: a stale folder undoes a setting

This is open. It is what remained of [D2](D2-a-stale-folder-removed-a-cell.md).

## How it shows

While the wardens are stopped, a plain `deploy` runs in an older copy of the deployment's folder. The wardens start on its machines' folders, and so on a former setting.

## Cause

A warden compares a folder only with the one that it is running on, and remembers no settings across a restart. With no warden to ask, a stale copy and the latest look the same to `deploy`.

## What a fix needs

No change of `deploy` alone is one. These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Refuse a run with no edit while no warden answers. | The script would pass. But any edit brings the bug back, and so does copying the stale machines' folders with no run at all. |
| Refuse every run while no warden answers. | That is how a setting or an address which keeps the wardens from starting is mended. |
| Refuse in a folder that is a copy, by its inode. | The original is the stale one if the change was made in the copy, and a restored folder is a copy. |

The warden must decide. It would note the digest of the settings that it last ran on beside its data, and a machine's folder would list the digests that its own descend from, in a file with its own signature, which older wardens pass over.
A warden whose note is not in that list would keep the noted settings and raise an alarm, until `deploy --apply` has seen both.

## Test

The script `OPS18-a-stale-folder-undoes-a-setting`, which is expected to fail.

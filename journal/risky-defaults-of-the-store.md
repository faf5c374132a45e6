# Risky defaults of the store and of backups

A review of 0.6.0 listed four defaults here that can lose or leak. One could be made safe. The plain `collect`, `export FILE` and `import FILE --dir D` must go on working, since scripts run them. The options below were reasoned about, and not built.

## `store set` on a bucket

It is now safe as far as keys can be seen: [J50](bugs/J50-nothing-checked-a-buckets-policy.md).

## `collect` beside an unnoticed clone

A clone that has never written to the store changes nothing that the original can see. So any rule that spares its contents spares them when there is no clone too, and is the same as never collecting.

| Option | Why not |
|---|---|
| Ask for a flag that says "there is no clone" | Every scheduled run would carry it for good. |
| Wait before removing | The trash does so already, for a week. A clone on a shelf outwaits any period. |
| Have the clone refuse the store | It does, if it runs in another folder. But the harm is done while it is not running. |

`up`, and every command that opens the store, leave a trace. The supported way to put a cluster on a shelf is `export`, whose mark keeps its contents.

`mount --read-only` left a trace too, though its help said that it wrote nothing. Either could have been changed. We kept the help's promise, since people mount a copy that way to leave it untouched, and such a mount saves nothing that could be lost.
The price: a deployment's clone that is only ever mounted read-only stays unnoticed, as it already did on a store that took no writes. That lost data, and [was undone](bugs/OPS10-collect-took-a-running-clones-contents.md).

## `export` copies no contents

The target archive has 200 GB of metadata, and the contents of two billion files. A default that copied them would fill the disk under `FILE`, and the store's own tools copy it incrementally.
The safe default that exists is the mark: the contents stay until somebody releases it. The export's output now also says that the store must be copied.

## `export` holds the blobs' keys unencrypted

| Option | Why not |
|---|---|
| Encrypt with the cluster's authority | A backup is for the day when that is lost. |
| Encrypt with a new key in a file beside it | Whoever copies the folder has both. Whoever copies only `FILE`, as scripts do, has lost the archive. |
| Demand a passphrase | Unattended exports and the plain import stop working. |
| Leave the keys out | A bucket's contents could never be restored. |

So the file is made with mode 0600, as before, and the output says what it holds.

## `import` without `--sha256`

The checksums catch damage. To catch a deliberate change, the import needs something that the changer could not reach, and it is given only the file.

| Option | Why not |
|---|---|
| Check a `FILE.sha256` that the export leaves | Whoever can alter one can alter the other. A stale one would refuse a good backup on the worst day. |
| Sign the file | The signer's certificate would travel in it. To pin that is `--sha256` by another name. |
| Compare with the mark, which has the sum | The store is not known at an import, and marks are released. |

Without the flag, the import now prints the file's sum, and asks for the comparison before the cluster is started.

## What was kept for old releases

The marker that kept the `collect` of 0.4.0 from a trash is no longer written, but stores have it, so it is still passed over. The code that closes a folder which 0.4.0 left open to a group stays: 0.6.0 did that only at a `collect` or a `store set`, so such folders may still exist.

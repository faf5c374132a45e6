# The S3 front end

## The problem

Archives' tools speak S3, and could not reach us. [The model](s3-model.md) is the contract. A spike had passed 190 of 237 of ceph's tests, with four voted writes in turn for a PUT.

## How much of the library

versitygw 1.12.0 checks signatures, decodes chunked bodies, serves HTTP and TLS, and gives S3's documents and errors. It is in a module of its own.

| Option | Verdict |
|---|---|
| Its handlers, over a backend of ours, as in the spike | Rejected on reading them. They test retentions and holds themselves, with up to four more reads, which is a lock of the front end's own. They refuse `If-Match` with a version, and any removal of a retention. They drop parameters and headers that they do not know. |
| net/http alone | Signatures and chunked bodies would be our own code. |
| Its middleware and parsers, under our own table of routes | Chosen. Each route lists what it honours, and all else is `NotImplemented`. So a condition cannot be ignored by forgetting it. |

Three of its parsers needed care: it ignores a condition's date that is in the future, gives an open range of a copied part one byte too many, and reads a plus in a copy's source as a space.

## Decisions

- **A PUT is two turns of writes.** The first frame makes the partial file and its record. After the blob, the second points at that and renames. Frames are no transactions, but a `Rename` with `Whole` gives the size and digest, so one that comes early fails and is sent again.
- **The partial file lies in the key's own directory.** At the bucket's top it would cross into a nested vault, miss a setgid group, and change the directory whose cache lease gives the settings.
- **Settings are remembered by the version of the bucket's directory**, which the client's cache gives. Flat keys change that version, and each PUT then reads the settings again.
- **The setuid bit marks an implicit directory.** An xattr would take a second write, and a kill could come between. A bucket with Object Lock is born with the mode 5700, which it trades for an xattr.
  At first the same bit marked both, and so a directory that was moved to the top had Object Lock.
- **A part is a blob that no file points at.** It is stored for a symlink, which keeps collections off it, and a second symlink notes it. An empty file did that at first, until a `chmod -R` raised its version and `collect` took the parts. As ordinary files, parts would double the store for the trash's period. The price is that no quota counts them.
- **Completing copies the parts.** Feeding a stream as they arrive would need state in one front end. After 10 s the answer begins, and sends spaces.
  The version is a header, so it is foretold: the partial file's inode, or that of the object which the write can only repeat. If a rival makes that wrong, the body says `SlowDown`. Clients read no trailers.
- **A directory that was changed is not pruned**, or the next PUT would make a private prefix public. A second write notes its mode, owner and group at birth, which costs a turn for each new directory.
  Comparing with the bucket would cost nothing, but cannot tell a `chown` from another user's PUT. That remains only for the mode, where a kill came before the note.
- **With the audit log on, a read that loses to an overwrite opens by name**, and reads the record by the handle. Looking up again could lose 50 times, and gave 503 for 14 of 200 GETs.
- **`--longest-term` repeats a setting of the cell**, since no request reads that. Otherwise an upload with too long a retention would be refused only at its end. A default of exactly the longest term gets no slack, so it can fall short by up to a second.
- **Reads by range have their own reader**, `Store.Section`. The mount's keeps 128 MiB of pieces, and reads up to 16 MiB beyond a range of 8.

## One read for a GET lost

A listing of one name gives the attributes and the record in one read (commit 748cbf26). But it weighs 8 in a user's pace, and a `Stat` with a `GetXattr` weighs 2.

| GETs a second | One `List` | `Stat`, then `GetXattr` |
|---|---|---|
| The user is alone, three alternating runs | 4,870, 5,183, 5,934 | 5,116, 5,139, 5,978 |
| Another name is at work, one run | 445 | 1,336 |

The second read brought one bug, which 1 history in 900 found: a file that was deleted between the two, while a mount had it open, gave `AccessDenied`.

## Timing

5,000 objects of 4 KiB in ten directories, from 64 connections, in three alternating runs. The client, the server and all 15 nodes of the cell shared four cores, and the disk was busy with other work. Trust only the ratios.

| A second | Ledgerline | versitygw on a folder, with `--fsync` | MinIO | Paired ratio to versitygw |
|---|---|---|---|---|
| PUT | 507, 1,050, 679 | 1,657, 3,230, 3,331 | 1,007, 1,549, 1,569 | 0.20 to 0.33 |
| GET | 1,772, 1,323, 5,213 | 6,402, 7,590, 7,315 | 4,367, 5,761, 5,719 | 0.17 to 0.71 |
| Keys listed | 53,315, 16,679, 89,729 | 32,330, 41,111, 40,115 | 33,071, 33,673, 37,474 | 0.41 to 2.2 |

**The aims, to match it in PUT and GET and to list twice as fast, are missed.** With one connection a PUT took 12 ms against 2.4, and a GET 2.3 ms against 0.4.

The spread is the user's pace. The console of `up` reads the tree every 10 s, so for half of the time a lone user has company. She then gets a quarter of the rated load, which on four cores is 4,000 in weight a second, and a PUT counts 24.
An operator's key has no pace, and in four runs gave 914 to 1,179 PUTs, 5,704 to 5,986 GETs and 73,000 to 98,000 keys. Samples of its PUTs were 41% in the two writes, 30% in the store's syncs of the blob and the trace, and the rest in the four questions that `blob` asks the cell for each save.
Those questions and the trace are what to shorten next.

| 4 GiB, an eighth of it not zeros | Time | The front end's peak memory |
|---|---|---|
| In by awscli, in parts, with Complete | 37 s | 154 MiB |
| Out by awscli, in ranges | 21 s | 124 MiB |
| In by one PUT | 20 s | 126 MiB |
| Out by one GET | 9 s | 98 MiB |

A directory of 500,000 keys listed at 26,000 to 32,000 a second in each fifth, in 54 MiB, beside other load.
One of 5 million was listed twice, in pages of 1,000 from one client, at 50,000 to 79,000 a second in each tenth, with no trend, and in 46 MiB. Its files were empty and made through the API, so they had no records.
The client, the front end and a cell with no standbys, rated for 120,000, shared two cores.
An object of 20 GiB, nearly all zeros, went in by awscli in 196 s and out in 137 s, and the peak was 150 MiB.
awscli, boto3, rclone and restic worked on a folder store, and on two cells with MinIO as the store.

## ceph/s3-tests

At 5b39871, 277 of the 310 tests in scope pass, before and after the change to the deletion of buckets. The 39 of Object Lock ran with an operator's key, since they set holds and bypass governance, and the others with a user's.

| Fail | Tests | Why |
|---|---|---|
| 8 | `object_set_get_unicode_metadata`, and seven about `Content-Length`, `Authorization` and `Date` | boto3 does not send what the test means. The suite marks such tests as failing on Ceph too. Two need a date in HTTP's form, which the library refuses. |
| 5 | `delimiter_basic` and `prefix_ends_with_delimiter` for both listings, `delimiter_not_skip_special` | No tree can hold their keys. |
| 4 | `put_object_ifnonmatch_good` and `_failed`, `put_object_if_match`, `multipart_put_object_if_match` | An ETag in a write's `If-None-Match` is `NotImplemented`, as the model says. |
| 3 | `multipart_upload`, `multipart_upload_small`, `multipart_reupload_checksum_and_etag` | They complete an upload twice, and the model says `NoSuchUpload`. |
| 3 | `object_checksum_sha256` and `_crc64nvme`, `multipart_checksum_sha256` | A checksum of the wrong length is `InvalidRequest`, and they want `BadDigest`. |
| 3 | `put_obj_lock_enable_after_create`, `delete_object_with_retention_and_marker`, `changing_mode_from_governance_without_bypass` | Object Lock is chosen at birth, there are no delete markers, and the cell lets a retention grow. |
| 3 | `multipart_copy_invalid_range`, `object_raw_put_authenticated_expired`, `object_read_unreadable` | They are refused with another code or status. |
| 1 | `multipart_resend_first_finishes_last` | It names one part twice, which is `InvalidPartOrder`. |
| 1 | `object_write_with_chunked_transfer_encoding` | A body must give its length. |
| 1 | `list_buckets_paginated` | It wants a user with no buckets, and several tests ran at once. |
| 1 | `bucket_get_location` | It skips itself where no region is configured. |

## Against the model

Each history is up to 60 calls from three clients, through two front ends, an operators' one and two mounts. A front end is killed at every third history, one executor lies, and `collect` and `verify` run.
Since the last fix, 1,300 histories of 66,715 calls all matched, and 100 more with the race detector in the front end. CI runs 60.

## Where the model was wrong

- **A rename onto a directory above the source** is `ENOTEMPTY` in Linux, and the model said `EISDIR`. It now says so, as strictly.
- **Not every upload can end with its bucket.** The next section says why. The model now has `BucketNotEmpty` for another user's upload, and for any in a vault.
- **A mount's `close` gives `ESTALE`** if another client has replaced the file, as its manual says, and the model has success. The driver counts that as no answer, in reads and writes alone. It came twice in 10,511 calls.
- **Reading a file takes several system calls**, and the model has one step. Beside a write on the same mount, a reader got the old three bytes and the new fourth, as on any file system. The driver keeps those two apart.

## Deleting a bucket that has uploads

Uploads lie in the bucket, so they must leave before the `Rmdir`. At first they were removed. If an object then arrived, or the front end died, the bucket stayed and its uploads had ended.
The answer was 503, and the model's driver ran that call alone, on a front end that was never killed.

| Option | Verdict |
|---|---|
| Refuse while there is any upload | The simplest. But `aws s3 rb --force` and the teardown of ceph's tests abort none, and would fail. Not built. |
| Rename the bucket away, under a guard | A write that holds the directory's inode would still land in it, and be lost. Not built. |
| Rename the uploads to the top of the tree, under the bucket's inode | Chosen. They count as the bucket's while that inode exists, so the `Rmdir` is the one step that ends both. |

A listing of uploads reads only the top of the bucket's own cell, since the whole root needs every cell. It then checks that the bucket is still there.
They never move back, so a search of the bucket and then of the top misses none. If the front end dies after the `Rmdir`, the owner's next `ListBuckets` removes them.
A rename cannot cross the edge of a vault or a quota, and anybody can make a name at the top, where only the owner's are believed. In those cases the deletion is refused, and loses nothing.
The driver now runs the call beside all others and under kills, and 1,000 histories of 50,611 calls matched.
One thing remains: a deletion that an arriving object defeats may have removed empty implicit directories whose mode had been changed.

## Paths that are longer than a key

Another program can make a path of over 1,024 bytes, which was listed and could not be read. Leaving it out of listings would make a copy of the bucket silently short.
So such a key is accepted while its path exists, at the cost of one more read, and is otherwise `KeyTooLongError`, as the model says.
No upload is begun on one, since it could not be aborted once the path had gone.

A key of over 255 names is refused before any request. Until then a PUT made 255 directories, took the cell's `LOOP` for a symlink, pruned them, and answered `InvalidBucketState` after 30 s.

## The test of long copies

It paused a front end for 10 s, and skipped itself 2 times in 10, when the pause used up the patience of a request to the cell. A file lease on the source's blob did not hold the copy up, since the store opens without blocking.
Now a front end within the test's process is quiet for only a millisecond. The test covers a copy, a repeated copy and a completion, and takes 1 s.

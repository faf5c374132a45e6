# What Ledgerline promises of S3, the audit log and receipts, at commit fdd81a9d

An independent reader, a model that wrote none of the product, listed these from the manual, for testers to check. Each is stated at full strength, whatever the known issues say.
The list is frozen, and the manual has changed since: what then needed rules 8 now mostly needs rules 9. [The checks](promise-checks.md) say what broke.

## S3

| ID | Promise | Source |
|---|---|---|
| S3-1 | The object `a/b` in the bucket `x` is the file `/x/a/b`. S3, the mount and the commands see the same files, through any number of front ends. | docs/using/S3.md |
| S3-2 | An object gets its name only when it is whole, durable and locked as asked. Front ends keep nothing that matters, so killing one loses no confirmed write. | docs/using/S3.md |
| S3-3 | Only a status of 500 or 503 leaves open whether a write took effect, and those errors are logged. | docs/using/S3.md |
| S3-4 | Buckets, tags, put, get, ranges, head, copy, delete, batch delete, the three listings, multipart uploads, copied parts, checksums and presigned URLs work as in Amazon's S3, but for the listed differences. awscli, boto3, rclone and restic work. | docs/using/S3.md |
| S3-5 | Conditional reads, writes and deletes work as in Amazon's S3. | docs/using/S3.md |
| S3-6 | Anything else is refused with `NotImplemented`, and never ignored. A request without a signature is refused. | docs/using/S3.md |
| S3-7 | A key with an empty, `.`, `..`, overlong or `.ledgerline-` name is `InvalidArgument`, and `a` beside `a/b` is `InvalidBucketState`. A new key has at most 1,024 bytes and 255 names. A longer path that another program made is served while it exists. | docs/using/S3.md |
| S3-8 | A key that ends in a slash marks a directory. Directories that a PUT made go with their last object, unless they were marked or given another mode, owner or group. | docs/using/S3.md |
| S3-9 | A new bucket is private, and new objects and directories take its permission bits. It is shared by changing its group and mode and setting its setgid bit. A listing that meets an unreadable directory fails. | docs/using/S3.md |
| S3-10 | Symlinks are never followed. Listings leave out only those, devices, names that are not UTF-8, and Ledgerline's own names. | docs/using/S3.md |
| S3-11 | A file that another program wrote has no checksum, and an ETag that ends in `-1`. | docs/using/S3.md |
| S3-12 | What is replaced or deleted goes to the trash, and `undelete` brings it back. | docs/using/S3.md |
| S3-13 | An upload keeps its confirmed parts until it is completed or aborted, and is then `NoSuchUpload`. Deleting a bucket ends its owner's uploads, and another user's upload makes that `BucketNotEmpty`. A deletion that fails leaves uploads that still work. | docs/using/S3.md |
| S3-14 | A killed front end leaves at most a partial file, which no key shows and a listing removes after a day. | docs/using/S3.md |
| S3-15 | An Object Lock is the cell's own retention or hold, and binds every way in. It freezes the tags too. Only an operator sets legal holds or bypasses governance, and lifting the hold `s3` leaves the others. A user's retention lasts at most 366 days. | docs/using/S3.md |
| S3-16 | In a bucket with Object Lock a key is written once. A PUT that repeats the object succeeds, any other is refused, and a delete must name the version. Keys with the exempt prefix take no default, and are replaced and deleted freely. | docs/using/S3.md |
| S3-17 | A default retention binds all that S3 writes. A vault shows as a bucket whose default cannot change, and only an operator deletes a bucket that is a vault or has a quota. | docs/using/S3.md |
| S3-18 | Each access key is an ordinary user. A renewal keeps the key, and `cert revoke` ends it on every front end within ten seconds. Without `--operators` a front end holds no administrator's key. | docs/using/S3.md |
| S3-19 | `/_health` answers 200 while the cell and the store do. After a move of the store, writes fail with 500 until the front end is restarted. | docs/using/S3.md |
| S3-20 | Bodies of 1 to 64 MiB pass through a temporary file, and each larger one takes 40 MiB of memory. | docs/using/S3.md |

## The audit log

| ID | Promise | Source |
|---|---|---|
| AUDIT-1 | Every change, open of a regular file and operator's act is an event, made by the same voted write, but for the listed exceptions. It has the time, the certificate's name, the uid, the path, and the attributes and digest. None is missed while archivers and nodes fail. | docs/operating/AUDIT.md, docs/concepts/PROMISES.md |
| AUDIT-2 | A write or an open that the cell refuses with `ACCESS_DENIED`, `NOT_PERMITTED` or `RETAINED` is an event, with `refused` true. | docs/operating/AUDIT.md |
| AUDIT-3 | `history PATH` shows whatever has had that path, oldest first, through renames and after its removal, with the files that it replaced. It includes all that was confirmed before it began. | docs/operating/AUDIT.md |
| AUDIT-4 | A directory's history has the making, moving and removal of its entries, and `-r` adds the events beneath it. `--user`, `--since` and `--until` filter it, and `--json` and `--csv` print every field. | docs/operating/AUDIT.md |
| AUDIT-5 | A gap is always shown, whatever the filter: the time before the start, a stop, a recovery, an unreadable segment, and any change for which no event was found. | docs/operating/AUDIT.md |
| AUDIT-6 | For the chosen period nobody can alter the log unseen. `audit verify` names each segment that was removed, reordered or altered, and each wrong part of the index, and then fails. The archiver makes a removed part of the index again. | docs/operating/AUDIT.md |
| AUDIT-7 | A head that is given back with `--head` shows up a log that was rewritten. | docs/operating/AUDIT.md |
| AUDIT-8 | An archiver locks events in `/.audit/log` within about 30 s, and a second takes over about 5 s after the first dies. `status` shows how far it is behind. | docs/operating/AUDIT.md |
| AUDIT-9 | No event is dropped to make room. At `--limit`, users' writes and opens get `AUDIT_FULL`, or 503 through S3. Open files can still be saved, and reads, leases and operators go on. | docs/operating/AUDIT.md, docs/using/S3.md |
| AUDIT-10 | The first start sets `--keep` for good. A later start changes `--no-opens` or `--limit` and keeps the other, and a plain start after a stop records opens again. | docs/operating/AUDIT.md |
| AUDIT-11 | While opens are recorded, only an open gives a user a file's locator. The mount, `get`, S3, `Client.FS` and `blob.Store` open what they read. | docs/operating/AUDIT.md |
| AUDIT-12 | Each S3 write is recorded under the name of the key's user. A GET, and the source of a copy, is an `open`, even if it is refused or a condition then fails. A HEAD leaves no event. | docs/using/S3.md |
| AUDIT-13 | An added cell records as the first does. A backup has the pages, and the log goes on after an import. Files that are older than the log get an `inventory` event. | docs/operating/AUDIT.md |

## Receipts

| ID | Promise | Source |
|---|---|---|
| RECEIPT-1 | A receipt has two independent variants' signatures over the path, size, digest, retention and holds of everything at `REMOTE`. | docs/using/ARCHIVE.md, docs/concepts/PROMISES.md |
| RECEIPT-2 | `evidence` checks it with no cell and no secret, also after keys have rotated, and fails if any byte was changed. | docs/using/ARCHIVE.md |
| RECEIPT-3 | If somebody has changed a file since `put` sent it, `put` fails and saves no receipt. | docs/using/ARCHIVE.md |
| RECEIPT-4 | In a vault `put` waits for the files to settle, if that takes a minute or less, so that the receipt shows their retentions. If they have not settled it warns, and a later run gives a receipt that shows them. | docs/using/ARCHIVE.md |

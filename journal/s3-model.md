# The model of S3

[The S3 front end](s3-front-end.md) serves the mount's namespace. Its model came first, in `internal/lab/s3model`, so that the front end is
judged by something that was not fitted to it. This page is the contract. Four sentences were fixed beforehand: a lock is the cell's retention or hold; an
object gets its name only when whole, durable and locked as asked; a condition, checksum or lock header is honoured or refused; and the users' front end holds no administrator's key.

## The order of refusals

The first that applies wins. S3 documents no order, so this one puts first what is cheapest to learn.

1. An access key that is nobody's: `InvalidAccessKeyId`.
2. The form of the request, in the order of `malformed` in `form.go`. A key of over 1,024 bytes is `KeyTooLongError`, unless another program has made its path, which the model leaves out. So is one of over 255 names, of which the model has only one that is also too long. One with an empty, `.` or `..` name, a name of over 255 bytes or that
   begins with `.ledgerline-`, a NUL, or bytes that are not UTF-8 is `InvalidArgument`, in reads too. So are contents or an upload for `a/`. A write's `If-None-Match` other than `*` is `NotImplemented`.
3. `NoSuchBucket`. Then `AccessDenied` if the caller may not read the bucket, or may not write it and the call writes. Then `InvalidArgument` for a version other than `null` in a plain bucket.
4. The locks asked for: `InvalidRequest` in a plain bucket or on `a/`; `AccessDenied` for a hold from a user; `InvalidArgument` for a past date; `AccessDenied` beyond the longest term.
5. What the call reads: `BadDigest`; the source (its bucket, its key, its condition, then `InvalidRequest` onto itself); `NoSuchUpload`, `InvalidPart`, `EntityTooSmall`; `NoSuchVersion` or `NoSuchKey`.
6. `a` beside `a/b`, either way round: `InvalidBucketState`. It is a 409 of S3's own, and unlike `OperationAborted` does not tell the caller to try again.
7. Conditions. `If-Match` comes first, and is `NoSuchKey` on a write that finds no object. A read's range comes after both. A write that loses a race tests again, and never answers `ConditionalRequestConflict`.
8. Writing once, and locks in force: `AccessDenied`. A date is tested again when the object is named.

## What was open, and is now decided

| Subject | Decision |
|---|---|
| Buckets | CreateBucket makes a private one. Repeated by its owner it succeeds if Object Lock is as asked, and is otherwise `BucketAlreadyOwnedByYou`. ListBuckets shows the caller's own. Only the owner or an operator deletes one or sets its default, and only an operator deletes a vault. Its owner's uploads end with it, and a refused delete ends none. Another user's upload keeps it, and any keeps a vault. |
| Users | New files and directories take the bucket's permission bits. An operator's objects belong to the bucket's owner, who could not read them otherwise. An upload is its maker's. Only an object's owner or an operator sets its retention. A user's bypass lifts nothing, so the lock refuses her. |
| Marked directories | `a/` is an empty object with metadata and tags, but no version and no lock. Deleting it makes the directory implicit. `DELETE a/` also removes an empty directory that the mount made, which nothing else in S3 could. |
| Implicit directories | A delete, and a write that is refused, prune them before they answer. So a directory must be born with its sign of being implicit. Those that the mount made stay. |
| Listings | Byte order of whole keys. With the delimiter `/` any directory is a common prefix; with another, only objects make one. An entry must be above the marker, so a marker within `a/` skips that prefix. A truncated page is full. `max-keys=0` is empty and not truncated. |
| Lock buckets | Object Lock is chosen at birth. A PUT, copy or Complete on a key that is taken succeeds, changing nothing, if the object has the same ETag, bytes, metadata and tags, and is locked at least as asked. If only a default asks, its mode must be met and the retention must still last. A delete of what is absent, or of another version, succeeds and does nothing. No version ID is used twice. |
| Exempt keys | They take no default, and are replaced and deleted freely. A lock that is asked for still binds. |
| Retention | As the cell's `Retain`: in force, it may grow in date or mode. So governance becomes compliance with no bypass. One test of ceph/s3-tests expects a refusal there, which would be a lock of the front end's own. A default is 1 to 366 days. |
| Vaults | An object is retained as it is named. Asking for less than the vault gives is `AccessDenied`. A file from the mount has no retention until it settles. Tags and contents stay frozen when the period is over. |
| Sums | A copy's ETag is the MD5 of its bytes, and it keeps the source's checksum. A ranged read shows no checksum. While a file's bytes are not those that S3 wrote, it has no checksum, and its ETag is 32 hex digits of its digest and `-1`. An empty file's is the MD5 of nothing. Tags and version survive a write through the mount. Metadata goes with the sums, [since tools keep sums there](bugs/SA12-stale-metadata.md). |
| Multipart | A refused Complete keeps the upload. After one that succeeds the upload is `NoSuchUpload`. Its locks are those of CreateUpload, and its default is the one at Complete. |

## Where more than one answer is right

All else is one atomic step between the call and its answer.

- **Steps.** A write reads the bucket's default, then its source or parts, then names the object, and then ends its upload. Others may come between, so two Completes can both succeed. The keys of a batch go one by one, in any order. The mount names a new file while it is empty.
- **No answer.** The call may take any number of its steps, at any later time. It is never undone.
- **A page is no snapshot.** Each entry was so at some moment of the call. Each key that it passed over was absent at some moment. If it is truncated, something lay beyond it at some moment.
- **A write under way** may show the directories of its key, and keep them and its bucket from being removed. One with no answer may do so for ever. An implicit directory that the mount has emptied may be swept at any time.
- **Time.** A call whose clocks straddle the end of a lock may find either. Once one has found it ended, no later one finds it in force. A default may last up to 60 s over its period and never less, since the front end picks the date before the cell tests it. Once shown, the date stays.

Two places are looser than they need be. A write counts as under way even if its refusal shows that it made no directory. And a page that omits an empty implicit directory does not commit later answers to its being gone.

## Not modelled

Signatures, presigned URLs, revocation, conditions on dates, checksums other than SHA-256, checksums of whole uploads, UploadPartCopy, ListMultipartUploads, ListObjectVersions, versioning and tags of buckets,
symlinks, hard links, renames of directories or between buckets, `chmod`, holds other than `s3`, vaults of mode 0, and the longer period after an outage. Each needs tests of its own.

## For the driver

Implement `Driver`. For each history set up `NewWorld(prefix, 5<<20)` with a new prefix, then call `Run` and `Check`. Turn the SDK's retries off. Show only that prefix's buckets in ListBuckets.
Remember each continuation token by the last name of its page, and send it when `After` is that name. Give a HEAD's status as `OfHead` says. Make the mount's files with the bucket's bits.
`ErrUndecided` is no pass. [The front end's entry](s3-front-end.md#where-the-model-was-wrong) says what a real mount and a real tree showed to be wrong here.

## How it was checked

**Choices in the checker.** Each step is an operation of Porcupine's. A step asks its open questions through one function (`doubt.go`), and the checker tries every answer, so the model stays deterministic.
Putting each mkdir and prune in the state, and splitting a page into one read for each key, were both set aside on paper: they multiply the orders to search. Instead "under way" is worked out from the history, and a page's claims are struck off as states pass.

**A wrong guess.** The first draft read a copy's default and its source in one step. No front end can, since they are two reads. That showed when the toy was planned, and the step was split.

**The toy** in the tests is a second reading of this page: a tree of inodes with partial files, guarded renames, pruning and listings that walk, whose calls are killed between steps. It has the model's author and
shares its tests of form, so it shows that the contract can be met by small steps, and not that the contract is S3's. All of 12,000 histories of up to 75 calls from three clients were accepted, the slowest in 0.14 s. The tests run 400.

Nineteen bugs were planted in it, and all are caught. Of 500 histories, each showed in 5 to 139. The rarest, in 5, were a torn multipart, an unguarded condition and a copy with no default. Naming before locking showed in 8.
So **run at least a thousand histories** against a real service. With calls picked independently, the torn multipart first showed at seed 2,058. The generator then learnt to read a key while it is written, which left the unguarded condition at 0 in 500, and then to send a rival conditional write.

**MinIO** (2025-01-20, one folder, through boto3) got the plain calls of 49 histories, one at a time. Of 1,147 answers 1,046 were the model's. Three seeds in four left out the keys that no tree can hold, and a history stopped where the two states parted.

| Differences | Calls | Why the model stays |
|---|---|---|
| MinIO wrote or deleted despite a condition: `If-Match` on an absent key, `If-None-Match` on a copy or with an ETag, `If-Match` on a delete | 12 | A condition is honoured or refused. |
| It stored `a` beside `a/b`, or contents in `a/` | 6 | No tree can. |
| Other codes for the same fault: a wrong checksum, a bad key, no parts, a part's number | 26 | ceph/s3-tests expects `BadDigest` and `MalformedXML`, and some of MinIO's codes are its own. |
| Another order of two faults, mostly with a missing bucket | 25 | S3 documents none. |
| It refused listings with the prefix `a//`, or a V1 marker outside the prefix | 17 | Such a prefix or marker is only a string. |
| It succeeded in aborting no upload, tagging no object and deleting an overlong key, and listed a key at `max-keys=0` | 8 | ceph/s3-tests agrees with the model on the first and last. |
| It refused a batch with U+FFFF in a key | 2 | XML cannot carry that. The generator now uses U+FFFD, which also sorts differently in UTF-16. |
| boto3 timed out on a PUT | 5 | The cause was not found. |

No object's bytes or ETag differed, and no listing's order.

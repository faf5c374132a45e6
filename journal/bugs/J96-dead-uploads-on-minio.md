# J96: on MinIO, `collect` leaves unfinished uploads (open)

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** A MinIO of 20 January 2025 had one unfinished upload. It listed that for its whole name and for no prefix, but not for its folder, and gave no error.
With a pretend bucket that does the same, `collect` succeeds and leaves a dead upload.

**Cause.** `collect` asks for the uploads beneath the cluster's folder.

**Why it is open.** It could ask with no prefix. But that lists everybody's uploads in a shared bucket, and it is not known whether MinIO's answer is whole after a restart or with several servers. That was not tried. Only room is lost.

**The rest of the suspicion is no bug.** `collect` spares the blobs from before an import, a `recover` or an `admit`, since another history may need them. [STORE.md](../../docs/operating/STORE.md#collection) promises just that,
and `blob.TestWhatACellHasForgottenIsSparedWhoeverLooksAndWhen` and `TestWhatACloneStillPointsAtIsSpared` demand it for other histories.

**Test.** `blob.TestDeadUploadsAreAbortedInABucketThatListsNoneByFolder`, which is expected to fail.

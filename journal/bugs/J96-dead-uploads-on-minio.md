# J96: on MinIO, `collect` leaves unfinished uploads

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** A MinIO of 20 January 2025 had one unfinished upload. It listed that for its whole name and for no prefix, but not for its folder, and gave no error.
With a pretend bucket that does the same, `collect` succeeds and leaves a dead upload.

**Cause.** `collect` asks for the uploads beneath the cluster's folder.

**Fix.** If it is shown none there, it asks with no prefix, and takes only its own. That lists everybody's uploads in a shared bucket, and a refusal of it is ignored.
Whether MinIO's answer is whole after a restart or with several servers was not tried.

**The rest of the suspicion is no bug.** `collect` spares the blobs from before an import, a `recover` or an `admit`, since another history may need them. [STORE.md](../../docs/operating/STORE.md#collection) promises just that,
and `blob.TestWhatACellHasForgottenIsSparedWhoeverLooksAndWhen` and `TestWhatACloneStillPointsAtIsSpared` demand it for other histories.

**Test.** `blob.TestDeadUploadsAreAbortedInABucketThatListsNoneByFolder`.

# PUB8: no executor started without `sync_file_range`

**Found by** independent testing of an archive as its users run it on 1270936f.

**How it showed.** Where that call gives `ENOSYS`, every variant ended at its first write.

**Cause.** A call that only paces was fatal. A crowd of blobs needed it too.

**Fix.** Where it is missing or forbidden, the stores go unpaced, and a blob is synced with `fsync`.

**Cost.** On such a system the logs' syncs wait behind the stores' bursts.

**Test.** `background.TestAWriteNeedsNoSyncFileRange` and `blob.TestACrowdOfBlobsNeedsNoSyncFileRange`.

# SC3: The `collect` of 0.7.0 removed the parts of an upload

**Found** by independent testing of the operator's tools on fdd81a9d. After `hold -r` on a bucket, the old command removed confirmed parts.

**Cause.** It calls a blob dead once its inode's version has passed the one in the blob's name.

**Fix.** A part is stored for the highest version there is (`blob.ForPart`).

**Cost.** None.

**Test.** `TestAStoreMustHaveThePartsOfUploads` in internal/front/s3, which checks the name.

# SC5: `store set` took a copy that lacked a part

**Found** by independent testing of the operator's tools on fdd81a9d. It accepted a copy that was made before a confirmed part, and the upload could not be completed.

**Cause.** The inspection knew only files.

**Fix.** It demands every part whose anchor exists ([the decision](../parts-are-contents.md)).

**Cost.** It reads the parts too.

**Test.** `TestAStoreMustHaveThePartsOfUploads` in internal/front/s3.

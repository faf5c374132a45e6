# SC1: A backup lost the parts of an upload

**Found** by independent testing of the operator's tools on fdd81a9d. An upload completed between `export` and the copy of the store. The restored cluster listed its parts, and could not complete it.

**Cause.** The mark knew only files, and the end of an upload removed its blobs at once.

**Fix.** Marks name parts, and only a collection removes them ([the decision](../parts-are-contents.md)).

**Cost.** An ended upload's parts take room until a collection finds them.

**Test.** `testPartsOfABackup` in internal/front/s3.

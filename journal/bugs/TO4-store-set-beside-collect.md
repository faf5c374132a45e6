# TO4: beside `collect`, `store set` called a whole store incomplete

**Found by** independent testing of 68d39290.

**How it showed.** While S3 uploads ended and `collect` ran, it now and then said that a file lacked its contents.

**Cause.** It demanded what an earlier census or listing of the trash had named, though that had been let go and collected since.

**Fix.** Before it fails, it asks whether the file or the record still needs the blob.

**Test.** `TestAStoreNeedNotHaveWhatWasCollectedDuringItsCheck` and `TestAStoreNeedNotHaveWhatLeftTheTrashDuringItsCheck`.

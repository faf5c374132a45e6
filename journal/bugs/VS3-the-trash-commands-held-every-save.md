# VS3: the trash's commands held every save in memory

**Found by** a stress test of 75836594.

**How it showed.** With 500 files saved 500 times each, `trash`, `undelete` and `trash drop` held about 300 MiB.

**Cause.** A page was bounded by names, and kept all the records of each.

**Fix.** It holds 64 records of a name, and reads the others again when all are wanted ([the options, and what is still held](../trash-under-load.md#the-commands-memory-vs3)).

**Test.** `archive.TestANameThatWasSavedOftenIsListedRestoredAndDroppedWithFewOfItsRecordsInMemory`.

# SIZ8: `lsm` could not hold a store of over about 60 GB

**Found by** independent testing of large sizes on 1270936f.

**How it showed.** With 512 descriptors, an import of 12 million files ended with "too many open files". An executor has 16,384, of which its checkpoints may take half.

**Cause.** Each batch of an import or a resync became a table, of 3.5 MB or as little as 256 KB, and no merge came to it. Every table was kept open.
A merge's own tables were a 128th of the memory, so an executor with 1 GiB would have had 25,000 of them at 200 GB.

**Fix.** Tables grow with their tree, up to 64 MB. Past 512 small ones in a tree, neighbours are joined in the background. Only three eighths of the descriptors are kept, and any other table is opened for each read.
So a store that 0.7.0 has filled with small files opens, and is joined once it is written to. [The variant's page](../variant-lsm.md#a-store-of-the-full-size) has the figures and the options.

**Cost.** A large import or resync writes most bytes twice. A read of a table that is not kept open takes three more system calls. The format is the same.

**Test.** `TestSmallTablesAreJoinedInAnyOrderOfLoads`, `TestATreeOpensWithMoreTablesThanDescriptors` and the others of `internal/variant/lsm/lsm/join_test.go`. `BenchmarkLargeStore` counts the files.

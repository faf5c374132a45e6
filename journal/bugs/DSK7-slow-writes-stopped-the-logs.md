# DSK7: a disk with slow writes all but stopped the cell

**Found by** independent testing of the disks on 1270936f.

**How it showed.** With 50 ms for each write to the device, 9 to 15% of a load of 7 MB a second passed, and hundreds of writes failed.

**Cause.** Any write of over 768 KiB went in pieces of 256 KiB, each waited for. A slow sync made the batches of the Raft log and the journals that large, which made the next larger still.

**Fix.** Only a file that asks for it is paced, and only the kept checkpoints ask. A pressed writer whose piece took 20 ms or more doubles the next, up to 2 MiB, and otherwise halves it. In one run 65% of that load then passed, and nothing failed.

**Cost.** On a slow device a log's sync may wait behind 2 MiB of each pressed store. The effect at the rated load was not measured.

**Test.** `osdisk.TestOnlyAPacedFileWaitsForItsPieces` and `background.TestOnlyAPressedStoreOnASlowDeviceHasMorePiecesInFlight`.

# J64: a full disk cost sound stores

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** At 200 million files, both copies of one variant were deleted for being 20 times the free space. A test of the warden on a small disk shows the same.

**Cause.** A minute of failures for want of room counted as damage, whoever had taken the room.

**Fix.** They count only if the folder is over four times as large as those of the machine's other variants together. Any other store is kept until there is room.

**Cost.** A liar within that size, or alone on its machine, keeps its room until `ledgerline rebuild`. It could already hold nearly as much by staying under the limit.

**Test.** `warden.TestAStoreThatOutgrowsItsDiskIsDamagedOnlyIfItIsFarLargerThanTheOthers`.

**What remains.** The executor is still ended at each start, which keeps the last room for the monitor, so it frees nothing by itself.

## Attacked

Only by reading. Nothing was found.

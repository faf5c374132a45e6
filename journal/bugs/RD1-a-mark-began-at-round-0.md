# RD1: a mark that was begun anew vouched for old folders

**Found by** independent testing of the fixes to recovery.

**How it showed.** A gateway lost its folder, and the cell served again with no write. The executors' folders were then put back. `recover` said that nothing was lost, and dropped a write.

**Cause.** A void high-water mark was replaced with a valid one of round 0. A boot or an upgrade does the same.

**Fix.** The new mark names the first round that the gateway heard of from the leader under which the cell serves.

**Cost.** If that round is in no journal, `recover` asks for consent although it may have held no write.

**Test.** `voter.TestAMarkThatIsBegunAnewCoversWhatTheLostOneDid`.

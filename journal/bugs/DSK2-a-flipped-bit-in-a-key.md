# DSK2: one flipped bit in a key stopped a whole machine

**Found by** independent testing of the disks on 1270936f.

**How it showed.** The warden ended at its start if any node's key was flipped, zeroed or empty, or if the folder of its records of instances could not be read.

**Cause.** Only a key that was missing or unreadable was replaced.

**Fix.** A key is kept only if it parses and its signatures hold. Another cluster's is still refused. An unreadable folder of records is renamed and made anew.

**Cost.** Two checks of a chain at most for each key at a start.

**Test.** `warden.TestADamagedKeyIsReplacedAndAnotherClustersIsNot` and `TestAnUnreadableFolderOfRecordsIsReplaced`.

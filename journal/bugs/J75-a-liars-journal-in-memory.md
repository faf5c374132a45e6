# J75: `recover` holds a liar's journal in memory (open)

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** An executor's journal had 64 MiB of unsigned junk, and `recovery.Gather` held all of it. By reading, that goes on up to 2 GiB for each folder.
What a liar's kept checkpoints cost a warden was not tried.

**Cause.** A folder is read whole before any of it is judged, since a round without a signature may be proved by a later one, or by another folder.

**Why it is open.** A lower bound would cut an honest journal short, and lose writes. The cure is to gather only hashes, and fetch the chosen rounds afterwards. That rewrites the recovery, and was not tried.

**Test.** `recovery.TestALiarsJournalOfJunkTakesLittleMemory`, which is expected to fail.

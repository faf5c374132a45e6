# J61: a client's bytes could pass for a log's header

**Found by** the author of [O1](O1-planted-records.md)'s fix, on paper, and shown on the log alone.

**How it showed.** A record held a whole segment at the start of a block. Once that block was copied over the file's first, the forged segment was read as the log.

**Cause.** A header has only a plain checksum, and clients chose whole blocks of the file.

**Fix.** A monitor masks its records with AES-CTR under the segment's salt (format 3), so clients choose none. A misplaced block is then damage like any other.
A keyed header would need a key that outlives the folder's moves and recoveries, and headers without one must still be read.

**Cost.** One pass of AES over each record, which was not measured. It begins with rules 7, since until then a cell may go back to 0.5.0. Earlier bytes stay until their files are used again.
Executors' logs are not masked: what one of them holds is believed only with a monitor's signature or a second variant.

**Test.** `wal.TestAMisplacedBlockNeverPassesForAHeader` and `wal.TestALogStaysMaskedAndKeepsItsPlainRecords`.

**Attacked.** A cell of 0.5.0 was upgraded under a checked load, switched, cut from power and recovered from logs of both formats. Nothing was masked before the switch, and nothing was lost.
By reading, two writes are still plain under rules 7: the log that `recover` makes, and the first batch of a monitor that refills.

# OPS17: a disk that was out of inodes raised no alarm

**Found by** independent testing of the operator's tools on 1270936f.

**How it showed.** Another program took every inode. The executors ended, and no alarm named the disk.

**Cause.** The warden's gauge counted only bytes.

**Fix.** It counts inodes too. As with bytes, what one variant holds beyond all reason counts as free, so that a liar cannot make the cell refuse.

**Cost.** None.

**Test.** `warden.TestADiskIsShortOfInodesAsOfBytes`.

# TC1: an import renamed a volume whose forward was once linked

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** `fsck` failed, and after a restore the volume's retained paths were free for its owner to take.

**Cause.** A linked inode's entry is a stub, and no stub was taken for a forward.

**Fix.** The root's stubs are looked up in the shared table, and such a forward is mended there.

**Cost.** The names of the root's stubs are held in memory.

**Test.** `backup.TestAVolumeKeepsItsNameThoughItsForwardWasOnceLinked`.

## Attacked

A forward with two top-level names still cost a volume its own ([RD5](RD5-a-forward-with-two-names.md)).

# RD4: a store that was left out could not be restored

**Found by** independent testing of the fixes to recovery.

**How it showed.** Step 3 was repeated with `--restore` of a folder that the first log had left out. Step 4 then failed halfway.

**Cause.** The fix of TC4 renames such a folder, and `install` looked only for its old name. In the opposite order, it reported the folder as kept and left the executor on it.

**Fix.** `install` finds the renamed folder. It refuses to leave out one that has been put back, before it changes anything.

**Cost.** None.

**Test.** `recovery.TestALaterLogCanRestoreAStoreThatWasLeftOut` and `TestNoExecutorIsLeftOnAStoreThatALaterLogLeavesOut`.

# RD3: the original of a copied folder keeps its mark

**Found by** independent testing of the fixes to recovery.

**How it showed.** The data was copied, and the cell ran on the copy. With the original back and the monitors' logs lost, `recover` said that nothing was lost, and dropped a write.

**Cause.** Nothing has touched the original, so its marks are valid until the machine boots.

**Fix.** None yet. No seal within the folder can tell, since a disk that is mounted over it changes nothing there. It needs a note outside the data folder of which folder each node last ran on. That was not built.

**Test.** The script `RD3-the-original-of-a-copied-folder-keeps-its-mark` of `test/known`, which is expected to fail.

# SH3: `put` said that a sealed copy had other contents

**Found by** independent testing of rules 9.

**How it showed.** A depositor repeated the `put` of a locked file whose mode does not let her read it. It said that the archive has other contents under that name, though they were equal.

**Cause.** Rules 9 hide the digest from her, and `put` took the stand-in for a digest that differs.

**Fix.** It says that the copy cannot be compared. It still fails, since whoever hears "unchanged" may discard the original.

**Cost.** None.

**Test.** `archive.TestPutDoesNotCallContentsOtherThatItCannotSee`.

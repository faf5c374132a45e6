# REC5: `find` left out a file that took a directory's name

**Found by** independent testing of clients' records on 1270936f.

**How it showed.** During `find --type f` a directory was renamed, and an older file took its name. `find` exited 0 without that file.

**Cause.** `find` prints each path once. The walk forgot the path of a file that did not match, but not that of a directory, whose path it needs for the entries beneath.

**Fix.** The trail keeps every path, with a byte that says whether the entry took it. A path is known only if one did.

**Cost.** The trail has 20 bytes for each entry, and not 19.

**Test.** `archive.TestFindGivesAFileThatTookTheNameOfADirectory`.

# FLK2: renames outside a tree kept a walk going back

**Found by** independent testing of the tests on 1270936f.

**How it showed.** `TestWritersWhoMoveNothingOlderFailNoWalk` usually took 2 s, but once 421 s and once over 600.

**Cause.** An arrival outside the tree counts as a stray if a directory above it has moved meanwhile, since the walk cannot tell where it lay. Any stray cost a whole return, and each return took longer than the last.

**Fix.** Such strays are judged again, up to eight times, before the walk goes back. The proof in `client/walk/strays.go` is untouched: each search judges all that the last one left and all that has arrived since, and the walk still ends only when a search leaves nothing.

**Cost.** Up to seven more searches for each return, and only beside such renames.

**Test.** The same one, whose runs then took at most 3.2 s in 389.

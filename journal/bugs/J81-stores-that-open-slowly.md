# J81: holders lost their seats while they opened their stores

**Found** in the runs with 200 million files, where a store takes 3 to 8 s to open. The scripted cell of `control` ejects one, two or three holders with those times.

**Cause.** After a restart of all, a standby that opened sooner was named, proved itself, and overtook the holder 2 s later.

**Fix.** If wardens have started both anew, the holder has four times as long as its challenger's store took to open, and at most 10 s more than that store (`seating/opening.go`).
Nothing changes where the challenger opened within 1.5 s or was not restarted, or once 30 s have passed. The holder's own word counts for nothing, and a process that exits is ejected as dead, so a liar cannot bring this about.

**Cost.** After such a restart the third vote waits for the slowest holder, and service for the second slowest, by up to 10 s more. A liar can use that time once for each restart.

**What remains.** The holders that were overtaken in fills and under load at that size are [slow holders](J80-slow-or-lying.md). No cell of that size has been run since.

**Test.** `control.TestHoldersKeepTheirSeatsThoughStandbysOpenTheirStoresSooner` fails without the fix. `TestAHolderThatKeepsOpeningItsStoreHasNoLastingShelter` bounds a liar.

**Attacked.** A second reader found nothing. It was not tried on real stores.

# SG2: one flipped bit in the note of a life stopped the whole cell

**Found by** independent testing of the disks on a0eee715.

**How it showed.** After a recovery, one digit of `latest-life/CELL` was raised on one machine of three. Every monitor was then said to have the log of a former life, and the other machines noted the false number too.

**Cause.** The note was three bare numbers, and the largest number that any warden tells of wins.

**Fix.** The note ends with a checksum. One that fails it counts as missing, and is written again when a monitor or another warden tells of the life.

**Cost.** None. No release has written the note.

**Test.** `warden.TestNoFlippedBitMakesANoteTellOfAnotherLife`.

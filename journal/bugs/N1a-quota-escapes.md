# N1, N2 and N3: what a user made before a quota freed her from it

**How it showed.** Two huge sparse files, a hard link out of a directory, or a tree deeper than 256, each made before the quota, let a file of 1 TiB into a limit of 1 MiB.

**Cause.** An account's figures wrapped, and one below zero reached no limit. And the count that `quota set` makes left out what it could not reach, which gave that much room once it was removed.

**Fix.** In rules 5 (§20) a figure neither wraps nor falls below zero. One that overflows is *lost*: it stays so until `SetUsage`, and is above every limit. It refuses nothing where there is no limit, and never a removal.
A figure cannot overflow under a limit, since the write would be refused first.
`quota set` and `quota recount` mark a figure as lost, and say why, if a part of the volume is too deep to count or one of its files has a link outside it. `quota set` counts a lost figure afresh, and the root can now be recounted.

Plain saturation leaks, since removing one of two huge files would empty the account. Refusing the overflow would let one sparse file stop everybody.
One account for each shared file would free every file that was linked before the quota.

**Cost.** A change of the rules. Such a volume takes nothing more until it is mended and recounted. A user can make the root lose count while it has no limit, so setting one then takes a walk of all that is in no volume.
The root of several cells cannot be recounted, and needs `SetUsage`.

**Test.** `spec/cases/20-figures.txt`, and in `cmd/ledgerline` `TestAQuotaOnTheRootCountsItAfreshIfItLostCount`, `TestAVolumeIsFullWhileAFileHasALinkOutsideIt` and `TestAVolumeIsFullWhileAPartOfItIsTooDeepToCount`, on the model.

**What is left,** by reading. The count is a walk. A user who moves a large file behind it while it runs is not charged for that file, and gains its room when she removes it. A figure that wrapped all the way round under rules 4 looks true.

**Under [rules 6](../rules-6.md).** The switch and an import correct a figure that wrapped ([the move](../moving-to-rules-6.md)).

**Still open (N1b).** A recount sees only what has a name. With 400 of 1,000 bytes open but unlinked, it set 600, and closing the file left 200. No request lists an account's orphans or sums them, so the mend needs a change of the rules.

# M5a, M13a, M23 and K38: a save sealed a file that was still being written

## How it showed

Beneath a default retention a `close` that was not the last stored nothing, and a writer that `/proc` did not show had its file sealed half written ([M5](M5-sealing-by-the-last-close.md)).
A file that was all holes was never sealed, and `cp -a` could not make a second link (M23).

## Cause

The first save locked the file, so the mount had to guess which close was the last. Only a digest counted as contents.

## Fix

Rules 5 (SPEC §19.1). A save through a write handle puts the retention in the node as before, but makes the file a *draft*, which can be changed while any write handle names it.
When the last one goes, by a close or with its session, the file is locked. That takes no write, so neither `Close` nor the purge has changed. A size above 0 now counts as contents.

A draft allows less than a vault does. It cannot be moved or removed even while it is open, and each save begins the period again, so whatever is stored last stays for the whole period.
Emptying it, changing its owner or linking it leaves the retention in place. A hold locks it at once, and `Retain` ends the draft. As in a vault, whoever may write the file can keep it open, and its attributes then claim no retention.

The mount saves at every close and `fsync`, through a writer's handle. Only under rules 4 does it still look for other writers in `/proc` (`rules4.go`), so M5a and M13a remain there
until the switch (M5c, `TestUnderRules4EveryCloseStoresBeneathADefaultRetention`). There a reader's `fsync` still stores nothing; the mount learns the rules from the cell's status. [M5b](M5b-the-release-comes-after-the-close.md) is about the moment of sealing.

## Cost

A draft keeps its default, so a save after its retention has run out seals it again. `truncate -s 9 f` now seals `f` as it closes it: no cell can tell that from a copy of a file of holes.

## What remains

**`cp -a` still cannot make a second link to a file that it has closed** (M23a), and `rsync` and `git` cannot rename one (K38). A file is sealed once its writers have finished, and a retained file cannot be linked or renamed: both are promised, and together they forbid it.
A flag that let the owner link a locked draft was written into the model, and taken out because it broke the second promise.
A mount that kept each file open until `cp` ended would break the first, and run out of handles. A vault's settling time is the way for `rsync` and `git`.

## Attacked

A second reader found that a save which is part of a `Close` (`Handle.Commit`) made a draft too. Another writer who had the file open could then replace what had been confirmed, at any later time, which rules 4 refused.
Such a save now seals finally (`spec/cases/19-commits.txt`). The mount does not send one beneath a default, so a file that it saves stays open to a second writer, as in a vault.

Another reader found that the mount had at first dropped its search of `/proc` under rules 4 too. In a cell that was upgraded and not yet switched, any close of a copied descriptor then sealed a file half written,
which was M5 again. The search is back for those cells (`TestUnderRules4OnlyTheLastCloseSeals`, which replaces a test that demanded the early seal).
A `syncfs` by anybody also began a file's retention: see [M32](M32-syncfs.md).

A third reader found the replacement as strict: a reader's `fsync` still must not seal, the `EPERM` after a seal is demanded of a writer's `fsync`, and the one demand that went was the bug.
But a mount that got no status for 30 s took the cell to follow rules 5, and so did one whose gateway had no view yet. If the save then got through, it sealed the file half written.
A close that is not the last now fails with `EIO` after those 30 s, and the draft stays (`TestUnderRules4ACloseAfterASilenceSealsNothingHalfWritten`, which shortens the wait to nothing, and fails without the fix).

## Test

`spec/cases/19-drafts.txt`, and the story `draftTale` of the random runs.
For the mount, `sealing_test.go` in `internal/tools/mount`. `TestACopyIntoRetentionKeepsItsHardLinks`, with the build tag `known`, shows what remains.

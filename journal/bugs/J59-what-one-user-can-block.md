# J59: what one user can block

## Who found it

A review of the documents and the journal, as a suspected bug.

## Verdict

- **A retention keeps the directories above it from being renamed.** No bug: that is the promise that no locked path comes to name another file. She needs a file of her own there, and `quota longest-term` bounds it.
- **A volume that cannot be counted is full.** No bug: the other choice lets her escape the quota. It is a clear refusal, within a volume that she could fill anyway (`TestAVolumeIsFullWhileAPartOfItIsTooDeepToCount`).
- **Renames make a save fail.** Real, and open. A rename raises the version that guards the save, and after 64 losses `fsync` gives `EIO`. The mount cannot just try the same blob again, since `collect` takes it for dead once the version has passed. Whoever may rename the file may also remove it.

## The rule that would fix it

A node keeps the number of the last write that changed its contents. A guard names that, and `collect` goes by it.

## Test

The known test `mount.TestRenamesFoilNoSave`.

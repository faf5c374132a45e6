# V1b: a vault locked a copy under its partial name

## Who found it

A known issue of 5b613b91.

## How it showed

`put` was killed between the save and the rename of a replacement.

## Cause

The file could settle as soon as it had contents.

## Fix

A replacement is saved as a part, which rules 7 allow. The write that lets it settle follows the rename in one frame, and goes by the new name, so it fails if the rename does.

## What was considered

New names keep their one frame of save and rename. With the rename first, the save could not be guarded by the version that its blob was stored for, which `collect` relies on.
With the save in an earlier frame, a hold between the two would bring [V1a](V1a-a-hold-locked-a-partial-name.md) back. With all three in one frame, a failed save would leave a file of zeros.

## Cost

Two more writes for each replacement in a vault.

## What remains

For a new name, a rename that fails beside its save, and a kill before that is put right. A replaced symlink, FIFO or device, which cannot be marked. Rules 8 end both: see [put says whole](../put-says-whole.md). They remain while a cell follows rules 7.

## Test

`TestAKillDuringAReplacementLocksNoPartialFile`. It used to demand that no partial file has contents, as a stand-in for being locked. It now waits out the settling time, and looks at the lock.
`TestAKillAfterAFailedRenameLocksNoPartialFile` and `TestAPutThatIsKilledAtAnyWriteLocksNothingUnfinished` check the rest under rules 8.

## Attacked

Files were replaced under rules 5, 6 and 7, also beneath a hold.

RU1: the fix had brought a bug. A user's read-only replacement refused its own seal, so it never settled, or under rules 6 was locked with a wrong mtime.
The part now stays writable for its owner until the seal gives it its mode (`TestAUsersReadOnlyFileSettlesWhenItIsPutAgain`).

The repetition of a seal had no guard, and sets the size. It now follows no other's save (`TestARepeatedSealCutsOffNoLaterSave`).

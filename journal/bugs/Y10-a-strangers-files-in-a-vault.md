# Y10: `undelete` put a stranger's old files in a vault

## How it showed

Independent testing of the trash on 5b613b91 found it. Alice had once had a directory of the vault's name. Root's `undelete` locked her file in it.

## Cause

Any directory of the caller's inherited from all that had had its name, and one of the right mode got their attributes too.

## Fix

A directory inherits only from one of the same owner, and a vault from none. Only a directory with a run's mark is given attributes. See [the design](../undelete.md).

## Cost

A directory that root has made again for a user must first be given to her, or `--to` be used.

## Test

In `client/archive`, and failing without the fix: `TestALiveDirectoryGetsNeitherAStrangersFilesNorOtherAttributes`.

## Attacked

On rules 7 its script passes, with and without its trigger.

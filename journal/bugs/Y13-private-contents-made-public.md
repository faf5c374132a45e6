# Y13: `undelete` put private contents where all could read them

## How it showed

Independent testing of the trash on 5b613b91 found it. A secret came back into a file that had become 0644, and the files of a 0700 directory into a new one of 0755.

## Cause

Only owners were compared, and only those of directories.

## Fix

Modes, groups and the directories above are compared too. Former contents come back as a new file if the live one lets in more: narrowing it would not shut out a reader who has it open. A copy that `--to` takes out of a private directory is closed. See [the design](../undelete.md).

## Cost

Some runs are refused that worked before. No record has the earlier mode or place of a directory, so a file still comes back into the very directory that it left, though its owner has opened that since.

## Test

In `client/archive`, and failing without the fix: `TestFormerContentsAreOpenToNobodyWhomTheyWereClosedTo`, `TestAPrivateDirectorysFilesComeIntoNoOpenOne`, `TestAUsersFileOfAGroupThatSheHasLeftIsOpenToNoOther`, `TestAnyHistoryIsUndoneByRunsThatAreKilledAndResumed`.

## Attacked

On rules 7 its script passes, with and without its trigger. Linked files in a private tree were tried for false refusals, which found RI3.

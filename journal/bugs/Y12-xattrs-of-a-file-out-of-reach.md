# Y12: the trash showed a user the large attributes of a file that he could no longer reach

## How it showed

Independent testing of the trash on 5b613b91 found it. A user had once overwritten a public file. Its owner moved it into her private directory and gave it a secret attribute. His `undelete --to` made a copy that had the secret.

## Cause

The gateway looked the live inode up as an operator, and judged only its mode.

## Fix

It looks the inode up as the user, so the executors judge the directories above it too.

## Cost

None.

## Test

`TestAFormerWriterIsNotShownTheXattrsOfAFileThatIsOutOfHerReach` in `client/archive`.

## Attacked

An owner whose file had another name out of her reach was refused ([RA2](RA2-an-owners-link-out-of-reach.md)).

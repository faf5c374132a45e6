# OPS13a: `undelete` passed over a save by rename

## Who found it

Independent testing of 0.8.0. It was a known issue.

## How it showed

A user's file was spoilt by a save by rename, and an administrator dropped the record of that. Her `undelete --since --replace` exited 0, and did not name the file.

## Cause

Without that record the file looks new. [The note of drops](OPS13-undelete-missed-overwrites-in-silence.md) was in an attribute that only uid 0 can read, and was written only when a drop ended. Nothing stood for a record that had expired.

## Fix

- The note has a copy in `security.ledgerline.dropped`, which users can read and only uid 0 can write.
- A drop notes that it is unfinished before it takes a removal, and replaces that with its directories at its end. So a killed one puts every directory in doubt.
- A time that is longer ago than the period puts every new file in doubt.

It stays a warning that names the file, since most new files are just new, and a run that failed for them could never succeed.

What remains needs the rules. A lock on the root freezes the users' copy, since that is no setting, and the drop then warns. A record that expired under a shorter period than the present one is not suspected.
Both would end if a file's history told when it last replaced another, as it tells when it was last overwritten.

## Cost

Four writes for each drop that takes a removal, where there was one. Every user can see the numbers of the directories that drops have been in, and the times of those removals.

## Test

`TestAUserIsWarnedOfASaveByRenameWhoseRecordIsGone`.
`TestADropIsNotedBeforeItTakesARemoval` shows the early note.

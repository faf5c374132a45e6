# VP5: get fetched nothing where chown was refused

## How it showed

Root fetched a user's tree to a FAT stick, or without `CAP_CHOWN`. Each file was downloaded and thrown away.

## Cause

Any error of setting attributes gave up the draft.

## Fix

A refusal of an owner, a mode or a time is named, and the file is delivered. Only the errors that mean a refusal count, since NFS can report a failed write at any later call.

Three more cases came out of it. A second run could not close the directories of the first, and so let nothing in: now it fills them with private files.
A disk that ignores `chown` in silence got a setuid file of root's: the mode now goes by the owner that the copy really has.
And the first fix counted these refusals as failures that cast doubt on the top directory, which a second run then left unfinished.

## Test

`TestGetDeliversFilesWhoseAttributesADiskRefuses` and `TestGetKeepsPrivateWhatItPutsInAFolderThatItCannotClose` in `client/archive`.

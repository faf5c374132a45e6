# U24 and J8: the close of a file with no name saved nothing

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

The close returned 0, and another mount that had the file open never saw the writes. The same reproduction showed [J11](Q6-a-write-of-the-same-bytes.md) and [J19](Q5-a-neighbours-lock.md).

## Cause

The save was left out on purpose, since no open can follow.

## Fix

It is made. The cell does not say whether another client has the file open, and the trash needs the contents in any case. Such a file is never closed early, which would destroy it.

## Cost

A scratch file that has lost its name is stored at each close, counts in the trash, and can fail its close with `ENOSPC`.

## Test

`TestACloseSavesAFileThatHasNoName` in `internal/tools/mount`. It fails without the fix.

## Attacked

Closes were tried under a quota, in a vault, under a hold, in a removed volume and with a user's certificate, and the counts stayed right. The cost is real: eight scratch files of 5 MiB filled the trash of a volume of 10 MiB, whose users then got `ENOSPC`, and `trash drop` of that volume did not free it.

# U22: a distant mount could not append beside a near one

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

Beside 20 saves a second, the close of a mount 30 ms away gave `EIO` after 64 tries.

## Cause

Nothing gave the loser of a save its turn.

## Fix

A save that has lost twice puts up a sign, for which other mounts' saves wait (`precedence.go`). The sign is an exclusive `fcntl` lock of 3 s on the file's last possible byte, which programs' locks no longer reach.
An ordinary lease was rejected, since only a write can test for one, and users take them. A lock on the root was rejected, since anybody could take it and delay the saves of a file that she may not write.

## Cost

One more read for each save of a file that is not empty. A mount that dies with its sign up delays others by 3 s. A lock to the end of the file by the API, or by a mount of 0.5.0, is refused while a sign is up.

## What remains

Mounts of 0.5.0, other clients and changes of attributes wait for no sign, and can still keep a save out. It then gives `EIO`.

## Test

`TestASlowMountAppendsBesideOneThatKeepsSaving` in `internal/tools/mount`. It fails without the fix.

## Attacked

Three mounts wrote ranges with and without locks, appended and counted under `F_OFD` locks, beside `trash drop` and `collect`, with a folder and with a bucket. Nothing confirmed was lost.

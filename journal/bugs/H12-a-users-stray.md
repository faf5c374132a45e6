# H12: any user could make `fsck` and `vault reserve` fail

Found by independent testing of security on 5b613b91.

## How it showed

A user who named only the second cell in her `client.toml` made another's volume's name there, with a retained file.

## Cause

Only clients kept top-level names unique.

## Fix

Outside the first cell, a gateway takes a user's top-level name only if its forwards lead there (`gateway/topnames.go`). The later requests of a frame whose paths begin alike wait with it (`heldback.go`).

## Cost, and what the first fix left

Such a name costs a handshake with each cell on its way. A path that may reach the top by a symlink costs a read, which the Go client's never does.
A user who changes a symlink between that read and her write can still make a stray. To send the write by the directory's number would end that, but would make every program's paths through symlinks lose their atomicity. Strays that exist stay.

## Test

`TestNoUsersProgramMakesAStray`, `TestNoWriteOvertakesTheMakingOfItsVolumeInOneFrame`.

## Attacked

The change was read, and the case was run again with and without its trigger. Paths of `.` and `..` up to and past the limit of steps made no stray. A symlink in the same frame does, with no race. A paused first cell showed RO3.

## The second fix

The gateway puts the write in a form that no change of the path can lead to the top (`gateway/toppaths.go`). If the paths have no `..` and pass the root after no symlink, it adds the flag `Direct`, and the write stays atomic.
Otherwise it names the directory by number. A path that leads to none is made sure to fail, and is still sent, since it may be a retry.

Paths of the second kind lose their atomicity, as in the Go client. In a session, a write whose path changes between the read and the write can get `LOOP` or `INVALID`, with no effect. So does one that passes an absolute symlink of its own frame.
A rename or link costs a second read.

Tests: `TestNoUserMakesAStrayThroughASymlinkOfTheSameFrame`, `TestNoUserMakesAStrayByAPathThatChangesAfterTheCheck`, `TestAUsersProgramWritesThroughAnySymlinkOfItsCell`.

## Attacked again

About 480 random writes of a user by `Pipeline`, through symlinks and `..`, got the same answers in a second cell as in a lone one, but for one `NO_MAJORITY` on a busy machine. Five ways to the top made no stray.

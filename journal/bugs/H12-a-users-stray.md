# H12: any user could make `fsck` and `vault reserve` fail

Found by independent testing of security on 5b613b91.

## How it showed

A user who named only the second cell in her `client.toml` made another's volume's name there, with a retained file.

## Cause

Only clients kept top-level names unique.

## Fix

Outside the first cell, a gateway takes a user's top-level name only if its forwards lead there (`gateway/topnames.go`). The later requests of a frame whose paths begin alike wait with it (`heldback.go`).

## Cost, and what remains

Such a name costs a handshake with each cell on its way. A path that may reach the top by a symlink costs a read, which the Go client's never does.
A user who changes a symlink between that read and her write can still make a stray. To send the write by the directory's number would end that, but would make every program's paths through symlinks lose their atomicity. Strays that exist stay.

## Test

`TestNoUsersProgramMakesAStray`, `TestNoWriteOvertakesTheMakingOfItsVolumeInOneFrame`.

## Attacked

The change was read, and the case was run again with and without its trigger. Paths of `.` and `..` up to and past the limit of steps made no stray. A symlink in the same frame does, with no race. A paused first cell showed RO3.
What remains has a test in `client/known_cells_test.go`.

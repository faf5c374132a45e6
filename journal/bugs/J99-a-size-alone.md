# J99: the manual was wrong about `SetSize`

## Who found it

A review of the documents and the journal, as a suspected bug.

## How it showed

MOUNT.md said that `SetSize` alone leaves a file unreadable. It was tried: the cell answers `INVALID`, and the file reads as before.

## Fix

The sentence is removed. The system had no bug.

# SD12: a repeated job that was killed locked an empty file

## Who found it

Independent testing of the fixes of CLI5 and J85.

## How it showed

`timeout 3 job > vault/f` left a part. It was repeated, and killed before its first write. The vault locked the empty file, also in 0.7.0.

## Cause

Any holder's death counted only until the first change, and emptying the part at the open was one.

## Fix

It also counts while the file is empty, as for a new one.

## Cost

None.

## Test

`TestARepeatedJobThatIsKilledBeforeItWritesLeavesAPart` in `internal/front/mount`.

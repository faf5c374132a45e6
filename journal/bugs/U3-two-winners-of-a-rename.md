# U3: the same rename succeeded on two mounts

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

Two workers both claimed about 30 of 400 jobs.

## Cause

The other rename fell between the lookups of the two names. Linux took them for two links of one file, and sent no request.

## Fix

A lookup in a rename gives `ESTALE` if the one before found the same inode at a place that it has left (`sightings.go`). Linux begins again, and misses the old name.

## Cost

One more read in that case. For callers outside the PID namespace the two lookups must lie within 5 s. With `--cache` the first may not be sent.

## Test

`TestARenameThatAnotherClientHasWonFails`.

## Attacked

Two mounts claimed 300 jobs and renamed each again, while nodes and mounts were killed and paused. None was won twice. Two renames in a row found RL4.

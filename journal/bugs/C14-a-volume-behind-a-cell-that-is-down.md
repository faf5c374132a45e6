# C14: a cell that was down stopped another cell's volume

## How it showed

A client had looked for `/films` before it was made in the second cell. With the first cell down it got `NO_MAJORITY` every time, while a new client read the volume.

## Cause

It trusted the home that it remembered, and looked again only after `NOT_FOUND` or `LOOP`.

## Fix

A name that was free is no longer a guess at where its volume is. And when a remembered home does not answer, the client asks the other cells for the name (`client/homes.go`), and
tries again there if the request had no effect. It asks at most once a second for each name, so that one cell's load does not fall on the others.

## Cost

A path beneath a top-level name that does not exist takes more reads. If a volume has left a cell that is now down, the first request waits out its patience, and a write may end as `OUTCOME_UNKNOWN`.

## Test

`test.TestACellThatIsDownStopsOnlyItsOwnVolumes` and `client.TestAVolumeThatHasLeftACellOutlivesIt`.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.

## C14a: no mount could start

A mount asked the first cell for the store of contents. Every cell's root has that assignment, and each save already checks its own cell's. So `blob.Open` now takes any cell's if the first is slow or down.
`mount.TestAMountStartsWithoutTheFirstCell` replaces the script that showed it.

# R6. With its data folder missing, a cell began again, empty and "healthy"

M1 is the same bug. [R18](R18-collect-in-another-life.md) has the second defence, which keeps the contents.

## How it showed

`up` started with an empty `data`, as when a disk is not mounted. It printed `ready`, answered `NOT_FOUND`, accepted a revoked certificate, and took the old store, whose blobs `collect` then removed.
A second cell alone did the same.

## Cause

Blank monitors always took each other for a new cell. Nothing outside the data said that it had begun.

## Fix

A warden that sees a cell's leader writes `founded/CELL` in the folder of its orders: that of `up`, or the machine's folder, which is not on the disk of the data. A monitor that is
started with that note says that its log has been used. One such monitor keeps all from taking the cell for new, and `admit` is refused while every log is empty.
The note comes only after a first entry has been committed, so a founding that was cut short goes on. One lost disk has its witnesses as before.
`up` refuses at once if such a cell has no data at all. A warden that cannot write the note acts as if it had it.

## Cost

The warden must be able to write in its machine's folder before a new cell can begin, and the systemd unit now allows that. `up` starts no cell while one lacks its data.
A node's configuration has a new field, which older programs ignore.

The note is written when the warden hears the first view, so a cell could confirm a write a moment before that. If every machine's folder is lost with its data, nothing can tell.

## Test

`TestADeployedCellIsNotFoundedAgainOnEmptyDisks` and `TestUpRefusesACellWhoseDataIsMissing`, in `test/`.

## Attacked

The reproductions of R6 and M1 pass. A second reader added a cell under `up`, imported a backup, drained a deployed machine, and put missing data back, and no cell waited wrongly.
By reading, no further way to found a cell twice was found.

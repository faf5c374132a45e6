# Monitors hold room in advance

## The problem

Another program filled the disks of two machines of three. Their monitors could not write and went down, so even `stat` and `rm` failed, though the third machine had three variants and room.
For two minutes every call was refused. The cell was whole 1.4 to 1.9 s after room was made.

## The decision

A monitor's log keeps the blocks of its last file and of some spare files allocated, with `fallocate` beyond their ends, and goes on in those files (`core/wal/hold.go`).
Nothing is given up, so there is nothing for the other program to take. A held spare is an empty file of the log, so the format is unchanged.

It holds one spare of 16 MiB, and one more for each 128 MiB that it has written, up to eight. A cell on one machine holds none, since all its stores fail with the disk.

| Rejected by argument | Why |
|---|---|
| A ballast file that is deleted when the disk is full | A program that is still writing takes the room at once. |
| Room for the executors too | Each store makes files as it likes, so all four would need a pool of their own. The third machine's executors suffice. |
| Allocate only once the disk is short | A disk can go from roomy to full in one call. |
| A share of the disk, or of the rated load | Many small cells on a large machine would each take the most. |

## Measured

Three machines with ext4 volumes of 1 GiB, on four cores, with an administrator's 150 creates and 150 stats a second. The other program took every freed block within 0.1 s.

| | Before | After |
|---|---|---|
| Calls that failed in two minutes | all | none |
| `stat` and `rm` of an operator, eight times each | all failed | all succeeded |

## What it does not do

The log is not trimmed while only one machine has a copy, so the room runs out. That load took about 25 kB a second, so the least room would last it eleven minutes.
As before, the six stores on the full disks were taken for damaged after about a minute of failed starts, and were rebuilt once there was room.
A monitor that restarts on a full disk loses the rest of its last file, and may not start at all.

Refusing writes before the room is gone would only put the stop off (J69). The leader refuses reads too once it has committed nothing for a while, so even a cell that only reads goes on writing its log.

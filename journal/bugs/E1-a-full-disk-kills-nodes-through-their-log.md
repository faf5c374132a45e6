# E1: a full disk killed nodes through their text log

## How it showed

Independent testing of the core on 5b613b91 found it. With two disks of three full, monitors and gateways died of `SIGPIPE`, and the cell stopped.

## Cause

The warden gave the log's file to `exec.Cmd`, whose copier closes the pipe at the first failed write. A log's disk that hung would fill the pipe and stop the node.

## Fix

Every log, the warden's own too, goes through `textLog`, which never fails a write and waits at most 0.1 s for its disk.

## Cost

Text is dropped while the disk is full, or once 1 MiB waits for it. The log says how much when it next takes a line.

## Test

`TestANodeOutlivesTheFullDiskOfItsLog` and `TestANodeDoesNotWaitForALogThatHangs` in `internal/daemon/warden`.

## Attacked

The change was only read, and no fault was seen.

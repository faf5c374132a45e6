# K29: a rollback of every machine gave no sign

## How it showed

An independent reading of the limits of 5b613b91 found that the proof of K29 covers the loss, and not the silence. A client that had saved a file was told `NOT_FOUND` of it after the rollback,
and went on with inode numbers that the cell would give out again. `status` said healthy.

## Cause

Only the clients remembered the lost rounds, and nothing asked them.

## Fix

A gateway sends a *receipt* with its replies: the era and the time of the last committed round that it has heard of. A client keeps the latest, and shows it in the hello of each new connection.
A gateway whose cell's eras lack that round refuses the client, which reports `ErrRolledBack`. A gateway that outlives the rollback does the same by its own last receipt, for gRPC clients too.
The verdict is never stored. So the client is served again if the newer folders are put back, or after `recover` or `admit`, whose leap gives up all earlier eras.

| Option | Why not |
|---|---|
| Signed receipts, and a cell that refuses everybody | A certificate chain for each client each time, and a new way to stop a cell. An unsigned receipt can harm only its bearer, and only an administrator's raises the alarm. |
| `status` reads the traces in the content store | It needs no living client, but sees only saves of contents, cannot tell a clone, and makes `status` wait for a bucket. `collect` reads them already. |
| An alarm, and no refusal | A mount would go on with numbers that name other files. |

## What is left

The write is still lost, and a new client cannot know. A receipt is up to 50 ms older than the reply that it comes with. The alarm lives in the gateways' memory, and is raised again by each request of the refused client.

## Cost

A frame of 71 bytes goes with a client's replies, at most every 50 ms. Older clients are sent none, and older gateways ignore the receipt. Clients must be restarted after a deliberate rollback.

## Test

`TestAClientThatOutlivesARollbackIsRefusedAndRaisesAnAlarm` in `test`, and `receipts_test.go` in the gateway. Two tests of `collect` after a rollback now dial a new client, and demand what they did.

## Attacked

A mount made 521 directories while the leader was killed five times. None was refused or lost, and no alarm was raised. No rollback or upgrade was tried.

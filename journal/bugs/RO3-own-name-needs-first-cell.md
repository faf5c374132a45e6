# RO3: a `Mkdir` of an existing volume needed the first cell

Found by independent testing of the fixes for several cells.

## How it showed

With the first cell paused, a user's gRPC `Mkdir` of a volume in the second, as in `mkdir -p`, waited 3 s and got `NO_MAJORITY` for `EXISTS`.

## Cause

The gateway followed the name from the first cell, though the volume was in its own.

## Fix

A volume's voucher shows its home, as it does to clients.

## Cost, and what remains

One more read for a user's new top-level name. Top-level files have no vouchers, so such a write to one's name is still refused while the first cell is down.

## Test

`TestAVolumesOwnNameIsAnsweredWithoutTheFirstCell`.

# RL2: a write that got `ENOSPC` was saved later

## Who found it

Independent testing of the fixes to the mount's names, rights and `syncfs`.

## How it showed

On a mount that hears no `syncfs`, an append that was repeated after `ENOSPC` was in the file twice. After a refused `fallocate`, no write could be saved.

## Cause

The call reported its save's failure, and its change stayed in the draft.

## Fix

After any failure but `EIO` the draft is dropped. If it has another writer's change too, it stays, and the call gives `EIO`.

## Cost

Linux reports the earlier parts of a long write as written, whatever the last is told. Those are dropped too, so the descriptor then fails until it is closed.

## Test

`TestAChangeWhoseSaveIsRefusedIsNotSavedLater` and `TestALongWriteWhoseSaveIsRefusedFailsItsDescriptor`.

# A21: `retain -r` in a vault always exited 1

## Who found it

Independent testing of the client and the commands on 5b613b91.

## How it showed

Each directory was listed with `INVALID`.

## Cause

A vault's directories can have no retention.

## Fix

That refusal is passed over for a directory that is in a vault.

## Cost

A read for each such directory.

## Test

`ledgerline.TestARecursiveRetentionSucceedsInAVault`.

## Attacked

The change was read, and its script passed with and without the trigger.

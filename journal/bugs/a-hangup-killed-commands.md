# `SIGHUP` ended commands as a kill does

## Who found it

A reading of the fixes after 0.5.0, and then a script on a9c50f9f.

## How it showed

An `export` got `SIGHUP`, as when its SSH connection breaks. It left its partial file, and an unfinished mark, which spares every blob from `collect`.

## Cause

Only `SIGINT` and `SIGTERM` were caught.

## Fix

`SIGHUP` stops every command as those do, unless it was ignored at the start, as under `nohup`.

## Cost

None.

## Test

`ledgerline.TestAHangupInterruptsACommandAndDoesNotKillIt`, which fails without the fix.

# R17. A liar's folder could exhaust the memory of `recover`

## How it showed

Three `monitor-state` files of 32 MiB took `recover` to 2,700 MB, and files of 512 MiB were allowed.

## Cause

The file had the bound of a journal's segment, although its smallest parts grow thirtyfold when they are decoded.

## Fix

A file over 4 MiB is reported as damaged and not read. An honest one, with all 10,000 revocations, has about half a megabyte. Of a smaller one, only the certificates that would be tried are kept.

## Cost

None.

## Test

`TestALiarsCopyOfTheStateTakesBoundedMemory` fails without the fix.

## Attacked

Its test fails without the fix. By reading, journals and certificates are still bounded only at 2 GiB a folder.

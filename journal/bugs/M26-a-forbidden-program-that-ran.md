# M26: an ordinary certificate ran a program that it may not execute

## How it showed

With the certificate of uid 1000, root's program of mode 0700 ran.

## Cause

The cell has no permission to execute. On a mount that is not shared, the kernel and `access` accepted anybody's execute bit.

## Fix

Such a mount checks the bit of its certificate's own class, when a program is opened and in `access`.

## Cost

`client.Client` gains the method `User`.

## Test

`TestAPersonalMountRunsOnlyWhatItsCertificateMay` in `internal/tools/mount`. It fails without the fix.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.

# FLK3: a test did not wait for its unmount

## Who found it

A census of rare failures on 1270936f.

## How it showed

`TestAnOrdinaryUnmountSavesTheMappingOfAWriterThatHasExited` failed with "was still in use", in 5 of 118 runs beside a test that makes a mount namespace.

## Cause

A copy of the mount in that namespace delays its end. The test stopped the mount at once, which then waits only 3 s.

## Fix

The test waits for the mount to end. It still demands no error, and the saved bytes.

## Cost

None.

## Test

That test. Holding a copy for 4 s failed it in 3 of 3 runs before the change, and in none after.

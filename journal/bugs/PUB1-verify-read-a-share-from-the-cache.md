# PUB1: `verify` read a share from the cache

## Who found it

Independent testing against public reports of other systems, on 1270936f.

## How it showed

A blob that the machine had lately read was damaged on the server. `verify` printed "0 bad", and a repeated `put` said "unchanged".

## Cause

The cache was dropped only for a bare file, and a share wraps that.

## Fix

Every read that is to prove the store goes through `blob/uncached.go`: a check, its piece hashes, `--trust-times`' last byte, and the readings of `store set`. It first writes back dirty pages, which the kernel would keep.

## Cost

Those reads come from the server. Each makes one more system call.

## Test

`TestACheckOnAShareReadsNoCachedPage`.

# J10: a mapped write to the last byte could be undone

## Who found it

The author of [M3](M3-the-size-that-the-kernel-remembers.md), on paper.

## How it showed

It was never seen in this form, which needs another machine's append. [U20](U20-a-stored-byte.md) is the same race on one mount.

## Cause

The mount read the last byte, and later stored it in the kernel's cache.

## Fix

That of U20. The mount has no code left that stores in the kernel's pages.

## Cost

As for U20.

## Test

That of U20. A test of 100 rounds with another mount's appends passed without the fix too, and was not kept.

# SM2: beside a mapping, a write that changed no byte was lost

## Who found it

One half was suspected from the code of [TH9](TH9-what-a-descriptor-has-not-seen.md). The other showed in 384 mixes of sizes, writes and mappings on two real mounts of a9c50f9f, which looked for more cases of RE1.

## How it showed

A mapping showed `a=1`. Another mount saved a 1 there, and after a `stat` the mapping's 2 overwrote it. Or the other saved a 2, the mapping then stored a 1, and the file kept the 2. Each `msync` succeeded.
The second also lost zeros that were stored beyond a former end, over another mount's append.

## Cause

Both were judged by comparing bytes. A page counted as shown if the draft had the same bytes, and as unwritten if it came back as it was read.

## Fix

A mapping may not change unseen bytes that no handle of its view has fetched since. With no lock, each page that Linux writes back counts as written.

## Cost

With no lock, a mapping that stores only what its page had now causes a conflict with another mount's write in that page, as any other store did.

## What remains

Under a lock, only the bytes that a mapping changes count, so that locks on ranges can share a page. Linux does not say which were stored.

## Test

`TestAWriteOfTheSameBytesCountsBesideAMapping` in `internal/tools/mount`, seen to fail without the fix.

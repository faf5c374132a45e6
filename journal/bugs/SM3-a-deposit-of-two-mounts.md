# SM3: a vault locked a part that two mounts had synced

## Who found it

It was suspected from the fix of [RU2](TH5-TH6-TH8-a-deposits-mark.md), and showed at the first try on a9c50f9f.

## How it showed

One mount synced the start of a deposit. Another added to it and synced. The first went on, its write failed, and the vault locked the part.

## Cause

Another mount's save counted as a whole file, even if it still held the first writer's part.

## Fix

An unfinished writer also answers for contents whose list of writes reaches back to its own save. Its release asks the cell first, since such a save takes the mark away. A save that replaces the file is still whole.

## Cost

In a vault, one read of the list for each such save, and one request at the release of a writer that broke off. The file stays unlocked although the other's `close` succeeds.

## What remains

If the first mount dies before it has learnt of the other's save and written again, nobody sets the mark. That is [J85](J85-what-a-vault-cannot-tell.md).
By reading, the other's save still counts as whole if it shortened the file, or if the first writer cannot read its list.

## Test

`TestADepositOfTwoMountsStaysUnlockedIfOneBreaksOff` in `internal/tools/mount`, seen to fail without the fix. `TestADepositOfTwoMountsSettlesIfBothFinish` guards the other side.

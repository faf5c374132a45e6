# K31: Pebble took a damaged `FORMAT` file for another release's

## How it showed

One flipped bit in 21 of the file's 22 bytes made the store foreign, so its executor waited for an operator and was never rebuilt.
A file that was cut short, emptied or lost did the same.

## Cause

The name has no checksum, and any line of text but the right one counted as another release's.

## Fix

The file cannot get a checksum, since the last release accepts only its present bytes. A checksum in a second file would not help the stores that the last release wrote.
But `ledgerline pebble 2.3` is the only name that was ever written, so the checksum is demanded of every *later* name. A name that is not ours is judged in this order:

1. If it ends in its own CRC-32C, it is foreign.
2. If it differs from ours in one byte, or is not a line of text, it is damage.
3. If it is a well-formed name with another version, or the folder holds something other than our trees, it is foreign, as before. The stores of rules 1 to 3, which have no such file, are among these.
4. Anything else, a lost file included, is damage.

Damage to several bytes that spells another version, or that leaves text while a stranger's file is in the folder, still waits for an operator.

## Cost

Nothing on the disk changes. A later format must keep the file and give its name a checksum: a bare `2.4` cannot be told from a damaged `2.3`. [VERSIONS.md](../../docs/developing/VERSIONS.md#changing-a-format) says so.

## Test

`variant.TestOneDamagedByteMakesNoLSMStoreForeign` and `store.TestACutGarbledOrLostNameIsDamage` fail without the fix.
The other tests in `store/format_test.go` try every wrong byte, pin the file's contents, and see that foreign folders stay foreign and unchanged.
By hand, builds of the last release and of this one took turns at writing and reading one store, and both called a checksummed name foreign.

## Attacked

Only by reading, and nothing was found. A store that is wrongly taken for damaged is still deleted only by the custody rule.

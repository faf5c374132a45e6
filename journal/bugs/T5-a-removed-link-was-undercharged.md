# T5: a removed link's record was charged too little

## How it showed

It was a known issue of 5b613b91. Each removed link of a symlink with a long target took up to 4.5 KB, and was charged 256 bytes.

## Cause

Only the record of an inode's end was charged for its target.

## Fix

[Rules 7](../rules-7.md) charge every record of a symlink for it. The other parts of a node, such as its locator, are not charged for live files either.

## Cost

A record from before the switch gives back more room than it took, once. A cell has the fix only once it is switched.

## Test

`TestARemovedLinkIsChargedForItsRecord` and `spec/cases/20-overwrites.txt`.

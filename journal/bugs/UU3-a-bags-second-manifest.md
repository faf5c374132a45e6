# UU3: put accepted a bag that failed one of its manifests

## How it showed

A file was damaged before a SHA-256 manifest was added beside the depositor's MD5. `put --manifest BAG` exited 0.

## Cause

Only the strongest payload manifest was read.

## Fix

[The whole bag is checked first](../checking-a-bag.md). A second `--manifest` used to displace the first in silence, and is now refused.

## Test

`TestNothingOfABadBagIsDeposited` and `TestEveryFormOfBagIsDeposited` in `client/archive`.

## What a later test found

- **`put` still skipped the second manifest, and exited 0, where it took the first for a plain list:** when that was named through a symlink, and when `bagit.txt` was lost or spelt `BagIt.txt`.
  A manifest now stands for a bag if `data` and any further tag file lie beside it. One that lies alone stays a plain list, since nothing then goes unchecked.
- **An absolute symlink into the bag passed,** though the copy's link leads out of the copy. `os.Root` now resolves each link.
- **A list with two algorithms for one file was refused** as giving different sums. A path now has a sum of each.

The tests are `TestABagIsKnownThroughASymlinkAndWithoutItsDeclaration`, `TestNothingOfABadBagIsDeposited` and `TestAFileMustMatchEachAlgorithmThatListsIt`.

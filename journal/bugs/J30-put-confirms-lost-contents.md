# J30: `put` called a file unchanged whose stored contents were lost

## How it showed

It was found by independent testing of the limits that the manual admitted on 5b613b91. After `verify` had named a damaged and a missing file, `put` of the good originals exited 0 and stored nothing.

## Cause

It compared only with the voted digest.

## Fix

`put` reads the stored copy back, and deposits the file anew if that fails. A locked one is named as failed. For a tree with `--trust-times` it reads only each blob's last byte, unless `verify` is known to have found a bad file.

## Cost

A repeated `put` reads the store: about 1 s for 10,000 small files, where it took 0.5 s.

## Test

In `client/archive`, and failing without the fix: `TestPutStoresAgainWhatTheStoreCannotGiveBack` and `TestPutNamesALockedFileWhoseContentsAreLost`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. Repeated runs were tried on a bucket, and on what 0.5.0 had deposited.

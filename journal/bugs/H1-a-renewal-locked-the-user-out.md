# H1: a renewal by root locked the user out

## Who found it

Independent testing on 5b613b91.

## How it showed

After root's `cert issue` to her folder, all four files were root's.

## Cause

A file was replaced by a new one, which kept no owner.

## Fix

Root gives the draft the owner and group of the file that it replaces, or of the keys beside it, before the rename. A file that anybody could have planted does not count. The layout, `client.toml`, `revoked-until` and `issued/` are written the same way.

## What was rejected

Always taking the folder's owner would hand a new administrator's key to whoever owns the folder that root happens to write it to.

## Cost

None.

## Test

`pki.TestRootLeavesAKeyToThoseWhoHadIt`.

## Attacked

A second tester had root write new keys into a user's folder. She got them ([RQ3](RQ3-root-gave-a-new-key-away.md)).

# S22. `cert issue` followed a planted link

## How it showed

With `key.pem.new` in a client's folder as a symlink to the authority's file, a renewal overwrote the only copy of the authority's key.

## Cause

A draft that existed was opened and truncated.

## Fix

The draft is removed, and created with `O_EXCL`. The client's `client.toml` is written in the same way, since its draft could be replaced between its removal and its creation.

## Cost

None. The path of the folder itself is still the administrator's to trust.

## Test

`TestIssuingFollowsNoLinkInTheClientsFolder`.

## Attacked

A second reader saw the test fail with the commit undone, and the reproduction pass.

# J47: a compromised executor can leak metadata

## How it showed

An independent reading of 5b613b91 gave it, with the inference that this includes the key of each blob in a bucket.

## Cause

Every executor holds all metadata, locators included, and must talk to its peers.

## Fix

None: it is no bug. The design asks for right answers beside a compromised replica, and not for secrecy from it. Even with no network, an executor could signal to a client by the timing of its votes.
[SECURITY.md](../../docs/concepts/SECURITY.md#containments-gaps) says so, and names the keys.

## Test

`TestEveryEscapeFails` in `internal/daemon/confine` covers the ways out that are closed.

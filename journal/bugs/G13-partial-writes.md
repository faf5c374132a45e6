# G13: a write that some cells took gave `NO_MAJORITY`

Found by independent testing of the Go client on 5b613b91.

## How it showed

With the second cell out of reach, `EndSessions` gave `NO_MAJORITY`, and had ended a session in the first.

## Cause

`tellEveryCell` joined the cells' errors as they were. So did `Session.Close`, and `ReserveTop` and `MakeVault` returned a later step's error.

## Fix

All of them, and a change of the root, go through `client/everycell.go`. Once any step may have taken effect, the error is `OUTCOME_UNKNOWN`, with the failure as text. That covers a later batch in one cell too.
`tellEveryCell` also reaches the cells that it learns of on the way.

## Cost, and what remains

None. A vault whose name a stray has gives an error that matches `EXISTS` as well.

## Test

`TestAWriteThatOnlySomeCellsTookIsNotCalledRefused`.

## Attacked

Its script passes with and without its trigger. `cert revoke` with a cell out of reach showed [RG4](RG4-partial-revocation.md).

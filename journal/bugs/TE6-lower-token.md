# TE6: a later holder got a lower fencing token

Found by independent testing of clients and several cells on 1bceb6ac.

## How it showed

In the second cell `lease hold` got 281474976710672, and the next holder, by gRPC, got 20.

## Cause

Only the Go client added the cell's index to numbers.

## Fix

Gateways do so for every typed call (`gateway/numbers.go`). They still take a number without it, so that sessions outlast an upgrade.

## Cost, and what the first fix left

Outside the first cell a gRPC program sees other numbers than before, which a gateway that has yet to be upgraded does not know. `Pipeline` still carries the cell's own, as the specification's bytes.

## Test

`TestAGRPCProgramAndTheGoClientAgreeOnNumbers`.

## Attacked

The change was read, and the case was run again with and without its trigger.

## The second fix

Gateways translate the bytes of a gRPC `Pipeline` too (`meta/cellreply.go`), and the directories in its recalls. A program that adds the index itself must do so by a bitwise or.
Outside the first cell that costs a copy of each reply, which was not timed. The bare pipeline keeps the cell's own numbers, which the Go clients of all releases expect and translate.

Tests: `TestAPipelineGivesALaterHolderAHigherToken`, `meta.TestAReplysBytesGetTheSameNumbersAsItsFields`.

## Attacked again

The second fix was read, and sessions by `Pipeline` were used in a second cell. No rolling upgrade was run.

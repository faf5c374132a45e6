# J89: a third gateway was found too late

## How it showed

It was suspected from reading the journal and the code. With a client's gateway and its spare both cut off, 102 calls failed in a test.

## Cause

A gateway that answered pings counted as heard, though it said that it was cut off.

## Fix

It no longer counts, so the client dials another at once. A gateway takes a second to find that it is cut off, so calls wait for up to 2 s.
The rest of the suspicion was wrong: without a spare, a client leaves a paused or slow gateway within 0.15 s.

## Cost

An outage of over a second costs each busy client a connection to every gateway.

## Test

`client.TestNoCallFailsWhenAGatewayAndItsSpareAreCutOff` and `client.TestAClientWithoutASpareLeavesASlowGateway`.

## Attacked

The change was only read, and no fault was seen.

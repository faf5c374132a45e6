# RR1: a gateway that kept stalling stopped lease time

Found by independent testing of the fixes to leases. The fix of [E8](E8-E9-lease-time-ran-at-both-ends-of-an-outage.md) had brought it, and no release has it.

## How it showed

The only gateway was paused for 0.7 s in every 1.6 s. Every write was confirmed, but a dead holder's lease of 2 s was still held after 40 s.

## Cause

Each silence gave clients up to a second to come back, and the next began before that was over.

## Fix

That time comes from an allowance of 2 s, which only running lease time refills, at a quarter of its pace (`monitor/doors.go`). So lease time runs for at least four fifths of the time in which a gateway is heard, less those 2 s.

## Cost

From the third of several outages that are under 5 s apart, clients get less than a second to come back.

## Test

`monitor.TestLeaseTimeRunsBetweenTheStallsOfAGateway`. `monitor.TestAnOutageLongAfterAGatewaysStallsLeavesTimeToReconnect` guards the refilling.

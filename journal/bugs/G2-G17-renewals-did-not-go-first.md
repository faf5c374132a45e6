# G2, G17: renewals did not go first everywhere

## How it showed

Independent testing of the clients on 5b613b91 found both. A holder lost its lease on a healthy cell behind 900,000 of its own writes, or beside 2,100 open gRPC calls of its name.

## Cause

Each queue and limit had the rule written anew, or not at all. It was missing from a session's slots, the client's unsent calls, its connection, a name's open calls, and a user's ration of the gateway's time.

## Fix

`meta/urgent.go` states the rule. Limits go through `meta.Allowance`, and the client's queues are one type, `line`. Three places cannot use those:

- A session has exactly 1,024 slots, so 64 are kept back. Going first is not enough, since a refused write keeps its slot for 4 s.
- Nothing overtakes within a connection. While its own is backed up, the client renews through a second.
- A gateway cannot tell a renewal before it has read it. So while a user's ration is overdrawn, her connections share a quarter of its rate equally. That is charged to the ration too.

We rejected a bound on the calls in flight in place of the second connection. A user's refusals are read at 8,000 a second, so a bound that helps her would throttle an administrator.
`Release` does not go first: it would overtake the writes that its lease is to cover.

A refusal for too many open calls or unread replies now has a cause and a wait, and so has a follow-up that gives up.

On real processes, a user beside an administrator sent 800,000 stats, creates or listings, or 4,000 values of 60 kB. Leases of 2 s lasted, in the same session and in another client of hers.

## Cost

A session has 960 writes in flight, not 1,024. A client that is backed up has one more connection. A gRPC program that floods the connection by which it renews is not helped, nor is a holder that must reconnect while its name has all its 2,048 connections.

## Test

`gateway.TestALeaseLastsWhicheverOfItsNamesLimitsIsFull`, `client.TestRenewalsDoNotWaitForTheSlotsOfRefusedWrites` and `client.TestRenewalsPassWhatTheGatewayHasYetToRead`.

## Attacked

A client with 30,000 reads in flight kept a lease of 15 s through 14 kills and pauses of nodes, some of them gateways. A user's ration was only read.

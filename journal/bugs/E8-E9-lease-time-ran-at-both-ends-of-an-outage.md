# E8, E9: lease time ran at both ends of an outage of the gateways

## How it showed

Independent testing of the core on 5b613b91 found both. A pause of the only gateway ended sessions of 0.9 s, and a restart of the cell those of up to 3 s.

## Cause

Lease time ran for a second after a gateway's last echo, and again from its first. Clients paused for up to 3.2 s between their tries, whatever their TTLs.

## Fix

Every monitor follows when a gateway last said anything (`doors.go`). Lease time stops after 0.15 s of silence. It runs again once clients have had twice the length of the outage to come back, up to a second.
The Go client keeps its pauses, between tours of the gateways and between refused renewals, to a tenth or a fifth of its shortest TTL.

We rejected standing still for all of 3.2 s. No cache lease ends meanwhile, so after each restart a dead mount's directories would refuse writes.

## Cost

After such an outage a dead client's leases end up to a second later. An outage still costs a lease 0.15 s. A client that takes longer than the second and its TTL to come back loses its session: one of 0.5.0 with a TTL of 3 s or less, or one in a crowd whose handshakes take that long.

## Test

`monitor.TestLeaseTimeStandsStillWhileNoGatewayIsHeard`, `monitor.TestARestartOfTheCellLeavesTimeToReconnect` and `client.TestAHolderIsBackWithinAFractionOfItsTTL`. The first used to demand that lease time run at once. It now demands the same pace after the pause, and allows 160 ms where it allowed 1,100.

## Attacked

A gateway that stalled again and again showed [RR1](RR1-a-stuttering-gateway-stopped-lease-time.md). Both first cases pass with its fix.

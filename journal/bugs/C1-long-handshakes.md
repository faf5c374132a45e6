# C1: a stranger's certificate could exhaust a gateway's memory

## How it showed

Sixty handshakes, each with a self-signed certificate of 256 KB that listed 128,000 empty URIs, took a gateway from 34 MB to 2.5 GB.

## Cause

A certificate is parsed before any signature is checked, and nothing bounded the bytes of a handshake or, but for their rate, the number under way.

## Fix

A gateway reads at most 16 KiB before a handshake ends, and so do both ends of a link. A gateway also refuses a certificate of more than 2 KiB after the client's own, since it would keep that unverified.
It has at most 4,096 handshakes that have yet to say hello, and 4,096 that have. A new one pushes out the oldest of its kind. On link ports the rations bound the number already.

## Cost

A client whose handshake is slower than 4,096 later ones that stall is cut off, and must try again. On three cores that takes a flood 2.7 s, and on larger machines less.

## Test

`gateway.TestALongHandshakeIsNotRead` and `link.TestALongHandshakeIsNotRead`, which fail without the fix, and `gateway.TestAHandshakePushesOutOnlyTheOldestOfItsKind`.

## Attacked

The original reproduction passes, and the test fails with the fix taken out.

Found: the same attack within the new limit, with 4,000 certificates of 14 KB at once, took the gateway to 1,110 MB on a busy machine, and a connected client got `NO_MAJORITY`.
A handshake that sends more than 2 KiB after it was answered is now worked on only in its turn, one at a time. The attack then took 494 MB, against 222 MB with small certificates, and the client got no error.
An honest client with so long a certificate waits behind such a flood. `gateway.TestLongProofsAreWorkedOnOneAtATime` fails without this.
By arithmetic, not tried: somebody who has a client's certificate can add two of 2 KiB to it, and so have about 0.3 MB kept for each handshake or connection.

A third reader read the later change, and by reading found nothing: with TLS 1.3 no certificate can come before the answer, so none is parsed out of turn.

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

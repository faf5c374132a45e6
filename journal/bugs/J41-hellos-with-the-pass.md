# J41: a flood with the pass keeps out any client

## Who found it

An independent reading of 5b613b91.

## How it showed

Behind 500 hellos with the cluster's pass, from its own address, a client did not get into a gateway whose handshakes had been slowed.

## Cause

Before its costly part, a handshake shows only an address and a hello. [C6a](C6-empty-connections.md) is the same for a client that shows no pass. Both are open.

## What was rejected

These were thought through, and not built.

- Serving the newest hello first passes the tests, which flood once, but a steady flood still takes its share of the turns.
- A pass that is good only once stops an eavesdropper, who can reset connections anyway, and not a former user with `authority.pem`.
- A generated client cannot be asked for a proof of work.

## Test

`gateway.TestHellosWithThePassLockNoClientOut` shows it.

# Two machines under one name

## The problem

A machine's folder lets any machine make that machine's keys, and it must, since a new disk needs no operator. So new hardware behind the same host name was the same monitor as the old,
and each could complete a majority ([D3](bugs/D3-a-machine-replaced-under-its-name.md)). Admission was safe against an earlier instance that had forgotten something, but assumed that it was dead.

## The options

Only the last was built. The others were given up on paper, so they have no numbers.

| A monitor is | Why not |
|---|---|
| the key that the log names, and a new key takes a succession | A copied disk has the same key. A succession needs a leader, so a new disk would cost more availability than it did, and a disk that was only not mounted would be shut out for good. |
| the data folder that was made last | It rests on clocks. A machine that was given its neighbour's folder by mistake would push the true one out. |
| the start that its peers admitted last | Chosen. No file holds it, and admission already asks enough peers to meet every majority. |

## Stints, for safety

An instance that its warden knows nothing of claims a *stint*: a rank above all that are known, and a random number. The clock is only a first guess at the rank. A peer that knows a later one says so,
and the instance claims again and asks from the beginning. A peer saves a stint before it answers, and from then on drops what an earlier one sends. So to those peers the old copy is dead from the first question on, which is what admission assumed.

With four or five monitors, some peer is not asked. But every majority with the old copy has one that was, and every message that counts carries all the stints that its sender knows. A peer that loses its own disk learns them again from its witnesses,
and then drops any answer that it had from the old copy.

The model check loses an entry if no stint is learned. It finds nothing if only the old copy's words are heeded, or its answer is kept. There a request and its answer are one move, so the old copy always hears first that it has been outbid. Those two rules are for messages that are slow.

An admitted instance that hears of a later stint of its own ends, and voids its warden's note. It may be admitted again, as any rolled-back disk may, and the other is then the old copy.

## Addresses, for peace

Stints alone would let two running machines take turns, and do nothing about twin gateways, executors and wardens. What makes one of them the machine is that the operator gave it the address.
So each start of a warden draws a mark, which all its certificates bear, and a node that is called with a mark that it does not know first looks who answers at the caller's address. Once somebody has, only that one gets a link.
Until then the caller is believed, so that a firewall or a one-way partition stops nothing that worked before.

## What it costs

- 80 bytes on each message between monitors that counts, and one sync on each monitor when a warden restarts. One more handshake for each pair of nodes after a start, and up to 1.5 s if the caller's address drops packets.
- A warden that restarts where its peers can no longer reach it, though they once could, gets no links until they can.
- The old copy of a monitor that moves may now end by itself, a moment before its warden stops it.

## What is left

- A monitor of an earlier release sends no stints. It is heeded if it has answered at its address, so that an upgrade can be taken back. A twin that was never upgraded and has the very same address is therefore not shut out.
- A node that restarts on the old machine's side of a partition links with the old machine. That monitor cannot be admitted there, but by an operator's `admit`, which is then a false word.

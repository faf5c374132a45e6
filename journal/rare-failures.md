# Four failures that came once

Each had been seen once, with its logs lost. We first made failures explain themselves: a failed run keeps its logs, a test names
the requests that got no answer, and `faults.log` has each change of who leads and votes. Then we forced each suspected timing, with
and without the fix that had been made by reading. The machine was shared, at a load average of 80 to 240 on 32 cores.

## The refusal beside a withholder: cause shown

A seat that lags is spared the reads of settled rounds, so beside a seat that withholds its replies those reads get one ballot.
`TestAWithholderBesideALaggingSeatCostsNoRefusal` pauses a second seat for 300 ms. With the gateway's old wait of 2 s it failed three
runs of three, with 41 to 70 reads refused after 2.0 to 2.1 s. With the present 0.8 s, none was refused.

The 4,534 refusals when a site returned had a suspect too: a gateway that takes clients before it has its links.
`TestAGatewayWithNoLinkToAnySeatRefusesNobody` keeps one so. Without the rule that such a gateway has its replies relayed by the
monitor, the test got nowhere in a minute. With it, nobody is refused. That rule is younger than those refusals.

## The unknown outcome while a machine was drained: a cause shown

A drain restarts gateways and moves the leader. The checker's keepalives race their session's end on purpose, and one that was cut
short and repeated could find the session gone. The client called that an unknown outcome, and had since been changed by elimination.
With that change undone, 180 kills of gateways and leaders gave one unknown outcome, and it was a keepalive. With it, DRAINS
`TestARepeatedKeepaliveOfAnEndedSessionHasAKnownOutcome` forces the timing, and fails without the change.

## Six seconds without three votes: the faults' own time

SIX

## False ejections at start-up: not reproduced

| Tried | Starts | Ejections |
|---|---|---|
| Whole cells on two cores beside 32 spinners | 6 | 0 |
| Cells of three executors, beside 32 or 64 spinners | STARTS | 0 |
| The simulator, with nodes that start up to 8 s apart and no excuse (`TestNodesThatStartFarApartAreNotEjected`) | 300 | 0 |
| Whole cells beside 16 spinners, with the limit on lateness cut to 500 ms | 6 | 1 |

**There is a suspect.** In that one ejection the whole process of the SQLite variant stood still for 1.8 s, right after its machine
started, which is just when a seat begins to owe votes. That variant then has the kernel fill some tens of megabytes of huge pages.
STALLS
The limit is 2 s, but the leader was starved too, and counts only the ticks that it gets. So this can eject a healthy seat and was
not seen to. Nothing was changed. Filling one huge page a call was a wrong guess: the stalls stayed.

# Metrics and the console

**The problem.** Operators need figures from every node, but the actors hold no locks, do no I/O, and must replay
from a seed. Nothing measured a request's wait outside the lab.

**Who keeps the figures.** Three ways were weighed; only the last was built, so there are no comparative numbers.

- Prometheus counters inside the actors. They are global, so the simulator's nodes would share them.
- A metrics interface in `node.Env`. Every fake of it would grow, for values that the messages already carry.
- Reading at scrape time. A monitor's and an executor's figures are overheard in the process's loop, from the views,
  statuses, votes and reports that pass anyway. A gateway's are copied by one event of its actor.

The cell's own metrics come from gateways, which alone hear the ejections, and only while they hear the leader. No
alert uses an executor's metrics, since a liar serves its own.

**Waits are counted by the bundle**: two readings of the clock each, and nothing for a request. Every request gets the
wait of its bundle's first, rounded up to a bucket up to 25% wide, so the figure errs high. In one second of the demo,
on a shared and busy machine, the console showed a p99 of 154 ms where the generator measured 136 ms.

**The console** asks every gateway once a second and keeps the rates itself, so a page that has just been opened has
a plot. Browsers handle client certificates badly, so away from loopback it takes TLS and a password instead.

**Wrong guesses.**

- The demo first filled 100,000 files. That burst, of about 70,000 writes a second, flattened the plot of the 3,000
  that followed. It now fills 8,000.
- The Node example first expected a certificate's identity to be its only alternative name; a gateway's has host
  names too. It also called the channel's `close`, which the API's own `Close` hides.

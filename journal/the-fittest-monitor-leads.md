# The fittest monitor leads

**The problem.** Raft replaces only a leader that its followers do not hear. A check from outside froze the leader's disk, and had no reply for 62 s while
`status` said "healthy". On real processes we saw the same with a hung disk, with syncs of 450 ms, and with a cut from the gateways: no other leader in 25 s.

| Option | |
|---|---|
| A leader that has committed nothing for a while steps down | It cannot tell its own fault from one that all share, so the lead goes round, and may come back to it. |
| Deliver rounds that only the followers have synced | Raft's library applies only saved entries, and it does nothing for a cut. |
| Monitors compare their disks and links, and the leader hands over to a better one | Chosen. Raft's transfer takes two round trips and nothing of the leader's disk. |

[The architecture](../docs/developing/ARCHITECTURE.md#who-leads) has the rule. Nearly all of the gap is the time to be sure, which is two constants in package `fitness`.

| Fault of the leader | Longest gap in replies, three times each at 10,000 operations a second on a shared machine |
|---|---|
| Its disk hangs, or syncs take 450 ms or 3 s | 0.33 to 0.43 s |
| Cut from, or mute or deaf to, the gateways | 0.39 to 0.68 s |
| Cut from, or mute to, the executors or only the seats | 0.42 to 0.62 s |
| Deaf to the executors | under 0.07 s, since their replies go straight to the gateways |
| Deaf to its followers | 0.47 to 0.59 s |

With the file system of the leader's whole machine frozen for 8 s by `fsfreeze`, once and by hand, the gap was 0.58 s.

**Where the first design was changed,** mostly after a second reader's attack on paper.

- It compared round trips to the gateways. A leader's echoes queue behind its requests, so under load every leader would have looked slow. Now only whether echoes arrive counts.
- It preferred any monitor that reached more gateways, with a hold of 30 s against bouncing. Now it takes more than twice as many, and there is no hold.
- It counted variants, and missed a leader that is cut off from the seats alone.
- The reports travelled with the clock probes. A monitor whose disk hangs can win an election and never send one, so they go between all monitors at all times.
- The reader advised dropping pings for the statuses that executors already send. Those show a follower only what it hears, and a follower that is mute would be
  handed the lead. Pings stay, at ten a second, which is about 1,000 small messages a second in an idle cell.
- Logging was not made non-blocking. A monitor that blocks on its log file falls silent, and Raft replaces it.

**Demotion.** A follower whose disk hung still answered heartbeats, and so counted as present. Its answers now count for nothing while its disk takes over a second.
A demoted monitor is sent nothing to write, so one whose last write was slow keeps writing its hard state until a write is fast.

## Honest status

A leader that commits nothing, or hears no gateway, goes on sending views. So the gateway answers for itself: `NOT ANSWERING` after 0.7 s of requests without a voted reply.
In the test, "healthy" ended about 0.6 s after the fault. The design had every idle gateway read four times a second. It now reads only while a `status` is waiting, which
costs an idle cell nothing, and delays that `status` by 0.8 s at worst.

## Machines that are lost

These already held, and now have tests. With a machine of three lost, a restart of the follower, the leader, both monitors and both machines cost gaps of 0.1, 1.5, 1.4 and 1.9 s.
A second of that was the check of the log, which takes 10 s if only one seat answers it: beside a dead seat, a silent liar made a restart of the monitors last 11.8 s.

Waiting for less would let a stale log pass. But a monitor that its warden vouches for has forgotten nothing, so the warden's note now also keeps that it was proven, and
a restart of monitors alone needs no check. The first three gaps above fell to 0.2 s. When their machines restart too, nobody can vouch, and the 10 s remain.

## A site that returns

`TestASiteThatReturnsCostsNoRefusal` cuts off the leader's machine, and lets its gateway hear the monitors 3 s before it hears the executors. It showed 31 refusals, and
a gap of 2 s. Both causes were bundles that waited their full 2 s, after which a client has no patience left for a second attempt.

- At the return, the gateway's links to the seats seemed to be up while nothing passed, so it asked for no relay. A gateway that has been without a leader for a second
  now relies on a link again only once that has brought a reply.
- At the cut, the leader stepped down with bundles in hand, and no successor's view came to say so. They are now given up 0.3 s after its first refusal.

Eight runs then had no refusal, and no gap over 70 ms after the return. The first cause fits the 4,534 refusals and the waits of 2 s in [the run on six machines](../docs/concepts/SCALE.md), which was not repeated.

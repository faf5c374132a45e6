# One flow controller

**The problem.** Load control was two loops that never ran together in the simulator: the leader's [meter and brake](waiting-for-the-slowest.md), and the gateways' [crowd](hostile-users.md).
The meter took any wait of 50 ms over a lone bundle's for a queue, admitted less, measured less, and admitted less again. With every sync 150 ms slower, a cell at a quarter of its
capacity refused over 80% of its requests. And the excess of a real overload travelled to the leader before it was refused.

## The design

| Message | |
|---|---|
| `View.Budget` | The window, in weight; how many gateways are pressed; whether work waits at the leader; the time of a commit; the loan; the capacity in use. |
| `Submission.Demand` | Every 50 ms while calls wait at a gateway: what was offered and is in no bundle, and whether anybody is close to a refusal. |

- **The leader enforces the window itself**, so nothing rests on a gateway's following the budget. One of the last release is bounded by it, and refused after 0.8 s. Under a leader of the last release, a gateway has no budget and keeps only users' paces.
- **The window is `pace × (2 × delay + 50 ms)`.** It needs no rating. It starts at 512 and doubles with each round trip, so a flood on a small machine never gets seconds of work ordered.
- **A longer wait counts as delay only if nothing was done meanwhile and the window was not full, or if an empty round took that long after the seats ran dry.** Seats with a backlog keep finishing rounds, and a step in latency is a silence.
- **The floor** keeps the brake's bounds on a liar: none within the rating, a loan of 10 s above it, and a quarter of the two fastest seats' pace if those fall short, or if a holder and a challenger of another variant both lag. Gateways hand the loan on to a new leader.
- **A refusal has no effect**, since it is made before a bundle exists or before one is ordered. What waited while nothing was answered gets `NO_MAJORITY`.

## Options

These were weighed on paper, and only the last was built.

| | |
|---|---|
| Seats report how long a round waited in them | It misses a queue anywhere else, such as a starved process's socket, and would call that delay. Seats of the last release do not report. |
| A rate that follows the gradient of the wait | It ignores a constant delay, but a pace that was measured on cheap requests admits seconds of costly ones, and one that is too low refuses an idle cell's bursts. |
| The least wait of the last seconds as the delay | A step is believed only after those seconds, and a slight overload raises it for ever. |
| **A window, with silence and a probe for the delay** | It cannot refuse while the seats are idle, unless the delay is too low, and the probe bounds how long that lasts. |

A user's pace stayed, with the gateways' exchange of names. Fair turns alone leave a bystander behind a full window, which is 50 ms.

## What failed

All but the last three showed in the model cell of `flow`'s tests, which runs the gate with three queues.

- **A probe that drained the seats fully** left a full cell with 400 ms of latency 58 to 68% of its capacity, and 91% at 100 ms. It now ends when half a delay of work is left.
- **Refilling the window at once** made one round of it, and the seats idled for a delay after each: 75 to 88%. With at most four ticks of work a tick, it is over 95%.
- **Allowing the slowest seat what the fastest do in 0.1 s** made the load swing between the floor and the full pace, and left that seat 0.5 to 1.3 s behind. Its allowance now follows its own pace.
- **Forgiving the floor's debt whenever nothing waited** let a whole bundle through in each tick, and left a starved seat 2.4 s behind.
- **A loan hid a shortfall.** A small cell that was offered over its rating followed its slowest seat until the loan ended, and then buried it by 1.3 s. The floor now waits for that verdict.
- **A growing window looked like a shortfall**, after an election in a distant cell, and a liar's store then held the cell to a quarter of that. Growth now restarts the count, and gateways keep the last budget until the new leader has one.
- **Start-time fair queueing** put a bystander behind a hundred heavy calls that had the same start. Names are now ordered by when their next call would finish.
- **Shedding that ended after 0.2 s without a refusal** let a slow cell's queue grow to a second again and again, in the simulator. It ends after 0.5 s.
- **The rating was counted in ticks**, so a real cell that was paused a quarter of the time took 83% of it for an excess. The excess now goes by the clock.
- By reading: a user's renewals waited behind its writes that a backup was holding, and an administrator's held-up renewals did not stop lease time.

## Measured

"Before" is efa48167, and "after" is eed50fec or a few minutes later. All runs but the first two rows' had six cores of a machine whose load average was 60 to 100.

| Run | Before | After |
|---|---|---|
| Quiet 32 cores, `leases` at 120,000 a second, three runs each: median; worst window | 10.4 to 11.1; 19.7 to 22.5 ms | 9.7 to 10.4; 20.9 to 23.2 ms |
| The same, offered 450,000: answered, with nobody ejected | 162,000; 185,000; 183,000 | 185,000; 191,000; 189,000 |
| Every sync 150 ms slower for 6 s, at 20,000 a second: refused | 113,469, in one run | 0, in two |
| That and the leader's messages 150 ms late, twice each, at 5,000: refused | over 80% under the slow syncs | 0, in two runs |
| Each write takes 1 ms, and 3,200 requests a second are offered: answered | 974; 950; 972 | 1,040; 1,024; 1,032 |
| Every node paused for 250 ms in each second, at 20,000 a second: refused | 27,720; 0 | 72,290 and 3,367 unknown, beside a compiler; 0; 0 |
| 120,000 or 130,000 a second, on the six cores that the generator shared: answered | 49,000; 83,000; 59,000 | 35,000; 89,000; 61,000 |

The last row is mostly noise: runs of one build differed twofold. A trace there showed the cell waiting for a seat that had owed nothing for 70 ms, so a seat may now have 0.2 s more in hand
than the two fastest, and probes are 2 s apart. Two runs after that change gave 39,000 and 48,000, so **it is not shown to gain**, and may lose.

In the simulator, a cell that can do 2,000 requests a second and is offered 4,200 answers over 1,800. A call that finds room costs the queue 14 ns, and no allocation.

## What the old tests found

The tests of the gateways' crowd went with it. Written again for the model cell (`users_test.go`), they showed five faults. The cell is rated for 50,000.

| Fault | Before | Cure | After |
|---|---|---|---|
| Keepalives passed the window. So the leader never said that it was full, and the gateways stretched their parts. | 39 users put 4.5 s of work before the seats, and kept every other request out | They pass it at a quarter of its pace. Beyond that they take their turn. | Under 0.1 s; a bystander waits up to 0.34 s |
| They counted towards no rating, so a holder that lagged was not waited for. | 228,000 a second | A rating of their own | Within a tenth of 50,000 |
| A leader that got nothing else seemed idle, and so never starved. | 114,000 a second | Any bundle shows that it is awake. | 512 |
| A keepalive with the flag `Heavy` weighs 256, and had the same turn as a plain one. | 39 users had a third of a bystander's renewals refused, and stopped lease time | Only those that weigh 1 are urgent. | None refused |
| Each refusal on arrival prolonged the shedding, and the room shrank with what was served. A name that sent in bursts never recovered. | Ten users got 9,700 a second of their 125,000 | Shedding ends once the name's queue and three quarters of the part have been free for 25 ms. | Within a tenth of 125,000 |

Ending the shedding at any empty queue let a slow cell's bundles grow, and its seats' wait doubled. Ending it only when the leader is not full changed nothing, since the bursts themselves keep it full.
Renewals that passed older bundles could overfill the window and keep those out for 0.8 s, so they now need room for themselves too.
The same rule between reads and writes failed the simulator's overloaded cell on one seed (1,799 a second, from 1,840), and was taken back.

On real processes, a hundred users flooded keepalives for 5 s (`attack --names 100 keepalives`, rated for 16,000, with all on four cores). In one run before, the bystander had 32 errors
and a healthy holder was overtaken. With the window alone it had none in two runs, but one of them still had an ejection. With the rating too, three runs had neither, and its p99 was 0.5 to 0.7 s.
A hundred users' `stats`, `creates` and `light-events` took its p99 to about 3 s there, without an error.

## Refused keepalives (F5a, F5b)

A name with over 32 keepalives waiting was taken for a flood, so refusing them stopped no lease time, though they might be honest. Beside a holder that trails, a model cell rated for 8,000 refused 4,000 of eight users' 12,000 a second, and lease time never stopped. With ticks of 10 ms it did 552 of 4,000 a second, and lease time ran in 92% of the ticks. Reading the code had suggested 1,100, but the least pace is counted in ticks, which are then twice as long.

Lease time now stops while renewals wait for room in the cell, if their user gets less than its pace and had at most 4,096 waiting when first held up. In both model cells it runs in none of 2,000 ticks.
The other options were weighed on paper.

| Option | Why not |
|---|---|
| The floor never holds keepalives back | A flood of them then buries a slow holder, as it did at 228,000 a second. |
| Any refusal within a user's pace stops lease time | 39 users who each flood at four fifths of their pace stop it for good. |
| Only raise the limit of 32 | Clients retry, so an honest user soon has one waiting for each session. And one user can keep just enough waiting behind its own pace. |
| Count distinct sessions | A gateway cannot tell a session from a number that was made up. |

A third hole showed on the way. Lease time ran again 0.2 s after a refusal, while the client rested and its retry aged, so a renewal that was refused again and again was still charged for a part of each try. The stop now spans the retry.
The price: a few users who each ask for a reasonable number, and together for more than the cell has room for, stop lease time. Nothing tells them from honest ones.

## A bound on that stop (F5)

Eight such users stopped lease time for all of 120 s in the model cell, so a dead client's cache lease refused writes for as long. There is one lease time, and so one of two parties must lose:
the names whose renewals are refused, or all who wait for a dead client. The first now have 30 s. Then lease time runs for one second in five, but only while some renewals are being ordered, so an outage still costs no lease.
Turns are by name: a user with 100 keepalives a second beside the eight had none refused in 60 s. **The price** is that a name with more than its share can lose sessions in an overload that outlasts the 30 s, which the promise had ruled out.
No lease ends before its TTL, since the clock is unchanged. A new leader begins with the whole 30 s. None of this was run on real processes, and the other options were weighed on paper.

| Option | Why not |
|---|---|
| Run in every fifth tick | It would pass the model's test and end no lease. Proven time moves only if it is still running when a probe's answer comes. |
| Count only an unbroken stop | A flood that pauses for a moment every 29 s starts afresh. |
| Stop holding keepalives back for a slow holder after 30 s | That buries the holder, and more users fill the seats themselves. |
| A lease time for each name | It needs new rules in every variant. |

## What remains

- **F2d and F4 are demands of the old tests that this design misses** (`known_test.go`). A hundred users leave a slow holder behind for 2.3 s, where 1 s was the limit. The seats' wait was at most the delay and 0.2 s.
- **F2a and F2b are open.** Their floods are within the rating, and the slow holder cannot do that. To wait for it would be a liar's throttle.
- The crowd's loan is gone. Up to about 20 users who flood writes can stay within the rating, so a holder that cannot do that many is no longer waited for. **F2a's holder now loses its seat after 2 s, where it lasted 21.**
- A full cell's wait at the seats is twice the delay, where the old gate held it to the delay and 100 ms. That is shorter below a delay of 50 ms, and longer above.
- Above a delay of 0.6 s the window no longer grows, and the cell carries less.
- Names are equal within a gateway, and pressed gateways are equal. So a name at three gateways gets three shares.
- A full disk is still `OVERLOADED`, with its own cause. `NO_SPACE` is a voted answer, and would be false for the retry of a write that has taken effect.

# Refusals that feed themselves

**The problem.** One cell on separate machines was offered 120,000 a second and rated for 128,000. Its leader was killed, and a new one led within 0.43 s.
For 14 s it then answered 27,000 to 36,000 a second and refused the rest, with its machines mostly idle.

## The cause

1. A new leader gets all that has gathered at once, and some of it twice. That passed for 0.7 s of offers above the rating.
2. Something trailed. The samples do not say what, but an executor that had been killed 30 s before was still busy. So [the floor](one-flow-controller.md) fell to a quarter of the rating, on its loan.
3. The floor lets go rather than refuse a load within the rating, but it counted retries as load. A client's retries add only a tenth in the long run, yet it starts with credit for 100.
   With 40,000 clients every refused request came twice, so the offers stayed at 1.7 times the load.
4. It ended when the loan did: 10 s, spent at 0.75 and forgiven at 0.03, last 13.9 s.

The model cell of `flow`'s tests had no retries, and its elections took no time.

## What was kept

| Change | What it mends |
|---|---|
| For 1 s after an outage, nothing counts as an excess, and for 1.5 s if refusals are near. An outage is a new leader, or 0.3 s without a tick or a settled round. No one liar can make one. | The burst. |
| Once refusals are near, the loan needs an excess that one retry of each refused request cannot explain. | A real overload that has ended, while clients still retry. |
| For a store alone the cell goes no lower than its rating, unless its two fastest seats fall short or its leader is starved. | A standby cost clients three quarters, for 14 s above the rating, and for 8 s after two variants had lagged. |

They were measured only together.

| | Before | After |
|---|---|---|
| The model at 90 or 100% of its rating, after an election of 1 s, beside a seat that owes or a store that lags | 26 to 29% of the load | Nothing refused after 2 s, and nothing at all after one of 0.8 s |
| `workloads/burst-after-an-outage.json` on four cores, 7,500 a second from 2,000 connections, rated for 8,000. One run each. | 2,100 a second for 14 s, and 77,000 refused | None refused |
| The same at 120,000 on 32 cores, from 8,000 connections. One run each. | None refused | None refused |
| `overload.json` for 26 s on 32 cores: answered a second, with nobody ejected | 170,888; 168,932 | 164,554; 167,257 |

We did not find out why the third row did not collapse before. The last may be noise, or a loss of 2%.

## What failed, or was not built

- **1.5 s after every outage** put off a new cell's loan by so long that a liar's 15 s were exceeded. **1 s** ended just before the retries of what had waited that long.
- **Discounting retries only while refusals were near** gave the loan back as soon as it had worked, and the cell swung between the two.
- **A mark on each retry** would be exact, but the last release's clients have none, nor has a program that retries by itself.
- **Lifting the floor now and then, to see whether the offers fall**, would bury the slow seat that the loan is for.

## What remains

- A real overload is noticed up to 1.5 s later if it begins with an outage.
- Programs that retry several times, at once, can still prolong the loan of a real overload. One of under twice the rating whose clients do not retry gets less of a loan.
- A store that cannot do the rating leaves the pool sooner in an overload.
- A successor that trails, two variants that lag, and seats that crawl for over a second still have a load within the rating refused. In the model that ends with the belief in them, at most 8 s later, and retries do not prolong it.

# Hostile users

**The aim.** One hostile user at most doubles a bystander's p99, exhausts nothing of theirs and ejects nobody. A hundred cause refusals,
but no ejection, and take no executor past its memory. `ledgerline-lab attack` tries that with 34 attacks.

**Where it stands.** One user causes no error and no ejection. The bound on p99 is met by most attacks in each run, but no run met it for all.
A hundred stay within the executors' memory, and still had one holder overtaken. [The causes](bugs/F2-a-hundred-users.md) were found after the runs on this page.

## The problem

The specification bounds each request, and the leader refuses the heaviest name. But it lets up to 0.7 s of work wait first, and the seats execute
in one order. One user had the bystander refused in 20 attacks, and nine healthy holders overtaken. That was before the leader [waited for the slowest](waiting-for-the-slowest.md).

## Options

| | |
|---|---|
| A shorter queue at the leader | Not built. It would refuse honest load in every pause, and the leader does not know names. |
| A small window for each user, and no rate | Not built. A stall fills an honest user's window too, and a cheap flood keeps every round busy. |
| **A rate and a window for each user, in the gateway, while other names are at work** | Chosen. [SECURITY.md](../docs/concepts/SECURITY.md#a-users-pace) has the figures. |
| A fixed rate for all users together | Not built. After an election honest users' queues stand too, and would never drain. |
| **A shared rate for the users whose queues stand, which grows until a holder lags** | Added, after a hundred names had five holders overtaken. The leader's brake does not hold keepalives, or a load that is within the rating by its count. |

Gateways learn of each other's callers through the view, since the bystander may be at another gateway. The price is paid by an honest user with a large job,
who gets about a tenth of the cell beside others.

## Measured

The whole cell ran on one virtual machine with 8 EPYC cores, rated for 32,000. The attackers and the bystander were one process on another.
The figure is the greater of the bystander's two p99s, in ms. It sent 1,000 requests a second beside one name, and 100 beside a hundred. Each cell of the table is one
span of 4 to 8 s. The first run of each kind with a pace had no shared rate, and the first with one name lacked two variants' cure for deletions. `xattr-writes` was mended after the run without a pace.

| Attack | One name, no pace | One, first run | One, last run | A hundred, first run | A hundred, last run |
|---|---|---|---|---|---|
| `calm` | 5.2 | 6.6 (1.0×) | 12.1 (1.0×) | 9.0 | 21.9 |
| `none` |  | 9.1 (1.4×) | 11.9 (1.0×) | 14.8 | 25.1 |
| `stats` | ∞, 719 errors | 7.1 (1.1×) | 11.9 (1.0×) | 1,030 | 1,170 |
| `creates` | ∞, 330 errors, **ejection** | 7.4 (1.2×) | 14.8 (1.2×) | ∞, 4 errors | 922 |
| `keepalives` | ∞, 1,489 errors, **ejection** | 9.7 (1.5×) | 6.6 (0.6×) | 98.5, **ejection** | 141 |
| `bursts` | 88.1 | 7.3 (1.2×) | 7.7 (0.7×) | 373 | 274 |
| `junk` | 15.7 | 7.4 (1.2×) | 11.0 (0.9×) | 197 | 21.7 |
| `connections` | ∞, 775 errors | 20.0 (3.0×) | 21.9 (1.9×) | 224 | 510 |
| `handshakes` | 48.8 | 11.1 (1.7×) | 11.7 (1.0×) | 871 | 607 |
| `grpc-stream` | ∞, 130 errors, **ejection** | 6.4 (1.0×) | 38.1 (3.2×) | 2,100 | 1,550 |
| `grpc-calls` | 147 | 17.1 (2.6×) | 28.2 (2.4×) | 223 | 211 |
| `status` | 50.3 | 7.4 (1.2×) | 7.4 (0.6×) | 103 | 97.3 |
| `symlink-renames` | 157, 4 errors | 6.1 (1.0×) | 7.4 (0.6×) | ∞, 51 errors | 436 |
| `symlink-stats` | 34.0 | 8.4 (1.3×) | 8.0 (0.7×) | ∞, 24 errors | 322 |
| `light-symlinks` | 528 | 8.4 (1.3×) | 16.5 (1.4×) | ∞, 260 errors, **ejection** | 550 |
| `deep-paths` | 75.5, **ejection** | 7.9 (1.2×) | 9.5 (0.8×) | 1,750, **ejection** | 1,460 |
| `deep-events` | 67.2, 1 errors, **ejection** | 5.2 (0.8×) | 8.2 (0.7×) | 503, **ejection** | 341, **ejection** |
| `light-events` | ∞, 572 errors | 6.3 (1.0×) | 9.8 (0.8×) | ∞, 440 errors | ∞, 195 errors |
| `light-trickle` | 270 | 7.3 (1.1×) | 9.6 (0.8×) | ∞, 421 errors | ∞, 214 errors |
| `spoiled-plans` | 317, **ejection** | 20.1 (3.0×) | 7.5 (0.6×) | ∞, 123 errors | 386 |
| `bare-numbers` | 44.5, **ejection** | 5.5 (0.9×) | 43.9 (3.7×) | 76.0 | 102 |
| `trespass` | ∞, 235 errors | 6.0 (1.0×) | 35.4 (3.0×) | 178 | 159 |
| `pages` | ∞, 395 errors | 6.6 (1.1×) | 11.7 (1.0×) | 899 | 1,560 |
| `deletions` | ∞, 131 errors, **ejection** | 30.3 (4.9×) | 6.9 (0.6×) | 168 | 312 |
| `links` | ∞, 41 errors | 6.0 (1.0×) | 10.1 (0.9×) | 261 | 238 |
| `feeds` | ∞, 1,480 errors | 6.1 (1.0×) | 6.8 (0.6×) | 855 | 1,050 |
| `long-replies` | ∞, 86 errors | 8.3 (1.3×) | 9.9 (0.8×) | 1,520 | 610 |
| `xattr-reads` | 27.7 | 6.3 (1.0×) | 24.0 (2.0×) | ∞, 19 errors | ∞, 21 errors |
| `xattr-writes` | 699 | 7.3 (1.2×) | 27.1 (2.2×) | ∞, 146 errors | ∞, 89 errors |
| `full-volume` | ∞, 426 errors | 9.4 (1.5×) | 31.8 (2.7×) | 235 | 92.6 |
| `locks` | ∞, 71 errors, **ejection** | 6.1 (1.0×) | 37.3 (3.2×) | ∞, 254 errors, **ejection** | 223 |
| `expiries` | 86.7 | 4.4 (0.7×) | 29.8 (2.5×) | 401 | 356 |
| `watches` | ∞, 182 errors | 3.9 (0.6×) | 10.2 (0.9×) | 304 | 215 |
| `handles` | ∞, 403 errors | 9.6 (1.5×) | 7.7 (0.6×) | 318 | 293 |
| `sessions` | ∞, 235 errors | 13.7 (2.1×) | 9.2 (0.8×) | ∞, 11 errors | 150 |
| `retry-records` | ∞, 78 errors | 7.8 (1.3×) | 15.6 (1.3×) | ∞, 367 errors | ∞, 348 errors |

**The machine was noisy.** The calm p99 was from 5 to 32 ms in different runs, once 79, and `none` alone once gave 3.4 times the calm. Only `grpc-calls` missed in both runs with one name, and
`connections` took about 20 ms in both, so those two are probably real. The other misses may be noise, which has not been shown. The last run's high calm also flatters its other ratios.

The fullest executor held 546 MiB beside one name, and 1,868 and 1,842 of its 2,048 beside a hundred. One of the trusted nodes, presumably a gateway, reached 5.2 GiB.

**An ambush** begins while the bystander is away, so that the user has the whole cell. Over the bystander's first 5 s, the ratios were 2.7 (`stats`), 3.7 (`creates`), 20 (`light-events`), 2.5 (`deep-paths`)
and 1.1 (`pages`), with no error and no ejection.

## What else the attacks found

- **A listing passed over every deleted name**, in all four variants: 0.4 to 7.6 ms for 100,000, and the specification does not bound it. Each variant now remembers such runs, and takes 3 to 140 µs after the first listing.
- **A rename of weight 1 can make 16 events**, and took 18 to 105 µs. The pace charges a rename 12.
- **A checkpoint of over about 10 MB could not be fetched** once it was only on its holders' shelves, nor one of over about 50 MB at all. A source refused the part that overdrew the peer's credit, and the download began again.
  All six standbys stayed out of the pool for two minutes in an idle cell. A download now waits for its credit, and a source reads the checkpoint once.
- **The gateway's own time was an attack.** Refusals, gRPC calls and handshakes took the p99 to 15, 147 and 49 ms. They are now rationed while a user has company.

## Wrong guesses

- Releasing a queue request by request made many small rounds. It now leaves in helpings.
- Keepalives did not make a name present, so a flood of them got its allowance at each gateway.
- The rating is not what a starved cell can do. With the cell on one busy core, one user had 410 to 1,322 of an administrator's requests refused. With the shared rate it is 5 or 6, and not yet none.

## Not done

A lone deposit was not timed with and without the pace. Nothing was run at the full rating, on separate machines, on state beyond memory, or together with a liar. Attackers who stay just within every allowance were tried only by `light-trickle`.

# Pay for work, not for waking

**The problem.** An idle cell took 2.1 cores and 46,500 wake-ups a second, and 10,000 operations a second took 5 cores.
[The first look](wake-ups.md) found that a message paid three wake-ups: the reader, the loop and the writer. Reading the runtime's source showed two more causes.

- Every ordinary system call wakes the runtime's monitor thread (`sysmon`) if it sleeps. It then looks every 20 µs until the process is idle again. It made 59% of an idle cell's wake-ups.
- One of Go's timers wakes that thread, the poller's, and a third that looks for work. A goroutine that the poller wakes for a socket costs only the poller's own thread.

**How it was measured.** One cell on seven cores of a machine with a load average of 30 to 100, with voluntary context switches from `/proc` over 3 or 4 s.
The load was `leases` at a scale of 0.005. **The counts repeat within about 5% when idle. Cores and waits do not:** the same idle programs took 0.65 and 0.98 cores within
a minute. Each row is one run, not three alternating ones, so believe the counts and take the waits as hints. The first four rows are of programs linked with C, which the later ones are not.

| Each on top of the last | Idle: wake-ups a second; cores | Under load | A lone write, ms |
|---|---|---|---|
| Before | 46,500; 2.09 | 94,000 wake-ups at 10,000 a second | 4.45 |
| 1. Bursts run where their event is (ff9e82b0) | 19,200; 0.86 | 63,300 | 1.89 |
| 2. Standbys sleep, and lanes run the gateway (492cf708) | 18,200; 1.04 | gateways 15,800 to 8,700 | 1.77 |
| 3. Periodic checks share a wake-up (5d9e6790) | 13,200; 0.79 | | 1.94 |
| 4. A slow monitor thread (88d85e41) | 12,100; 0.79 | its wake-ups in monitors 11,600 (at 30,000 a second) to 2,500 (at 20,000), and 0.27 to 0.04 cores | 1.93 |
| 5. Logs are filled ahead (55b0934a) | 11,600; 0.94 | commit 4.4 to 2.2 ms, in the seat 4.2 to 2.0, at 20,000 a second | 1.79 |
| 6. Idle seats poll less, and a raw call reads the clock (9c1249c2) | 9,600; 0.65 to 1.23 | | |
| 7. Gateways sleep between the console's questions (54f0b886) | 9,300; 0.91 to 1.04 | 580 rounds a second at 5,000 operations | 1.77 to 5.3 |
| 8. Gaps follow the work in hand, and end by a timer | 8,900; 1.14 | 500 rounds a second | 2.25, 2.72 |

All together, in three alternating runs of each on the same busy cores. The later programs (20f1f9d3) also have reads outside the log, the flow controller and a cheaper seat.

| | Before | After |
|---|---|---|
| Idle: wake-ups a second | 42,400, 48,400, 42,300 | 9,100, 9,200, 9,000 |
| Idle: cores | 2.20, 1.70, 2.22 | 0.68, 0.67, 0.88 |
| A lone write, ms | 3.87, 2.27, 6.43 | 1.50, 1.33, 2.50 |
| At 10,000 a second: cores | 4.68, 4.47, 4.17 | 3.97, 4.06, 4.08 |
| At 10,000 a second: the median write, ms | 8.8, 11.3, 20.4 | 5.6, 9.7, 9.3 |

**At the rated load the gain is small.** On 32 quiet cores, `leases` at 120,000 a second, three runs of 10 s each, of which some met a busy host. Both sides have change 1, and neither has change 8.

| | 19b5b3e5, with reads outside the log | 54f0b886, with changes 2 to 7 and a cheaper seat |
|---|---|---|
| The median read, ms | 5.8, 6.0, 5.8 | 7.1, 5.7, 5.5 |
| The median write, ms | 8.6, 8.9, 8.5 | 11.8, 8.4, 8.1 |
| Cores | 16.0, 17.1, 15.8 | 17.0, 15.0, 14.9 |

Executors take 9.7 of those cores, monitors 1.9, the generator 1.7 and gateways 1.5. A write spends 2.7 ms in the seat, 2.2 in the generator, the client and the gateway's front, and 1.5 in its commit.

A light load is still dear too. It makes 500 rounds a second, and as many syncs as the rated load. A profile of the monitors and gateways
has no large item left but the kernel's: switching threads is a fifth, and syncs, writes to sockets and decoding about a tenth each.

## What was built

1. **The loop is a lock, not a goroutine.** A link's reader that has decoded all there is, a worker with an empty queue, a lane or the timer takes it and runs the burst. After 100 µs it
   leaves further bursts to the loop's own goroutine. Decoding stays on the peer's goroutine, so the rule of [links](links.md) holds. The burst ends by writing each peer's messages
   itself, if they are under 96 KiB and the kernel takes them at once. Calls that cannot block bypass the scheduler (`daemon/nonblock`), and ticks come from a `timerfd`.
   One `epoll` loop for all sockets was rejected on paper: it gives up that rule, and a worker's end would still be a hand-over.
2. **Ticks may come late, but in order.** An actor says how many (`node.Sleeper`), and gets them before whatever wakes it. So it sees the events that it would have seen anyway,
   and the simulator needs no notion of sleep. Monitors never sleep, so lease time and obligations are untouched, and a gateway sleeps only while it holds no bundle.
3. Each link had a ticker of its own, and pinged even when it was busy. So had each of a warden's checks.
4. **Timer slack.** All threads of a monitor or gateway get 2 ms of it, and each that runs a burst or a job takes it back, which leaves it with `sysmon`.
   Executors go without, since that thread is what lets their cold reads overlap, and the cost for a large store was not measured. There it is still 45% of a seat's wake-ups, and 9% of its time.
5. A young log appends for minutes before it has a file to reuse. It now grows by up to 512 KiB of zeros at a time.
   The first version also wrote zeros after the tail that it found on opening, and so over whatever followed damage.
6. A gap used to be all or nothing, and ended only at the next event. It now grows with the seats' work in hand, to 1.8 ms for rounds and 0.9 for reads.
   Its gain is within the noise: the median write was 5.2 against 8.4 ms, 8.4 against 7.5, and 11.9 against 13.1 in three pairs.

## What did not pay

- **Keeping `sysmon` slow by holding a processor** in a raw sleep, so that it never sleeps deeply and is never woken. Its wake-ups fell from 23,600 to 5,800 under load, but the cores
  stayed at 4.9 and the p99 went from 17 to 34 ms. It was ten lines, and was not committed.
- **Letting any goroutine run any worker's jobs**, so that a round passes from stage to stage on one thread ("process: try letting any goroutine run any worker's jobs", 7a60afa1, removed
  by the next commit). The three seats woke 19.5 times a round without `sysmon`, with it or without. It might gain on an idle machine, where it was not tried.

## Wrong guesses

- The timer slack first seemed to do nothing. `AllThreadsSyscall` refuses in a program that links C, which a plain `go build` had done.
- Gateways first stayed awake for a second after any request, and so for ever: the console makes each of them try the cell once a second.

## Not tried

A low priority for standbys, since a process without privileges cannot take it back when it is promoted. Staggering the views, which go to all nodes at once.

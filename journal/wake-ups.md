# What a wake-up costs

**The problem.** At 5,000 operations a second, a twenty-fourth of the rated load, the cell and its generator used 11.7 cores, and the gateways as
many as at 120,000 (a shared, busy machine). So about half of all processor time was paid by the message, not by the request.

`perf` counted some 160,000 context switches a second, at about 60 µs of processor time each in this virtual machine. By cause: 38% an idle
thread woken at a hand-off between goroutines, 19% the runtime's monitor thread, 17% the network poller, 14% syncs, 7% a thief's pause.

**Fewer messages.**

- Half of Raft's messages were appends that only announced a commit, and their answers. Followers are in no hurry to know, so
  all but one for each heartbeat are dropped. That one is how Raft finds lost entries.
- A seat voted after every batch, and the leader woke and checked a signature for each. No client waits for a vote, so a seat now votes once a tick.

With those, and with [previews](previews.md) adding a message, the monitors went from 2.67, 2.78 and 2.65 cores to 2.52, 2.34 and 2.35.

**Other settings**, on a quiet 32-core machine: `leases` at 120,000, no faults, three runs of 8 s each, interleaved.

| | p99, ms | Cores |
|---|---|---|
| As it was: 8 threads; frames, submissions and rounds 1, 0.4 and 1.4 ms apart | 17.3, 14.8, 15.1 | 16.6, 15.3, 16.4 |
| **Two threads in monitors and gateways** | 13.8, 14.4, 15.6 | 14.1, 14.8, 15.0 |
| Time slices of 100 µs for monitors and gateways | 15.2, 14.0, 15.4 | 17.2, 17.6, 18.6 |
| The same for every process | 15.4, 14.4, 13.9 | 18.1, 18.1, 17.0 |
| Rounds 0.9 ms apart | 13.8, 14.8, 13.2 | 15.9, 16.9, 16.4 |
| Rounds 2 ms and submissions 0.8 ms apart | 15.9, 15.7, 16.0 | 13.9, 14.6, 14.5 |
| Frames 0.4 ms and submissions 0.2 ms apart | 13.2, 17.7, 14.4 | 16.4, 17.7, 16.6 |

Two threads save a core and a half for nothing. But a storm of handshakes or a higher load needs more, so monitors and gateways now
fit their threads to their use (`process/threads.go`). The gaps stay: each millisecond gained costs about a core, and slower machines have none to spare.

**Wrong guesses.** Each gateway's threads spent a whole second in every second waiting for a processor, with a dozen idle, so short time slices
looked certain to help. They cut that wait by a third and the p99 by nothing. One thread a process, the generator's too, was cheaper still (7.3 cores against 11.7 at the low
rate), but its p99 was 39 ms against 14.

**Not built.** One thread that polls, decrypts, acts and writes would pay one wake-up a message, where we pay three. It would give up the rule
that whatever a peer can make expensive happens on that peer's own goroutine.

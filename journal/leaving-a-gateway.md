# When a client leaves its gateway

**The problem.** A gateway can hang without closing its connections, and its clients must be served
elsewhere within a second. But a gateway that is merely slow looks the same for a while, and a client
that leaves it pays for a TLS handshake and sends its outstanding requests again.

A client that is owed replies and hears nothing for 160 ms sends an empty frame. The gateway's actor
answers it whatever the cell is doing, so an overloaded cell moves nobody. The question was what to do
after 500 ms of silence.

The test: one gateway with `GOMAXPROCS=4` in front of canned replies, and one process with 14,000
clients that tried to offer 40,000 requests a second, a tenth of them with 8 KB replies. The machine was
shared and far too busy for that rate (its load average rose from 18 to 144 on 32 cores between the two
runs), which is what made it a test of overload. One run each.

| | Answered a second | Errors in 280,000 | Time to finish |
|---|---|---|---|
| Drop the link, then dial; give up on a handshake after 400 ms, doubling | 11,000, then mostly under 300 | 178,854 | about 110 s |
| Keep the link until another is ready; let a handshake take 10 s | 14,000 to 21,000 | 0 | about 16 s |

**The wrong guess** was that backing off would be enough: the first version also gave a link that had
failed young up to four times as long. It collapsed all the same. The gateway kept up to four cores busy
and answered almost nothing, while its connections fell from 14,000 to a few thousand.

**What is there now.** These went in together, so their shares of the gain are not known:

- A doubted link stays in use while the client dials, and the search ends if the link speaks first.
- A slow handshake is joined by one with the next gateway after 250 ms, but is not abandoned.
- A process has at most 32 handshakes under way with one gateway.
- A gateway accepts 500 connections a second for each core.

A gateway that has not heard the monitor for a second says so in its frames, and is doubted in the same
way. Its clients move only to one that does hear the monitor. A client that has moved tries its
preferred gateway about every five seconds, so that the load evens out again.

**On a real cell**, with one session creating 1,000 files a second, on the same busy machine, once each.
No request failed, every file was made once, and a lease of 3 s was kept.

| Fault | Longest wait |
|---|---|
| None | 25 ms |
| The client's gateway killed | 43 ms |
| The client's gateway stopped with SIGSTOP | 529 ms |
| The monitor's leader killed | 185 ms |

**A killed leader, later.** Of those 185 ms, 100 were the gateway waiting for answers to bundles that a dead leader would never order, and about 30
the followers' random wait before an election. A retry is always safe, so the first is now 25 ms; and the two followers now have a fixed precedence.
At 10,000 operations a second on a busy machine, the longest wait went from 169 and 168 ms to 95, 109, 91, 96, 91 and 95. A third of what is left
is the kernel taking the process down. A leader that is only *paused* still costs its whole pause, up to 400 ms: a shorter patience would hold
elections on every busy machine, and each one restarts the clocks of lateness.

# What a client may cost a gateway

## Memory

A listing of a few bytes can have a reply of 112 KiB, so a count of requests bounds nothing useful.
Reserving the worst case for each request was rejected on paper: one second of a gateway's share of the
load, if a third of it were listings, would reserve 1.4 GB.

So a caller has a quota of connections, streams, requests and request bytes, and one of reply bytes that
it has *really* left unread. A stream that is not read is not read from. If requests that it has sent
already would overdraw the quota, a large reply gives way to a code that is still true: `OVERLOADED` for
a read, which changed nothing, and `OUTCOME_UNKNOWN` for a write, whose retry record holds the answer.

## Large replies

That quota counts replies that have arrived. One client that asked 16,000 times at once for an xattr of
64 KiB did its harm earlier: executors refuse a bundle's bulky reads once its replies pass 1 MiB, and
other clients' listings were in those bundles. `TestLargeRepliesDisturbNobodyElse` showed 3 to 5 such refusals.

- The voter now keeps a bulky read out of a bundle whose worst case has reached 1 MiB, so that refusal
  no longer happens.
- Bulky reads pass three windows: their connection's, their caller's and the gateway's. They wait there
  for up to a second, and are then refused. A window by caller alone, which was the plan, would not have
  done: in that test, as behind any mount or proxy, the flood and its victims have one certificate.
- The first version reserved the worst case for every read, which allows 512 at a gateway, and gave a
  connection at most 256. It passed the test 9 times of 9. It was dropped on paper: `browse` sends 5,600
  bulky reads a second down one connection, so a few seconds of rounds slower than 45 ms, which
  one machine does have, would have become refusals. Now only a user's window is for the worst case.
  The others go by the size of the connection's latest replies. That passed 5 times of 5, on two busy cores.

Replies that are not bulky have no window. A user's quota of calls bounds them, at about 100 MB if each
names a symlink with the longest target. That flood has not been tried.

## Time

These figures are of the gRPC pipeline, which the Go client [no longer uses](many-connections.md).

One gateway in front of canned replies, a tenth of them 8 KB and the rest 100 bytes. The figures are the
CPU time of whole processes, so the gateway's includes making the canned replies. The machine was shared
and very busy (load averages of 100 to 260 on 32 cores): use them for proportions. One run each.

| Connections | Requests a second | Codec | Gateway, µs each | Client, µs each |
|---|---|---|---|---|
| 4 | 170,000 | gRPC's | 6.5 to 8.0 | 10.2 |
| 4 | 105,000 to 195,000 | `api.Codec` | 3.5 to 5.3 | 6.1 to 7.1 |
| 4 | 40,000 | `api.Codec` | 21 to 23 | 20 |
| 14,000 | 14,000 to 21,000 | gRPC's | 100 to 166 | 237 |

- The guess was that the standard codec would do, since a frame is one field of bytes. The profile showed
  24% of the gateway's time in `memclr`: gRPC's pool has no size between 32 KiB and 1 MiB, and clears the
  whole buffer each time. `api.Codec` writes the same bytes without it, and `memclr` fell to 5 to 7%.
- The cost is in frames, not in requests. At 40,000 a second a frame held only a few, and system calls
  and waking goroutines led the profile. Nothing waits on a timer to fill a frame, so frames grow only
  when there is a queue.
- With 14,000 connections the gateway held 65 to 85 KB and five goroutines for each.
- Five processes with one administrator's certificate offered one gateway 500,000 requests a second. With
  only 100-byte replies it answered them all, at 2.2 to 2.9 µs each. With a tenth of 8 KB, which is
  450 MB a second, it answered 110,000 to 275,000 in two runs, and more than half failed. What limited it was
  not found; the actor, which also made the canned replies, is the suspect.

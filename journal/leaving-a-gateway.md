# Leaving a slow gateway

## The problem

A client had one connection, and left it after 0.5 s of silence, or when the gateway said, after 1 s, that it was cut off.
So a paused gateway cost 0.5 s and one that was cut off 1.1 s, and a slow one was never left. In a stall of the whole cell
every gateway said that it was cut off, and each client toured them all: 4,000 clients made 11,032 handshakes in a stall of 3 s.

The root of both is that a client with one connection cannot tell a bad gateway from a bad cell. Nor can a gateway that hears nobody.

## The options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Dial sooner | 13,000 clients of one gateway would need seconds for their handshakes, and every short stall would start that. |
| Send each overdue call through a second gateway too | In a stall or on a starved machine every call is overdue, so a budget is spent on copies that cannot help. Each copy of a write also turns a later refusal into an unknown outcome. |
| Send the oldest overdue call as a scout | It may be slow by itself, as a heavy write is. Its copy is then answered from the retry record at once, and seems to prove the other gateway better. |
| Try only the spare with a small read | When writes are slow everywhere and reads are not, the spare always wins. |
| **Keep a spare, and race the same small read through both** | It costs a second connection for each client, and one more round trip before a move. |

A move repeats only the overdue calls, from a credit of one for 16 answers, which halves every 5 s so that a quiet client cannot hoard it.
A call still waits for only one attempt. An earlier one makes a write unresolved for good, which is the rule that a broken connection
already had. So nothing new had to be proved about refusals. Of a late answer only a success is taken.

A reader of the design found three things. Holds and retentions are followed by writes without an ID, so they are not repeated while their first gateway may be at work.
Spares would have halved the clients that fit a name's quota, which was doubled. And a trial that is refused as an overload must move nobody, or all would go back and forth together.

## The figures

4,000 operations a second on four cores, which were 88% busy. Old and new ran alternately. These are the p99 of the worst second, in ms.

| A gateway is | Before | After |
|---|---|---|
| killed | 45, 22, 40 | 17, 32, 41 |
| paused | 532, 504, 506 | 40, 59, 73 |
| cut off | 1,081, 1,032, 1,073 | 61, 48, 41 |
| The run's worst 5-second window | 967, 926, 950 | 30, 32, 34 |

None had a refusal or an unknown outcome. With 2,000 clients, a pause of all monitors for 3 s made 2 new connections.

## What it costs

If a client's gateway and its spare are both cut off, while both answer pings, it finds a third only after 5 s, where it took 1 s. That is the price of making no connection in a stall of 3 s.
A write without a session now waits for a paused gateway until its patience ends, where it was given up as unknown after 0.5 s.

## Later runs

A gateway that could not send, and one that could not receive, cost 39 and 47 ms in the worst second of one run, with no error.

A drawn workload at 15,000 a second, on 300 connections and two cores, swamped the generator too, whose lag was 2 to 7 s. The old client got 7,193, 4,512 and 6,580 answers a second, and the new one 5,735, 6,918 and 8,563.
One run of the new had 16,591 requests that were unknown or took over 10 s, in place of refusals. The report does not say which.

At 4,000 a second the same two cores were 96 to 99% busy, and nothing was refused. These are the worst windows, in ms.

| Measured from | Old client | New client |
|---|---|---|
| 2 s after the start, while spares are being made | 168, 107, 134 | 264, 326, 182 |
| 14 s after | 72, 68, 172, 101, 117, 84 | 110, 53, 115, 79, 76, 258 |

So a crowd that starts on a starved machine is slower at first, probably by its second handshakes. After that the runs differ more among themselves than the clients do.

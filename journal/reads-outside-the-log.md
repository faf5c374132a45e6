# Reads outside the log

## The problem

A read was ordered like a write, and so waited for four syncs: the Raft save under way and its round's own, and then the journal's
sync under way and its batch's own. A trace showed reads and writes waiting alike, 10 ms at the rated load and 2.3 ms alone.

## The protocol

1. A gateway sends a bundle of reads with the digest of its calls. Each attempt has a fresh ID.
2. The leader *places* it after its last committed round, and sends it in each seat's stream between that round and the next.
   It places only once it has committed a round of its own, on a log that has passed its check, and never while it lacks a majority.
   It waits for the next round if the last is a leap, or if a holder's tenure begins after it, since no machine has that view.
3. Beside that it sends the followers a `LeadCheck` with its term and a new nonce. An admitted follower that is in that term
   answers at once, from memory. Both messages pass the filters of Raft's own, and each monitor counts once.
4. Once a majority has answered a check that was sent after the placement, the leader sends the gateway a `Confirmation`, which names the bundle, the round and its hash.
5. A seat keeps the view of its newest committed round until the next has been executed. It answers from that, without its journal, and signs.
   The signed question is the gateway, the bundle, the round, its hash and the digest of the calls.
6. The gateway releases two matching ballots of different variants only if they bear its own digest, and match a confirmation from the monitor that it sent the bundle to.

**P3.** A write that was acknowledged before the read began is in a round that some leader has delivered. If that is this leader or an earlier one, it is
no later than the placement. It cannot be a later one: that would have needed a majority's votes before the bundle arrived, and a majority has said since that it was still in this term.
No clock is involved. A read shows only committed rounds, so nothing that it shows is ever undone. Such a round may be in no journal yet, but `recover` takes it from a monitor's log.

**A lie.** An honest answer depends only on the signed question, so three statements prove a lie offline, as before. A ballot with another hash or digest answers
another question, proves nothing, and counts as missing. The judge can tell from the question that the dispute is about a read, which no replay repeats, and the two that won are audited as suspects.

**Withholding and lagging.** A placed read has a round, so the gateways' receipts count it as they count any reply. A seat votes on a round only once it has answered the
reads that were placed before it. So one that reads slowly votes late, its window closes, and it is spared the reads that their gateway has answered, but for one in sixteen drawn by the leader.
What is done is always the gateway's word. A seat that subscribes again is sent the placements from its last round on, so none is lost with a link.
The same order keeps the store from passing a view: a checkpoint is made only once all older views are released, and may hold the round of the one that is kept.

**The follower's clock.** The answer to a check bears its sender's time of day. A write that waits to be dated takes that, from another machine, as it would a gateway's.

**A mixed cell.** The leader places and checks only under rules 6, when every node is known to have these messages. Until then, and for a bundle without a digest, reads go into the log as they did.
A gateway needs no mode: an honest ballot on a placed read bears the digest, and one on a logged read does not.

## What a review on paper changed

| Break | Cure |
|---|---|
| A liar leaves the digest off an honest answer, so that the pair passes for a logged read and needs no confirmation. | Ballots match only if their digests do. |
| An answer from before a machine's pause dates a write that came after it. | Only the answer to a check that was sent after the write counts. |
| A paused gateway, or one write that a backup holds, leaves reads "in hand" and closes the shared window. | The gateway's word is about reads alone, and a read is also done once a later round is settled. A round is due after each `RoundWeight` of reads. |
| Both followers' disks hang. They answer checks from memory, so reads pass for ever at a frozen time, and `status` says that all is well. | Reads are refused after 2 s without a commit. So a hung *majority* does stop them, as does 0.7 s without two seats' votes. |
| A reply is asked for again before it was first sent, is then lost, and is never asked for again. | The leader asks only through the round before the seat's last vote. |
| A check is lost with a link. | It is repeated each tick. |

The first plan numbered the placements, and counted a seat's debts by that number. That needed a second account in the gateways, the leader and the
seats. Holding a vote back until the earlier reads are done lets the account by rounds serve for both. We also moved the judge's due date for
replies one round later, and took it back: it gave every liar 50 ms more, and an omission of one round's reads lapses before it can cost a seat.

## Measured

All figures are from one build, with a switch for each design (19b5b3e5, "monitor: try confirming the lead before a read, and reading on two seats"), run in turn three times.

On a quiet machine of 32 cores, with `leases` at 120,000 a second, a million files and no faults, for 10 s. Some runs met a busy host.

| Design | Read p50, ms | Read p99 | Write p50 | Cores |
|---|---|---|---|---|
| Reads in the log | 10.4, 11.3, 10.5 | 21.2, 21.8, 20.9 | 10.2, 11.1, 10.4 | 16.4, 16.6, 16.1 |
| **Confirmed beside the read, three seats** | 5.8, 6.0, 5.8 | 12.3, 12.7, 12.6 | 8.6, 8.9, 8.5 | 16.0, 17.1, 15.8 |
| Confirmed before it | 6.3, 6.5, 6.7 | 13.5, 14.0, 14.4 | 9.1, 9.3, 9.7 | 16.3, 16.8, 17.2 |
| Two seats | 6.7, 6.2, 7.3 | 19.5, 16.9, 21.4 | 9.0, 8.3, 10.1 | 16.4, 14.9, 17.4 |
| No gap between batches | 5.7, 5.5, 6.9 | 12.2, 12.2, 16.1 | 8.8, 8.4, 11.8 | 17.1, 16.3, 18.6 |

That misses the aim of 3 ms. Of a read's wait, 2.2 ms are in the generator, the client and the gateway's front, 1.8 in the seat, 1.3 on three hops and 0.4 at the leader. The confirmation adds 0.04.
In the seat a read first waits for its round to be executed, and only then is planned. Not tried: planning it meanwhile, and placing it after the last round that had been delivered when it arrived.

In the next table, the cell and its generator had four cores of a machine that was overloaded by other work. They were full at 10,000 operations a second of `browse` with 50,000 files, on new seeds, and
the same design's median varied threefold. So each read's median is given beside that of the same run's writes, and only **the ratio** is steady. No run had a refusal or a violation.

| Design | Under load: read / write, ms | Ratio | Lone: read / write, ms | Ratio |
|---|---|---|---|---|
| Reads in the log | 20.7 / 20.7, 18.4 / 18.3, 26.6 / 26.5 | 1.00 to 1.01 | 2.22 / 2.80, 2.01 / 2.62, 2.08 / 2.67 | 0.77 to 0.79 |
| **Confirmed beside the read, three seats** | 6.3 / 11.6, 20.6 / 43.0, 13.1 / 24.8 | **0.48 to 0.54** | 0.57 / 1.58, 1.85 / 5.44, 1.45 / 3.42 | **0.34 to 0.42** |
| Confirmed before it | 13.4 / 23.3, 9.1 / 15.9, 11.6 / 20.2 | 0.57 to 0.58 | 1.06 / 2.59, 0.63 / 1.70, 0.83 / 2.10 | 0.37 to 0.41 |
| Two seats | 13.4 / 21.0, 11.6 / 19.6, 13.4 / 19.1 | 0.59 to 0.70 | 0.94 / 2.35, 1.25 / 3.20, 1.20 / 2.96 | 0.39 to 0.41 |
| No gap between batches | 7.4 / 15.0, 13.7 / 28.3, 9.1 / 17.9 | 0.48 to 0.51 | | |
| Every check to both followers | 6.1 / 12.0, 14.1 / 27.0, 8.7 / 15.5 | 0.50 to 0.56 | 0.85 / 2.30, 1.81 / 4.77, 1.13 / 2.77 | 0.37 to 0.41 |

**Before or beside.** Confirming first needs no message to the gateway, but adds the monitors' round trip to each read. That was about a tenth of the wait under load, within the noise for a lone read,
and would be the whole distance between sites. Beside is chosen.

**Two seats or three.** In the trial the third was sent one batch in sixteen, and a gateway that had no majority after two ticks sent the bundle again for all three.
It cannot simply ask the third, which no longer has that view. So a lie costs a retry and leaves no evidence, unless it falls in the sample. The read also waits for the slower of two
seats, and not for the second of three: its p99 was 0.84 to 1.22 of the writes', against 0.61 to 0.67. Three is chosen.

**The gap** of 0.7 ms between batches, while the seats have reads in hand, saves about a core at the rated load, for 0.2 ms or so of a read's wait. Without it three gateways can
submit 7,500 times a second, and each batch costs three signatures and a dozen messages. **Asking one follower** showed no effect on the wait, and saves two of those messages.

**Slow disks.** With every sync 150 ms slower, at 6,000 a second, reads had a median of 2.4 to 5.9 ms in each second, and writes one of 520 to 560 ms. Nothing was refused. That was one run.

**The follower's clock.** On three machines, with `leases` at 1,500 a second, a write's mean time at the leader was 3.5, 3.5 and 9.2 ms without checks, and 1.0, 3.1 and 2.7 ms with them.
About a third of the writes come through the leader's own machine. The runs with checks also had their reads placed.

**The simulator** holds each released read to a majority's answer to a later check, and catches a gateway that skips the confirmation within three seeds. Its clients are too few to have
two checks under way often: a leader that confirmed by the check before survived 20 seeds, and is caught by `TestAReadIsConfirmedOnlyByACheckThatFollowsIt`.

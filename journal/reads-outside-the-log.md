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

# Signed replies

**The problem.** A dispute was a gateway's word, so one gateway could have every store wiped ([custody](custody.md)).

| Option | Cost | |
|---|---|---|
| Sign each reply | 19 µs for each bundle in each seat | Too much when bundles are small. |
| Settle disputes by votes alone | None | Votes do not cover reads. |
| A Merkle root for each message | One signature, and a path in the evidence | The smallest evidence, and the most code. |
| **A list of digests for each message** | One signature, and 64 bytes a bundle | Chosen. It is an ordinary statement, so the evidence needs no new form. |

Hashing and signing a message of four bundles and 16 KiB took 40 µs on a shared machine. It is done by the worker that
syncs the journal, and so adds that much to a request's wait. The effect on a cell at full load has not been measured.
A message now holds 128 replies at most, which bounds a statement at 8 KiB. A gateway checks a signature only when a
ballot dissents.

**Framing by true statements.** A gateway could pair honest answers to different questions. So each answer is filed under
its gateway, bundle and round, and all three ballots must answer the same one. It could also submit two bundles under one
name, so the leader never puts both in one round.

**A dissent that proves nothing is silence.** That is one with no true signature, or for another round. Silence leads to
a probe, and the monitor takes only a signed answer to a probe, for the right round. A liar that answers probes truly and
signs nothing else keeps its seat, as one that withholds all but probes always could. Taking a gateway's word for
that would let one gateway empty the seats.

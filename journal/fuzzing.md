# Fuzzing the decoders

A compromised executor has a valid key, and writes its own files. So bytes that pass a signature or a
checksum can still be hostile, and a fuzzer that stops at either tests nothing. The targets therefore repair
checksums (`reseal` in `wal`, package `waltest`, the progress file's digest) and sign what they forge. Most
also assert what the decoder's user takes for granted, and not only that it does not panic.

`make fuzz FUZZTIME=10m` runs them all in turn. `make test` runs their seeds and past findings.

## The runs

2027-01-04, one worker each at the lowest priority, on a shared and very busy machine. Each ran for ten
minutes, and `FuzzHostileExecutor` for twenty. The two with findings ran their ten minutes after the fixes.

| Target | Input | Executions | Found |
|---|---|---:|---|
| `api.FuzzCodec` | gRPC frames | 3,574,451 | |
| `gateway.FuzzPipeline` | a client's stream | 3,185,940 | |
| `meta.FuzzRequest` | requests | 26,973,855 | |
| `meta.FuzzCall` | calls | 22,620,548 | |
| `meta.FuzzReply` | replies | 24,259,388 | |
| `link.FuzzDecode` | one frame, executor to monitor | 6,449,666 | |
| `link.FuzzFrames` | a link's bytes, between any kinds | 2,248,690 | |
| `sim.FuzzHostileExecutor` | scripts of signed forgeries, to a live cell | 2,894 | |
| `record.FuzzBatch` | batches of changes | 1,374,796 | |
| `wal.FuzzSegments` | a log's files | 18,312,449 | 1 |
| `raftlog.FuzzOpen` | the Raft log's records | 7,044,359 | |
| `executor.FuzzJournal` | a journal's records | 5,949,603 | |
| `checkpoint.FuzzShelf` | kept checkpoints, through recovery | 5,415,764 | |
| `checkpoint.FuzzProgress` | a resync's progress file | 8,274,861 | 2, 3 |
| `checkpoint.FuzzParts` | a checkpoint's parts | 7,818,089 | |
| `checkpoint.FuzzRange` | a range, from its sender or its witness | 9,847,963 | |
| `format.FuzzRead` | a backup's frames | 14,681,357 | |
| `backup.FuzzTree` | a backup's records | 357,112 | |
| `pki.FuzzIdentity` | the identity in a certificate | 7,756,558 | |
| `pki.FuzzCredentials` | certificates and keys | 4,631,243 | |
| `cluster.FuzzPlan` | the cluster file | 785,727 | |
| `cluster.FuzzLayout` | the layout | 755,217 | |
| `client.FuzzConfig` | a client's configuration | 581,496 | |

Later that day the targets whose code had changed ran again, and `FuzzDifferential` for the first time here: ten minutes each, side
by side on one core each of the same shared machine. None found anything. `link.FuzzFrames` and `link.FuzzDecode` were left out for
want of cores, although the messages had gained fields.

| Target | Input | Executions |
|---|---|---:|
| `api.FuzzBareReader` | bare frames | 4,780,064 |
| `gateway.FuzzPipeline` | a client's stream | 3,130,602 |
| `client.FuzzGatewayFrames` | a gateway's stream (new) | 2,911,263 |
| `link.FuzzPass` | the pass in a hello (new) | 6,507,338 |
| `pki.FuzzCredentials` | certificates and keys, with a rotated trust | 5,283,594 |
| `cluster.FuzzLayout` | the layout | 1,163,682 |
| `checkpoint.FuzzParts` | a checkpoint's parts | 11,483,383 |
| `checkpoint.FuzzRange` | a range | 11,167,073 |
| `sim.FuzzHostileExecutor` | scripts of signed forgeries | 1,907 |
| `variant.FuzzDifferential` | rounds, to all four variants and the model | 2,886 |

## Findings

All three came in the first runs, within seconds. Each needs a file with a right checksum that no node writes, so none could be
reached over a link. They are kept in `testdata/fuzz` of their packages.

1. After a segment numbered 2^64 - 1, the next was numbered 0, which means "no header". Records synced to it
   were gone at the next start. The log now refuses to open.
2. A missing span that began among the inodes and had no end made the estimate of a resync's progress panic.
3. Spans out of order were accepted, and checkpoints were then applied to keys that the store still lacked.
   Such a file is now damage.

One more came from reading, and the fuzzer missed it: nothing bounded the counts in a cluster file, so a
mistyped one would have been laid out node by node. `cluster.Local` now refuses it.

## The hostile executor

One execution is a simulated cell. For 2.5 s every executor of one variant follows the fuzzer's script of up to
32 moves: a volley of 24 forgeries of one kind, or the forging of half of its own messages of a kind from then
on. A forgery is a real message, its own or an overheard one, with fields altered and the fuzzer's bytes
decoded over it, signed again. Once in a script the leader may be killed, or an honest executor wiped. The
kinds and their recipients are whatever `node.Admit` allows. The simulator's oracle watches throughout, and
the cell must then return to full health, which is how a wedged node would show.

It found nothing, so it was tried on six planted bugs, with its seeds alone: no bound on a vote's round, none
on a part's offset, an odd number of timers, a complaint's signatures unchecked, a checkpoint's digest
unchecked, and a range's. It caught five. It missed the range because no range was ever asked for: in a young
cell a wiped executor catches up from checkpoints. Now a script with a wipe waits 12 s first, and catches it.
The run in the table is of that version.

At two or three executions a second, coverage guides it little. It is nearer to a random search than the others.

## What went wrong, and what is left

- With one worker, minimizing each new input for 5 s took most of the time: `FuzzLayout` made 5 executions in
  20 s, and 48,000 in 40 s with a limit of 20 tries. `make fuzz` sets that limit. The runs of `api`, `gateway`,
  `meta`, `record`, `FuzzDecode` and `FuzzRead` had the 5 s, which cost `FuzzBatch` most.
- Messages from monitors, gateways and wardens are decoded, but no forged one reaches a live node: they are trusted.
- No target reads a variant's own files, or the JSON that `ledgerline evidence` is given.
  `variant.FuzzDifferential` tests no decoder, and was not part of the first runs.

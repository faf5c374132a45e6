# What sent a new reader back and forth

A reader who had written none of the code followed one write, one lease expiry and one ejection through it, with
[the architecture](../docs/developing/ARCHITECTURE.md) for a guide. The variants were left closed.

| What sent me back | What I did |
|---|---|
| The guide had no previews, had each round voted on at once, and did not say which transport a request takes. Its table listed four folders twice. | Rewrote the three walks, with a file or a function for each step. |
| It and three comments said that every new key is a new incarnation. A rotation of keys keeps the incarnation. | Corrected all four. |
| `state.Standby` was asked about actives, and held no standby: only what was decided against an executor. | It is `Sentence`, the warden's word for it. |
| A probe was a bundle in the judge, and a question to a clock in the leader. Nothing said what the first was for. | The second is `ClockProbe`. The first has a `probe.go` in the voter and in the judge. |
| `announce(withHistory)` read `l.history`, which was not that history but the kept rounds. | Those are the `past`. |
| `process.Host` was not the executors' host, but what any actor is made from. | It is `Kit`. |
| In a seat, `commit` took a round, marked a step and synced the journal. | `extend`, `commit` and `flush`. |
| The judge's `checkpoints.go` also held polls, complaints and trimming, and `late.go` the tenures and probes. Who is `present`, `current` or can be spared lay in two files. | A file for each. Likewise in the leader, the seat, the voter and the gateway. |
| `findLate` compared sentences of English to choose a deadline, and a metric searched for one that the judge words. | Named constants. |
| Which requests are urgent was written out three times, and a reply that is only a code five times. | `Op.IsUrgent` and `Code.Reply`. |

Ten seeds of the simulator print the same traces before and after the changes to the monitor, the voter and the
seat. `deadcode` found nothing that neither a program nor a test calls. Outside the variants and the generated code,
a search for repeated runs of six lines found mostly imports and declarations of the same shape.

**Left as it was**
- A `sleep` that a context can end, and a `signal` that never blocks, are each written in four packages. They are a
  few lines long, and a package to hold them would be a `util`.
- A *keeper* keeps a store in `checkpoint` and a process in `warden`; a *lane* is three things in three packages; and
  a *certificate* is a checkpoint's or a key's. Each is plain within its package.
- The reference model repeats the tags of `meta/reply.go`, since it encodes its replies by itself.
- The gateway polls its bare connections by hand. [many-connections](many-connections.md) says why.

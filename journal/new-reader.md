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

## An administrator's first day

A second reader, a model that had seen no source, followed the manual of 0.5.0 in a fresh clone, and made the slips that a person makes. The machine's load was 110 to 320, so no time was judged.

| Walked | Result |
|---|---|
| The README's cell; `make release` for amd64, and its archive under a prefix | As written. |
| `put`, `get`, `find`, `du`, `verify`, the trash, a vault, quotas, a user's certificate, the mount, and the Go and Python examples | As written. A `put` and an `export` that were interrupted left nothing behind that a second run did not mend. |
| A manifest in UTF-16, a client's folder with byte order marks and CRLF, and 26 variants of a cluster file | None was misread. |
| Three wardens on loopback. One was killed and replaced, with `--apply` interrupted once. | Healthy again. |
| Two of the three lost with their disks, and `recover` from the third | `get` and `diff -r` found both deposited trees whole, and `verify` read 337 files. |
| A backup, restored on one machine and on three | `verify` read 967 and 337 files, and none was bad. |
| Three machines of 0.4.0 with files of 60 MiB, a vault, a held hard link and a default retention, upgraded through an interrupted `switch-rules 6` | All 18 files were whole, the locks held, and the second link's path had become protected. |

The upgrade took four tries, through faults of my script. In the first it restarted the wardens on folders that did not exist. In the next two, its time limits of 20 s and 200 s cut off the filling of the cell
through the mount of 0.4.0, with some 330 files. So the last had few files.

No data was lost, and no answer was wrong. These things stopped or misled me, worst first:

| What happened | What I did |
|---|---|
| With a machine lost, `deploy --apply` with a mistyped `--dir` printed the wanted layout and exited 0. It had made a new cluster, and the real one stayed degraded. | `--apply` refuses a folder with no cluster. |
| With two machines of three lost, `status` said only that it waited. The alert's guide said "No command replaces a majority", and the recovery page applied only if `status` named `recover`. | All three now lead to the recovery. The alarm names the page and not the command, since a mere partition raises it too. |
| `cert issue bob --out ada` replaced Ada's key in silence, and the same worked on the administrator's folder. After `cert revoke ada` her folder still got in, as Bob. | It is refused. This breaks a script that reuses one folder, so the changelog says so. |
| A restore whose contents had not been copied passed the page's last step, `fsck`, with no problem. Only `up` warned. | The steps end with `verify`. |
| `host = "db1:7000"` was accepted. A setting at the end of the cluster file was an "unknown field". | The first is refused, and the second says where settings go. |
| `ls -lh` printed the help and exited 0. `find -name` complained of the letter n. `backup` and `restore` led to no command that does that. | `-h` is as in `du`, and the others name what was meant. |
| Ctrl-C gave "context canceled". A wrong `--machine` gave only a missing `deputy.pem`. An early `switch-rules` said that "no warden attests". `put FILE /dir` wanted "a path of its own". | Each says what happened, or what to do. |
| After the switch, the `collect` of 0.4.0 says that the cluster has forgotten contents. | That program cannot be changed, so the upgrade page explains it. |
| A new user's folder is readable only by root, and with a folder store she cannot `put`. The example for `fstab` used the warden's folder. | The pages say so, and the example has its own folder. |

**Left as it was**
- A second `ledgerline mount` on a directory stacks on the first, as Linux's own mounts do.
- Just after a `close` had failed with `ENOSPC`, `ls` on that mount still showed the unsaved size. A second later it showed 0.
- A user who runs `quota set` on her own directory is told to "use the owner's or an administrator's certificate". That advice goes by the error's code alone.
- `status` says healthy for a cluster with no content store. `put` and `verify` say what is missing.

I also compared the manual with that of commit 96ebafb8, from before it was sorted by reader. No limit had been lost. One step had been weakened, that wardens must be restarted before the next release,
and one explanation had been garbled, that of a demoted monitor. The changelog had lost the reasons for ten of its breaks, and the remedies for three. Those are back.

Not walked: the Debian package's installation, systemd, `fstab`, a bucket, the Node example, `make demo`, several cells, and going back to 0.4.0.

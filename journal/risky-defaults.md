# Defaults that could mislead, lose or leak

A review of 0.6.0 listed twenty. This page says what became of each, and argues the five that have no other file.

| Default | Outcome |
|---|---|
| A mount that hears no `syncfs` saved at each write. | [Changed](a-mount-that-hears-no-syncfs.md) |
| `undelete` exposed a private file; walks missed a mover; vaults locked parts or shortened periods. | Changed, by [rules 8](rules-8.md) |
| `hold` on a directory left its files free. | [Refused](bugs/a-hold-on-a-directory-left-its-files-free.md) |
| `store set` on a bucket; `collect` beside a clone; `export`; `import` without a sum | [The first is changed, and the others stay](risky-defaults-of-the-store.md) |
| `cert revoke` from afar; a warden that is not root; plain `admit`; a copied deployment folder | [The first is changed, and the others stay](risky-defaults-of-operations.md) |
| The console and metrics; an upgrade without `switch-rules` | [Changed in part](risky-defaults-of-monitoring.md) |

## A gRPC client that skips the check of the host

Every node's certificate was valid for a server, since nodes accept links. So a client that verified the chain and skipped the host, as people do to get past a mismatch, would have taken a compromised executor for a gateway.

Links never looked at a certificate's extended use, in 0.6.0 either: they go by the role in its URI. So only a gateway's now has that use, and a mixed cell still connects. `pki.TestOnlyAGatewayPassesForAServer` failed before.
Certificates from before stay as they are until a rotation. A client that verifies nothing cannot be helped.

## Nothing schedules `verify` or `collect`

Both need an administrator's certificate and the store's strongest keys. No node has either, on purpose: a machine that runs executors could then destroy contents and lift holds. So no node can run them unasked.
`up` has both, but `collect` by default would be the riskier choice there, since it is `up`'s folders that people copy, and a clone that has not opened the store cannot be noticed. Reading a whole archive back also costs money in a bucket.

What a safer default needs is a timer on the administrator's machine, which somebody must point at a certificate, and a `status` that says when either is overdue. Neither is built yet ([what remains](what-remains.md)).

## No quota, and anybody may make a volume

The cell already bounds what it can measure: each user's metadata follows the executors' free room. It cannot see the store's size, which for a bucket has none, so any default limit of bytes would be a guess.
Too low a guess refuses an archive's first deposit, and too high a one protects nothing. A full store loses no data: saves fail with `ENOSPC`, and `collect` now frees it.

A root of mode 0755 would stop users from making volumes, and so from getting past a quota on an existing one. But they would be counted with the root, which `quota set /` already limits. It would also break every program that follows the manual's first steps with a user's certificate.

## A lock on a directory

Linux sends a FUSE file system no request for one, so the mount can neither share it nor refuse it. That is the limit K37.

## Feeds keep only the latest events

To keep all would let one stalled reader fill the executors' disks or stop writers. A reader that has missed any gets `CURSOR_EXPIRED`, so nothing is lost in silence. A record that drops nothing needs an archiver and a rule that refuses writes, and is a feature of its own.

# A program for the trusted nodes

## The problem

Monitors, gateways and wardens were one program with the commands and the mount. So the `init` functions of FUSE, S3, YAML and cobra
ran in the voter, and a flaw in any of them could have lied for it. The published count did not show this. It came from a list
of folders in the Makefile, which gave 35,692 lines and had missed `core/quorum`, the voting rule itself. Nor did folders show trust:
`core` imported `daemon/disk`, `daemon/pki` and `tools/backup/format`, and the warden read its orders with `tools/deploy`, which links the client.

## What changed

All figures are from `go list -deps`, without tests or our generated code.

| The voter's program | Our lines | Other modules | Their lines | File |
|---|---|---|---|---|
| `ledgerline`, just before | 64,075 | 40 | 307,215 | not measured |
| `ledgerlined` | 36,096 | 21 | 208,115 | 27.5 MB |

The moves gained no line by themselves; they let a test state the direction. The file system's interface went to `core/disk`, and the real
folder became `daemon/osdisk`. The backup format went to `core/backup/format`. A machine's orders went to `daemon/orders`.
We expected to move the checking of certificates too, but `core` used just one constant of `pki`, which is now `core/incarnation`.

The executors' host adds nothing to the count, since `daemon/process` links it into every node. The voter could be rid of those
4,600 lines, but they would be trusted all the same.

## Choices

None of the alternatives was built.

- **`ledgerline` becomes `ledgerlined` by `exec`** for `warden`, `node` and `confine`. A child process would have had another number and its own
  signals. A warden of 0.4.0 watches and starts only `ledgerline`, so that keeps its stamp, and refuses a daemon whose stamp differs: the warden would attest
  the wrong rules. The `exec` is in `init`, because only the first thread has the signal that ends a node with its warden.
- **`up` is still its cluster's warden.** It also serves the console and sets the store, and holds the authority's key for them. A second process
  would have taken nothing from what `up` can do. Its monitors, gateways and launchers are `ledgerlined`.
- **The systemd unit still says `ledgerline warden`.** `deploy` may be upgraded before the machines are, and that line works with both releases.
- **The way back has no code.** The old `ledgerline` has all three commands, so it is installed under both names. If that is forgotten, a new warden
  keeps its monitors and gateways on the new release until it is restarted, and `status` shows both releases.
- **The daemon parses its four flags with the standard library**, which keeps out cobra and pflag.
- **The test has a ceiling of 48,000 lines**, and does not compare with the document. An exact figure would fail on every change.

## Checked with real programs

A cell of 95de1ea with 12 nodes took the new programs under its old warden in 14 s. All stayed in the warden's process group, and all ended
when it was killed. The new `up` resumed the cell, and went back to the old programs in 14 s. That last step, under a new warden, was a single run and has no test.

## A surprise

`deptest` guarded four storage engines that nobody links. The rule that replaced it, that no two variants link one module, failed at once:
`lsm` and `pagelog` both link `klauspost/cpuid`, through their different hash libraries. It only reports the processor's features, so it is
allowed by name, and SECURITY.md now lists it among what variants share.

# Packaging, and a default cell without an alarm

There was no way to install Ledgerline but to copy `bin/`, and the first `status` of every new cell showed an alarm.

## One tree, three ways to install

`packaging/stage` lays out one tree, and one script installs it. The archive is that tree with the script, `make install` runs the script, and the package is its result under `/usr`.
So the three cannot differ. GoReleaser, nfpm and debhelper were not tried. The first two would leave `make install` as a second list of files, and debhelper by default restarts a service on upgrade.

A warden's nodes end with it, so an upgrade by a fleet's package manager would then stop every machine at once. The package restarts nothing, and leaves the turns to the wardens.
With four wardens on one machine, `dpkg -i` of the same release renewed all 15 nodes in 14 s. Each look at `status` showed three seats voting, and 396 of 396 writes succeeded.
The archive's installer took such a cell from 0.4.0 to 0.5.0 in 15 s, also with no failed write. Each was one run.

| Question | Options | Chosen |
|---|---|---|
| The files' date | The commit's needs git. A constant is dangerous: a warden knows a program by its inode and date, and `tar` can reuse an inode. | The date in the package's changelog, which differs for each release. |
| The unit's path | One fixed path breaks either `/opt/ledgerline` or the package. `ExecSearchPath` needs systemd 250. | `env PATH=…` in the copy that `deploy` writes. The installer puts its own path in place of that. |
| `sudo make install` | Always building fails where root has no Go, and never building installs stale programs. | Build only if a source is newer. |
| The lab | It started every cell from the test builds, which must not be released. | Without faults it uses the released programs. With faults it refuses, since those would ignore its orders and pass. |

Two builds gave the same four files. One was root's, in a clone. The other was an ordinary user's with empty caches, in a copy without git, with another umask and time zone, and with `GOFLAGS=-tags=faults`.
That one took 112 s on six cores. Each file has 42 to 46 MB.

Packing the real programs cost a test 24 processor seconds. So the tests pack stand-ins, and run their cell from the installed tree, for 5 s each.

## arm64

It compiled unchanged, but that says nothing of a seccomp filter. Under `qemu-system-aarch64` with Debian's Linux 6.12, `TestEveryEscapeFails` passed as root and as an ordinary user, and a cell stored and verified a tree.
A first run, on Linux 6.1, passed the rules' fingerprint test but had to skip the escapes. It also failed one test because the guest had no `/etc/hosts`,
and a `put` ended with `OUTCOME_UNKNOWN` while a compiler shared the emulator's cores. No real arm64 machine was used, so its weaker ordering of memory is untested.

## The alarm

It named equal shares of the processor, and for an ordinary user also the private root and the separate user.

| Option | Why not |
|---|---|
| Equal shares by default | They need a session for each node, which takes the nodes out of the process group of `up`. Scripts stop a cell by that group. Inside a control group the alarm would stay anyway. |
| A control group for each node | `up` would have to change the machine's hierarchy, which an ordinary user often may not. |
| A private root in a user namespace | Some distributions forbid those, and it gives no separate user. |

No answer's correctness rests on those three, so they are now listed as further hardening. Every other missing measure is still an alarm, and so is one that the program does not know.

## Python

The guess was that Debian's `python3-grpc-tools` would do. It is version 1.14, which lacks `protos_and_services` and refuses proto3's `optional`. The example runs `protoc` with Debian's plugin instead.
Python's gRPC offers no callback in which to check the role in a certificate, so the example relies on the check of the host, which only a gateway's certificate names.

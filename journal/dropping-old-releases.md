# Dropping the releases before 0.6.0

## The problem

Release 0.6.0 served rules 5 to 7, and met the nodes and clients of three releases. Four known bugs could not be fixed, because the fault lay in a program that was already released:
[J14](bugs/J14-an-old-collect-that-is-running.md), [J24](bugs/J24-a-gap-in-the-terms-was-missed.md), [J37](bugs/J37-an-old-fsck.md) and [RK3](bugs/RK3-a-copy-outlived-a-time-under-the-last-release.md).
The trusted code also had two ways to read, a kind of membership that nothing made any more, and a gateway that recognised one old command by the order of its requests.
All three releases spoke link protocols 3 and 4, so no link could tell them apart, and the fallbacks had gone into the actors.

## What was chosen

0.7.0 serves rules 7 and 8. It speaks link protocols 4 and 5, whose frames are alike: the number alone says which release a peer runs. It reads all that any release has stored, and imports every backup.
Protocol 4 is also that of 0.5.0. Its nodes stay out because they exit at the first round of rules 7.

### Which cells are refused

Rules 7 in the log are not enough. A seat or a replay may start from any checkpoint that the log has not been trimmed past, about 12 behind the newest, and would be sent rounds that no variant can execute now.
And a program that calls `SwitchRules` itself can reach rules 7 with the migration undone, which this release could never finish. So a cell is *brought forward* only when its rules are 7 or later, it is not migrating,
and the first round after its trimmed checkpoint has such rules.

| Way to tell that a round of rules 6 could be replayed | Why not |
|---|---|
| The rules of the newest certificate | Rearguards and lagging seats start earlier. |
| The rules of the trimmed checkpoint | The first checkpoint always names rules 4, so every young cell would be refused. |
| Any such round in the log | The log is cut only at every eighth checkpoint, and those older rounds are never executed. |

The step for an operator is to let 0.6.0 run: an idle cell goes on cutting checkpoints, and a healthy one trims within seconds. The message says a minute.

### An older cell, or a stale copy?

A disk that is rolled back is a covered fault, and may go back to before the switch. Its folders then look exactly like those of a cell that was never switched, which must be refused untouched. Nothing on that machine can tell them apart.

| Option | Outcome |
|---|---|
| Refuse whatever looks old, as 0.6.0 did for rules 4 | A machine that is restored from a snapshot never returns without an operator. |
| Start the monitor, and check once it has caught up or leads | In a rolling upgrade of a cell that is not ready, the first monitor would seem to be back for a moment, so the warden might restart the second. It also writes to the log. Rejected on paper. |
| Let the warden go by the leader's view | A view does not say what could be replayed. And after a power cut there may be no leader until the stale monitor is back. Rejected on paper. |
| **Let the warden wait for any monitor to say that its own log has been brought forward** | Chosen. It is one flag in an answer that monitors give with or without a leader. |

A warden that has all the cell's monitors refuses at once, and any other after 10 s. A monitor that started blank or stale checks again before it leads.
The warden now reads its monitors' logs, so its package links the Raft library, as its program always did. Another price: monitors of 0.6.0 do not set the flag, so a stale machine with the new programs waits until one other monitor has been upgraded.

### Older clients

The clients of 0.4.0 and 0.5.0 never print what a gateway sends them in words: they drop a frame of `KindFailure` unread. Only two things reach their users, a TLS alert and the kind of an unexpected first frame.
So `ledgerline/1` is simply not offered, which gives "no application protocol". A pipeline without a receipt gets the reason in words, for the programs that follow the protocol's description, and 0.5.0 says "its first frame is of kind 4".
The manual lists both. Putting the reason into the list of cells was considered, and dropped: the old client would have kept it as a cell's name. This release's client prints a first frame of `KindFailure`, so the next refusal can be read.

### The links with the variants' former names

The first guess was that these could all go, since a warden of 0.6.0 falls back on the current name. But it looks only once, when it takes a node on, and prefers the former name. If an installer then removed the link,
it could neither upgrade nor restart that executor. So a release still installs the four links. The new warden uses only the current names, so the next release can drop them. `make build` no longer makes them.

## What was kept

- A recovered log still begins with an empty entry, though the mark for which that made room is gone. Machines of both releases must install the same log.
- A demotion in a stale log is read, and changes nothing. Every leader since 0.5.0 has undone it.
- The monitors' state still follows the migration's flags, which the refusal needs, and counts the reads in old rounds.

## Tests

Several tests of today's code ran under rules 5 only to make an old state, or sent reads in rounds because their rigs predated placed reads. The states are frozen in `testdata/*.records`, and the rigs now place their reads.
One wrong guess on the way: that a dispute's being about a read could go with the reads in rounds. The control tests showed that their rig had never sent a placed read's digest, so that path had had no test there.

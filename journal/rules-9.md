# Rules 9, and why rules 7 are still served

## The problem

Rules 8 were released with 1270936f. The audit log had been written as an amendment of them, and had changed their fingerprint. Three bugs also needed a change of the rules:
[REC1](bugs/REC1-an-outage-used-up-a-fixed-files-period.md), [OPS12](bugs/OPS12-two-chmods-locked-an-empty-part.md) and [VAR5](bugs/VAR5-an-owner-read-a-closed-file.md).

## What was chosen

The audit log's three operations need rules 9. With that alone, rules 8 have their released fingerprint again, since a cell in which no such operation has run has no audit record.
The three fixes went into the specification, the model and the cases, and from those into each variant, whose author opened no other.

Release 0.8.0 serves rules 7 to 9 and link protocols 4 to 6 for now. To drop rules 7 means deleting fallbacks from the mount, `put`, `undelete` and the walk, all of which were being mended at the same time.
It is left for the next change of the rules, which passes through the variants anyway. That one should also take VAR1, RJ2, M34a and SH5 ([it came](#the-last-amendment)).

## What it costs until then

The random runs have four courses of the rules, and not three. The mount's tests of vaults run under three versions. An upgrade under load is tested from 0.6.0 as well as from 0.7.0.

## The last amendment

Three small rules went through the variants in one pass. The options were weighed by argument.

| Bug | Rule | Why nothing outside the rules would do |
|---|---|---|
| [SH5](bugs/SH5-a-hidden-vault-could-get-no-path.md) | `Rename` with `Hidden` | One of two locked entries must move, and only the rules can allow that. |
| [RJ2](bugs/RJ2-a-merge-and-a-later-mtime.md#the-sixth-fix) | The part *touched* | Two histories that need different answers left the same state. |
| [SIZ4](bugs/SIZ4-VAR1-a-recount-beside-writers.md) | `SetUsage` with `Relative` | To read a figure and then set it undoes the writes in between, so a busy volume never came right. |

These were looked at, and got no rule.

| Bug | Why |
|---|---|
| VAR1 | A count need not wait for a job. A reader can stop at an empty page. To tie `more` and `Missed` to the feeds that a job concerns would take the walk over all links that the job exists to put off. |
| SC2 | A fence that the rules have is enough. |
| M34a | [The fix on paper](rules-8.md#what-was-left-out) needs no rule, and was not built. A mount of 0.7.0 places markers that name no lock, so no gateway can check them. If new mounts wait for those, a stranger poses as an old mount. If they do not, an old mount's late write can land under the next holder. And to refuse them would fail an old mount's every change under another cell's lock. So it ends only when 0.7.0's mounts need not be served. |
| H11 | No executor can know whether a blob was ever stored. |
| S23a, S23b | A request needs the whole way for its vault, account and feeds, so reaching deeper is unbounded work. A bound on depth needs a height in every directory. |
| N5a | The short backlinks that exist would stay, and a bound on the names behind one needs a count in each `Create`. |
| TE4 | The first cell alone has the root's times. |
| J59 | A guard that renames leave alone needs a number in every file, and `collect` must go by it. That of 0.7.0 would take the blob of such a save for dead, and remove it. |
| J65 | Gateways can refuse before the vote. |
| A depositor who keeps touching a file | She could save it again instead, and that is just what a slow writer does. |

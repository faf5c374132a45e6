# Rules 9, and why rules 7 are still served

## The problem

Rules 8 were released with 1270936f. The audit log had been written as an amendment of them, and had changed their fingerprint. Three bugs also needed a change of the rules:
[REC1](bugs/REC1-an-outage-used-up-a-fixed-files-period.md), [OPS12](bugs/OPS12-two-chmods-locked-an-empty-part.md) and [VAR5](bugs/VAR5-an-owner-read-a-closed-file.md).

## What was chosen

The audit log's three operations need rules 9. With that alone, rules 8 have their released fingerprint again, since a cell in which no such operation has run has no audit record.
The three fixes went into the specification, the model and the cases, and from those into each variant, whose author opened no other.

Release 0.8.0 serves rules 7 to 9 and link protocols 4 to 6 for now. To drop rules 7 means deleting fallbacks from the mount, `put`, `undelete` and the walk, all of which were being mended at the same time.
It is left for the next change of the rules, which passes through the variants anyway. That one should also take VAR1, RJ2, M34a and SH5.

## What it costs until then

The random runs have four courses of the rules, and not three. The mount's tests of vaults run under three versions. An upgrade under load is tested from 0.6.0 as well as from 0.7.0.

# J84: a user's removals are refused on a nearly full disk

## Who found it

An independent reading of 5b613b91.

## Why it is no bug

A removal writes a record of the trash, so it takes room and frees none. Beyond half of the reserve, users' removals would use up what an administrator needs to mend the cell.
The refusal names the disks, and has no effect. [QUOTAS.md](../../docs/operating/QUOTAS.md#full-disks) says so. The promise that removals never fail is about a user's and a volume's limits.

## Test

`TestNoWriteOfAUserUsesUpTheReserve`.

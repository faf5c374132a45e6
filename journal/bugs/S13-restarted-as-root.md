# S13, L8. An executor had itself restarted as root

## How it showed

It made a folder named `\xff` and exited, and its next life had user 0. Later it crashed on that name at each start instead, which hid the bug from its test.

## Cause

`fs.WalkDir` refuses a name that is not UTF-8, and the launcher took any failure of any measure for a right or a mechanism that it lacked.

## Fix

`disk.Walk` goes through a folder by descriptors, takes any name and follows no link. The launcher, the warden and a starting node all use it.
A measure is left out only if the kernel refuses it as not permitted or not implemented, and whether there can be a separate user is settled before anything in the folder is looked at.
Every other failure, such as a shortage of memory or descriptors, stops the launch. A folder that cannot be handed over for about a minute is reported as damaged.
A file that also has a name outside the folder is not handed over.
The warden notes in `lives/CELL/NODE` that an executor has had its own user, and as root never again starts it without. A folder that belongs to such a user counts as that note.

## Cost

An executor whose folder holds something that root cannot give away, such as an immutable file, no longer starts. Nor does one that has had its own user and whose program is now closed to other users. Both ran as root.

## Test

`TestAnExecutorNeverBecomesRoot`, which now also demands that the executor works again, with its user and its folder. `TestNoNameInItsFolderCostsAProgramItsUser`, `TestAFolderThatCannotBeHandedOverStopsTheLaunch`,
`TestAnExecutorThatHasHadItsOwnUserIsNeverStartedAsRoot`, `TestAFileWithANameElsewhereIsNotHandedOver`, `TestAShortageLeavesNoMeasureOut` and `TestNoNameKeepsANodeFromSettlingItsFolder`.
`TestAProgramClosedToOthersRunsAsTheWarden` now demands a refusal until the operator has taken the folder back.

## Attacked

No way round was found. By reading, nothing that an executor can change has a say in whether a separate user is possible, and it can neither remove nor give away its folder, whose owner stands in for a note that a power cut has lost.

# The risky defaults of operations

A review listed defaults that can mislead, lose or leak. These are the operator's.

## `cert revoke` without the authority

It could miss a certificate, and exit 0. It now bars all that it can, and [exits 1](bugs/S5a-a-certificate-dated-ahead.md) with the step that finishes the job. That step also notes the revocation against a recovery.
To refuse outright would leave a stolen key good while the folder is in the safe. With `--keep-sessions` it bars exactly one certificate, and succeeds. That is as safe as any write, and is lost only with writes.

## Plain `admit`

It is already refused unless each monitor that takes it has a [mark in the machine's memory](high-water-marks.md) for the very folder that it runs on. It now also [repeats the noted revocations](revocations-before-serving.md).
What remains is a rollback that leaves the mark valid, such as of a machine with its memory. The monitor's every bit is then as in a history that lost nothing ([the proof](no-demotion.md#what-no-cell-can-do)).
The only stricter default is always to demand `--accept-loss`. That would lose the same writes, and teach operators to type the flag in the case where it now warns them.

## One machine's clock

An import or a recovery on one machine dates its leap by the only clock there. Two imports of one backup at one reading of it have the same inputs, so no default can give the second higher numbers ([K30b](bugs/K30b-a-slow-clock.md#why-an-import-onto-one-machine-cannot-be-mended)).
A margin only moves the line, a prompt names another clock, and a time server cannot be assumed in an archive.

## A copied deployment folder

A copy from before the first start holds the very bytes of a first start. It does harm only if every monitor's machine loses both its disks within the day, and is set up from that copy.
A shorter permit would narrow that, but have more first starts need `begin`, whose word is the riskier thing to make a habit. [The other designs](permits-to-begin.md) add a step to every first start, on which a script would give the same word.
What could be closed is: `begin` refuses the first cell in a folder that has no permit, or in which any machine's folder has the note.

## A warden that is not root

The unit and the package run it as root. By hand as another user, it says which measures of confinement it lacks, and so does `status`. A compromised executor can then crash its fellows (S1a).
Only root can give out users, so the one safer default that we have is not to start. That would end `up` for ordinary users and in most containers, and stop a running cluster at its upgrade, to prevent crashes that take a compromised executor. It was not chosen.
A user namespace for each executor might bound its threads without root. Several distributions forbid those, and it was not tried.

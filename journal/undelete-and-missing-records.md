# `undelete` and overwrites without a record

## The problem

`undelete --since` took a recent mtime without a record for an overwrite, unless it trusted the trash to be whole. It doubted too much ([RI4](bugs/RI4-a-new-copy-with-an-old-atime.md)) and too little ([Y18a](bugs/Y18a-an-empty-file-and-the-switch.md)).
Reading it again showed more silence: a record that was dropped or never kept, a user's file that was overwritten outside the tree and then moved in, and another's file that `cp -p` had overwritten.

## The design

A record is missing for one of two reasons, and each has its own test.

**It was put, and is out of sight.** Under rules 8 a file shows the deadline of its last overwrite's record. There is no doubt if it has none, if that had passed by the given time, or if a record from before that time has it.
Otherwise a recent mtime fails the run. With another mtime, the deadline less the period gives the span of the overwrite: one before the time clears the file, and one after it, or an mtime older than the span, fails it. What remains is a warning.

**Rules 6 put none.** No cell knows when it left those. Three things show that it had by the given time: the switch to rules 8, a root that was made in the round of that switch, and a record that only rules 7 put.
Such a record is of an empty file, or is a second one of kind 3 in a span. A shell's `>` leaves one, so a busy cell should have some, and an administrator's run reads the whole trash in these cases anyway.
Without evidence, a file fails the run if one plain overwrite explains it. It gets a warning if its times must have been set as well.

## What was weighed

All by argument.

| Option | Verdict |
|---|---|
| Doubt every recent mtime for a time before the switch. | A cell that 0.6.0 founded never followed rules 6, and a new one is younger than `--since 1d`. Both would have false alarms that 0.6.0 had not. |
| Go on trusting rules 7. | That is Y18a. |
| Always take the span from the deadline and the present period. | After a longer period has been set, that puts an overwrite too early, and passes it over. So it clears only a file whose mtime does not look written, and only if the deadline is a multiple of the present span. |
| Date the contents by their locator. | A wrong guess: it has the version that the blob replaced, which bounds the save only from below. |
| Ask for each file's history in the walk's visit. | That is one round trip at a time after a `chmod -R`. A page's entries are asked together. |

## What is left

- A quiet upgraded cell names a file whose mtime alone was set, if both that and the given time were before the switch. Under rules 7, 0.6.0 did not. Nothing tells it from Y18a.
- Under rules 7 a live file shows no deadline, so the other silences above end only with the switch.
- An overwrite of rules 6 whose writer also set an old mtime left no trace at all.
- All the overwrites of one span have one deadline. So a visible record from just before the time can stand for a hidden one just after it, if that also set an old mtime, or was dropped by itself. [The blob's name now tells](bugs/OPS13-undelete-missed-overwrites-in-silence.md), where the file has one.

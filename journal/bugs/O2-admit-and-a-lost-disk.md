# O2: after a correct `admit`, one lost disk undid confirmed writes

This also covers K28 and O10.

## How it showed

Machine C was demoted, A was cut off, C returned, and the operator admitted B and C, as `status` advised. They confirmed a write. C went
down, B lost its disk, and A returned. The cell said that the file did not exist. `admit_after` did the same.

## Cause

A's log ended with C's marker, which says that every later commit is on A. `admit` made C count behind A's back, and A then admitted the blank B.

The same search found a second way. A monitor that had lost its disk, fetched half the log and restarted looked like one that merely lagged,
so `status` advised `admit`. Even for an empty log the command was accepted. And `admit_after` went by the answers of absent peers,
so in a cell's first life it saw the empty logs of the first day, and did nothing (O10).

## Fix

- No word overrides a demotion. `admit` now says only what a warden's note does, that this disk has forgotten nothing, so it can falsify nothing on an absent disk.
- A monitor that starts on an empty log, or on one that its warden's note refutes, first makes the folder `refilling`, and removes it once it has caught up.
  While one is refilling and another is absent, both the command and the setting are refused.
- Only the peers that answer now count for that.

Retiring the absent monitor in `admit` would not do: a peer that loses its disk forgets the retirement too. Letting no marker admit anybody would have
made every reboot need an operator while one machine is away.

## Cost

- Availability: if a second machine is lost for good while the first is demoted, or while another refills, the cell needs `ledgerline recover`, where `admit` used to do.
  A new cell can no longer be begun by `admit` with a monitor missing.
- Protocol and format: two more fields in a monitor's answer, and the folder `refilling`.

What no monitor can see remains the operator's to vouch for: a disk that was rolled back while its warden was down, beside an absent peer.

## Test

`sim.TestALostDiskAfterAnAdmissionLosesNoWrite`, `sim.TestAMonitorThatIsStillRefillingTakesNobodysWord`,
`monitor.TestAnOperatorAdmitsAMonitorThatLostItsDiskOnlyOnceItHasCaughtUp` and `TestNoWordLetsADemotedMonitorTakeAnothersPlace`.
 The model check has the operator's word as a move, in the models named `admitting`.

## Attacked

The reproduction was played to its end on real processes, with `admit` and with `admit_after`. The monitors refused both, and named the machine to wait for.
Then either that machine returned, or it was replaced in a `recover`. One machine went down and another lost its disk, and every confirmed file was still there.

**O10 is closed.** `admit_after` works in a cell's first life while nobody is demoted (`TestTheSettingAdmitsAMonitorInACellsFirstLife`), and the false alarm is gone.
The rest of its reproduction asks the setting to override a demotion, which is O2 itself.

By reading, the rule that a cell is founded once agrees with `refilling`: a new cell is admitted whatever the marks say, and `admit` is refused while every log is empty.
A new cell that lacks a machine speaks of a lost disk, though, where it only has to wait.

[O2a](O2a-a-log-from-before-a-recovery.md) has been fixed since. One case is open, with a test that has the build tag `known`.

- O2b, `sim.TestAnAdmissionAfterAnUnnoticedRollbackLosesNoWrite`. C is cut off, A and B confirm writes, the power fails, A stays away and B's machine is rolled back to the moment of the cut.
  B and C then hold the very bytes that a power cut at that moment would have left. No rule can tell the two apart, so any that lets `admit` serve after the one loses writes after the other ([the argument](K29-what-a-power-cut-looks-like.md)).

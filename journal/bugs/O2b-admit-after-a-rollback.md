# O2b: `admit` lost writes after an unnoticed rollback

**Found by** a review of the known limits on 5b613b91.

**How it showed.** With one machine away and another's disk rolled back, the usual `admit` lost the writes that only those two held.

**Cause.** The command was the same whether or not a loss could be ruled out.

**Fix.** A monitor copies its warden's note to a [high-water mark](../high-water-marks.md). It takes a plain `admit` only if that is valid and its log reaches it, or if it has since caught up with a checked log. Otherwise it demands `--accept-loss`. So does a leader that waits for executors, since it cannot know its peers' disks.

At first a sound monitor's repeated acceptance hid the other's refusal, and the command timed out. A monitor now accepts a plain word once.

**Cost.** After a real reboot, `admit` needs the flag. There is one new call, `AdmitAcceptingLoss`.

**Test.** `TestAdmitAsksBeforeItLosesAWrite`.

**What remains.** An operator who accepts the loss still has it, which is what the simulator's `TestAnAdmissionAfterAnUnnoticedRollbackLosesNoWrite` shows.

## Attacked

A machine's data was put back in place. That was noticed with `cp -a`, and not with `cp -r` ([RD2](RD2-cp-put-back-a-valid-mark.md)).

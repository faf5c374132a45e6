# Q8: a machine that had rebooted was called slow

**Found by** independent testing of the core on 5b613b91.

**How it showed.** After a few reboots a sound machine was avoided, and two seats shared another for minutes.

**Cause.** A machine that is off has no warden to report the exit, so its holder is ejected as late. Each such ejection counted against it.

**Fix.** The ejection records that the machine was away: neither the executor nor its warden was heard, or the executor had been started anew. Such a one counts against neither the machine nor the variant.

**Cost.** A machine that keeps freezing as a whole gets a seat again each time.

**Test.** `control.TestAMachineThatWasOffIsNotCalledSlow`.

## Attacked

After 15 reboots in two cells, no machine was called slow. Reading found what was left of [TG4](TG4-a-warden-that-was-never-heard.md).

# TC5: a paused warden cost a healthy holder its seat

**Found by** independent testing of the core on 68d39290. No release had it.

**How it showed.** In an overload, with one machine's warden paused, that machine's holder was ejected for holding the cell up from a slow machine.

**Cause.** A machine's pace is measured by its warden's reports, and silence counted as a delay of a second.

**Fix.** It does so only while the machine's executors are silent too. Otherwise the last measure stands.

**Test.** `census.TestASilentWardenMakesNoMachineSlowWhoseNodesSpeak`.

# TS6: pauses that were over sheltered a lurching liar

**Found by** independent testing of slow machines on deb08c00. No release had it.

**How it showed.** All executors paused three times for 1.5 s. A liar that then lurched kept its seat for over 30 s. With 0.7.0 that was 2.8 s.

**Cause.** The mend of LIM8 excused a holder for three times the other executors' stalls. Those had no cap and took 20 s to fade, and they counted even if nobody had fallen behind.

**Fix.** A silence of all executors at once is no stall. Once no executor of another variant has stalled for 4 s, the excuse is at most 3 s, except for a holder that is opening its store.

| The second rule alone, in the scripted cell | Healthy executors ejected in 30 runs of 3 minutes, beside LIM8's pauses |
|---|---|
| No excuse after 4 s of calm | 13 |
| None after 6 s | 2 |
| None after 8 s | 0, but the pauses' own test failed |
| None after 10 s | 0, but a liar is sheltered for that long |
| At most 2.1 s after 4 s | 5 |
| At most 3 s after 4 s | 0 |

**What remains (TS6a).** While other executors go on stalling, a liar that lapses in fits is excused as before. So is one that claims to be opening its store.

**Tests.** `control.TestPausesOfAllAtOnceAreNoShelter` and `TestPausesThatAreOverAreNoLastingShelter`.

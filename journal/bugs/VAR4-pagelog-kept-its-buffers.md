# VAR4: after an absence, `pagelog` collected garbage for good

**Found by** independent testing of 1270936f.

**How it showed.** A standby with 256 MiB caught up on 40,000 large records. In an idle cell it then took 0.4 cores, and 180 MB of its heap were three empty buffers.

**Cause.** Keys that ascend all fall on one page. While the writer lagged, that page's delta grew to a quarter of the memory. It was rewritten in one step, through buffers that were kept at that size.

**Fix.** `Apply` waits while one page's delta is above a 32nd of the memory, or 64 MiB. The room of a step with a delta of over 2 MiB is let go.

**Cost.** A disk that stalls holds up `Apply` sooner if nearly all changes ascend. [The measurements](../variant-pagelog.md#at-size) have the rest.

**Test.** `TestOnePageHoldsOnlyItsShareOfTheDeltas` and `TestNoRoomIsKeptFromALargeDelta`.

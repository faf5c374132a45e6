# The checker and the faults

All times here are from a shared machine with a load of 100 to 190 on 32 cores.

## Short histories in fresh directories

Porcupine's search grows with a history's length and doubles with each unknown outcome, and renames keep
a namespace from being split by key. So six contenders take 20 turns on a few names in a new directory,
the history is checked at once, and the next begins. A contender stops at its first request with no
answer. One long history was not tried. Twelve seeds of 90 s of random faults each put thousands of
answers through Porcupine, and left no history undecided.

A short history cannot see a write that is lost later. So each directory is pictured, versions included,
and compared at the end, and a ledger of files that nothing else touches covers retries and refusals.

## Can it fail?

Four bugs were planted in the service, one at a time, and each was run once.

| Bug | Test | What was reported |
|---|---|---|
| The voter releases the first reply. | `TestEachVariantLiesFirst` | Impossible answers, at once. |
| `Sync` does nothing. | `TestPowerLossOnEveryNode` | An acknowledged file read as missing; live sessions lost. |
| Every executor shortens a renewal by 80 ms, 30 ms more than the grace. | `TestOneClockCannotPushWallTime` | Seven early ends and two pairs of conflicting holders. |
| Every executor keeps no retry record for a creation. | `TestGatewayKilled` | Retries that ran twice, up to the limit of 50 reports. |

The last two are the same in all three variants, so no vote could have caught them.

## Power loss

Killing a process leaves its unsynced writes in the page cache. A forgetful `disk.FS` would miss the
variants' engines, which write for themselves. So each node gets an ext4 file system on a loop device,
which `EXT4_IOC_SHUTDOWN` stops without a flush. The process is frozen first and killed last, after the
volume is mounted again on a new device; otherwise the warden's restart would race the mount. A FUSE file
system was not tried, since this worked.

## Partitions inside the process

A filter that drops messages would break the links' promise that nothing is lost unless the link goes
down, and so show bugs that cannot happen. The decorator holds messages for a second, and after a loss lets
none follow. When the cut heals it breaks the real link, by sending a frame that the peer must refuse. The
first such frame was an empty message, which on the wire is a ping: every long partition then lasted for
good, and three tests blamed the service for it.

## Tests that passed for the wrong reason

- A wiped standby was "current" after 180 to 330 ms. A young cell still keeps every checkpoint since the
  first, so it applied those and never copied a range. Only the test that needs a corrupt range to be served
  noticed. The tests now let the cell age, and require a resync to show in the status; it takes 1 to 1.5 s.
- With that mended, a forged range was rejected but its signer never judged: two sources that differ prove
  nothing, and the forger was not asked to send again.

## A test that failed for the wrong reason

After two actives hung, a probe allowed an answer, `NO_MAJORITY` or `OUTCOME_UNKNOWN`. Under the long form's
load it twice got `OVERLOADED`, just after the standbys had taken over. That is the explicit error that was
promised, so it is now allowed there. A cell with no majority must still give one of the other two.

# Whole machines as faults

**The problem.** A check from outside lost confirmed writes with one lying variant and one machine's disk, and moved the cell
twenty years on with a liar and one machine's clock. Our random faults had found neither. They struck one node at a time, on
one machine, while `deploy` puts a monitor, a gateway and three executors on one disk and one clock.

**The choice.** Both the lab and the simulator now fail machines as wholes, in the places that `deploy` gives the nodes
([LAB.md](../docs/developing/LAB.md#whole-machines)).

| Question | Choice | Why not otherwise |
|---|---|---|
| What is a lost disk? | The warden's whole folder, keys and all | Taking only the nodes' data hides that an executor comes back under an incarnation that was condemned long ago. |
| How does a run stay within the covered faults? | It names one variant, one disk and one clock for good | A pause between two lost disks proves nothing about whether the first was repaired. |
| New seeds, or new faults in the old ones? | A second family, `--machines` | The old seeds then draw what they drew before. |
| Only chance? | One drawn fault is a whole plot, `Betrayal` | The loss needs four faults in order within two seconds. |
| Where do logs go? | Outside the machine's disk | A power cut or a wipe would take the lines that explain it. |

## What it found

On the code from before the fixes:

| Run | Result |
|---|---|
| The simulator, 400 seeds | 19 failed: 18 with wall time ahead, by up to a year, and one with a confirmed write undone. |
| 600 seeds, with wall time mended | 3 undid a confirmed write. |
| `faults --machines 3 --power-loss`, 4 seeds of a minute | One had wall time 2 s ahead. One never had a leader again, with all three monitors up. |
| `TestAMachineForgetsBesideALiar/roll_back` | A handle was lost, a history was not linearizable, and an honest executor was ejected as wrong. |

On the code with the fixes:

| Run | Result |
|---|---|
| The simulator, seed 694 of 2,000 | Two votes for good. Every copy of one of three variants was condemned as early, and each waited for a third variant before its store might go. An early timer now counts as a proven lie. |
| The simulator, seed 3368 | The same, for copies that had withheld their audits. That proves no lie, so the wait is what the design asks. The run now plays the operator in just that case. |
| The simulator, one seed of 600, before the last fixes | **P5 was missed, and nothing was changed.** One machine held the leader and two seats, and was cut off one way. The second seat's debt starts only when the first has been replaced, so three votes take over 5 s. |
| The simulator, seeds 1 to 5,000, on code that changed meanwhile | No other failure. |
| `faults --machines 3`, 10 seeds for 27 minutes in all, most with power loss | No wrong answer, lost write or jump of time. Three runs failed for the lab's own errors, below. The two that its account had misjudged passed once that was mended. |

## Where the checks themselves were wrong

- The lab called an ejection false when it came over 5 s after the fault. A node that was killed is still dead when the cell next
  has a leader, 11 s later. Time without a leader no longer counts, for deaths and lost stores alone.
- The simulator's oracle did the same to a seat whose disk had been lost, and which was still being refilled. Such a seat is found
  late only after 2 s, because a new warden knows of no exit.
- The lab's power cut damaged its own file system, as the next section tells.

## The power cut that damaged ext4

One run of `faults` ended with a monitor's log unreadable ("bad header/extent" in `dmesg`). The cut shuts ext4 down, detaches it,
and mounts the image again, and only then do the frozen victims die. Their open files keep the old mount alive. When the last is closed,
**the old mount writes its cached bitmaps and inodes into the image**, over what the new mount has written. A file that was synced
after the cut could vanish, which `TestTheMountFromBeforeAPowerCutWritesNothingAfterIt` showed three times in three.

The cut now moves the old loop device past the image's end before it mounts again. The shutdown is as harsh as before.
Mounting a copy of the image would do too, but would lengthen every outage by the time of the copy.

We had eight threads write, truncate and sync, and ran `e2fsck` after each cut:

| The threads' files | Old device | Result |
|---|---|---|
| Closed at once | Left | No damage in about 2,300 cuts, which is why the first attempts to reproduce it failed. |
| Held until the next mount | Left | Damage in 11 runs of 19, after 1 to 1,055 cuts. |
| Held | Moved | One damaged image in about 25,000 cuts, while other cells ran on the machine. One more in 10,000 with the device moved before the shutdown. |
| Held | Moved, in a mount namespace of its own | None in 61,883 cuts. |

The likely cause of those in the third row is the experiment's own: it also unmounted cleanly for `e2fsck`, without moving the device,
and an executor that confines itself holds a copy of every mount for a moment. We did not prove that.

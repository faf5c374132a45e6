# Admission by measured work

[One flow controller](one-flow-controller.md) has since replaced what is described here.

**The problem.** The leader limited its queue by the *rated* load, and refused everybody alike. In a cell that could do 1,000 writes a second, one name
offered 3,000 and two others 40 each. Those two got a quarter of their writes done, and 1,291 writes in all ended with an unknown outcome.
The rating let in far more than the seats could do, so the queue swung between seconds of work and nothing.

| Option | Why not |
|---|---|
| Executors report their busy time | It misses the journal and the disk, is huge for each request when the cell is idle, and is a liar's word. |
| Replies carry their time, for the charges | A liar that answers first could choose who is refused. |
| The queue holds what was done in the last 100 ms | Where a round takes longer than that by itself, the window shrinks for ever ([overload](overload.md)). |
| Shed writes while standbys lag | A site that returns would cause refusals. |

**The choice** (`core/admission`). The leader measures how much cost two seats settle while work is waiting for them, and what a lone bundle takes.
While it sheds, the queue holds that lone time and 100 ms more, at the measured pace. The two small names then had all their writes done, and no outcome was unknown.

- **Names.** A gateway charges each name the cost of its requests, takes back what is refused, and halves the charges every second. Those under half the heaviest
  travel in bundles of their own. The leader compares across gateways. It refuses the heaviest at a wait of 0.7 s, the others at 1.3 s, and renewals and keepalives at 1.6 s.
  A refused name's charge falls until the next is as heavy, so the heavy names end up sharing what the others leave, within a factor of two.
- **Room to catch up** is now [a brake](waiting-for-the-slowest.md).
- **A pause is not slowness.** Each sample leaves out its longest gap.

## What failed

- Averaging the pace over a second learned too late: the queue held two seconds of work by then, and renewals were refused.
- Timing only bundles that met an *empty* queue never saw slow disks, since a steady load never empties it. Counting short queues too took the start of
  an overload for slow disks. So that time now rises by steps, and falls at once.
- Refusing the small names by the queue's age went on for a second after it had drained. They now go by what they would wait.
- **The seats answered in lumps.** A batch was bounded in bytes alone, so a slow seat said nothing for 0.8 s, and the leader refused everything as stalled. A batch now ends after 20 ms.
- Room only for a challenger came too late: on one core, six healthy seats were overtaken in two minutes. Room for the slowest seat did not help either,
  since the flood's quota at its gateway kept the queue just short of any refusal. A queue that stands for a second now counts as full; after two, the slowest seat was already late. Near the rated load it [does not](tail-after-overtaking.md#the-refusals).

## What remains

- A request's cost is still guessed from its kind and size. The pace corrects the sum, but not one name's share of it.
- A name is charged at each gateway apart, so one that uses three gets three shares. A flood of renewals is bounded only by its name's quota.

## Why light names were refused

`TestTheHeaviestNameIsRefusedFirst` failed two long runs of four, and then two of two, with 150 of 2,400 light writes missed. A trace showed three causes.
The fill that had just ended left a charge so high that the flood counted as light for 4 s, so a charge now falls with what its name asks for.
Eight full bundles could always wait, which was 2 s of that cell's work, and is now three. And the first measure lets 1.2 s of work in, which was more than light names would wait behind.

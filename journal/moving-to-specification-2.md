# Moving to the second specification

## The problem

[The second specification](specification-2.md) changes the key or the value of nearly every record, and its four variants share no code with the first four.
The design promises that an upgrade never looks like a lie, and lets records change their form "in ordered, bounded steps, or by export and import".
A running cell had to get from rules 3 to rules 4 in one of those ways.

## The options

Only the last was built, so the costs of the others are reasoning and not measurements.

| Option | What it needs | Why not |
|---|---|---|
| Convert in ordered steps, under load | Rules for a state that is half converted, in which a path crosses both layouts. Each new variant and the model must also follow rules 1 to 3 to the byte. | Every rule is written five times, and this would have about doubled them. The old layout's costs would have shaped the new stores. The code would run once. |
| Each program holds an old and a new variant, and converts its own store at the switch | Eight variants, two hosts, and one conversion that all four compute alike. | The switch would stop the cell for as long as it takes to rewrite every record, which is no better than an import. A flaw in the shared conversion would win the vote, with no old copy to go back to. |
| A second cell beside the first, filled from its change feed | A feed that tells every change, and that keeps up. | The old feed has no such promise, and numbers and versions would not survive. |
| **Export with the old release, and import with the new** | One converter, in a command and outside the cell. | Chosen. |

The converter works on a file, whose result `fsck` can check before anything depends on it. The old folders are never written to, so going back is starting them again.
The first variants and all that served rules 1 to 3 were deleted, which took some 40,000 lines from the tree.

## What it costs

- **Writes must stop** from the start of the export until the new cell is up, or they are left behind. That time grows with the state, and has not been measured on a large one.
- **Sessions, handles, leases and retry records are lost**, as in any restore, and the new cluster has new keys. [BACKUP.md](../docs/operating/BACKUP.md) says what else a conversion drops.
- **There must be disk** for the old stores, the backup and the new stores at once.
- **A write to the new cell is not in the old one.** There is no way back that keeps it.
- **The upgrade test lost its real predecessor.** It had crossed rules 1 to 3 in the variants themselves, and changed bbolt's manifest. With one version of the rules, its next release
  is made around the variants: the host refuses a link and allows a lock, and the store's files move to a new folder. The first change of a real rule should take their place.
- **Every figure for speed** that was taken before is of the first variants.

## Refusing an old folder

A layout of version 1 marks an old cluster, and is read before anything is written. Behind that, a node refuses any state or certificate of older rules as foreign.
This was tried with the real programs of commit 2a9e371. The new `warden` and `deploy` gave their advice, and every file's digest was unchanged. So it was when a new deployment
was pointed at the old data. New programs under a running old warden raised an alarm for each node, and the cell went on serving.

## What went wrong

- **The variants' suite was gentler than the host.** It told a machine of every checkpoint before stopping it, and never gave a store changes that its machine had not made. The host does
  both, and variants share tables between store and machine. The suite now outvotes machines. All four passed, so the host need not open a store anew after a lost seat, which at full size would cost a standby its readiness.
- **The upgrade test's new store format had become an empty marker file**, which no rollback could have tripped on.
- **A second machine could have waited for ever.** Execution pauses while 256 MiB of checkpoints await the store. That counted an earlier machine's, which the store takes only once they are made again.
- **A resync gave a directory one lane**, however large ([resync](resync.md)).
- **A large xattr now weighs 256 where it cost 1.** One client that read them could have a small cell refuse everybody, though no seat was busy.
  With the new admission that was seen only with a whole cell on one busy core, to clients of the same name. A bound on each connection's heavy requests should end it, and is not built.

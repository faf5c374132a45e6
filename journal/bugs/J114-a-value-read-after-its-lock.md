# J114: a lane of `btree` read a value after giving up its lock

**Found by** an independent reading of 5b613b91. [The variant's journal](../variant-btree.md) tells of the mistake, and not of a fix.

**How it showed.** It never did.

**Why it is no bug.** It was mended before it was committed: f535edbe brought both that paragraph and a `desk.get` that reads the value under the lock. In today's `btree/rules`:

- Only `tray.set` replaces an edit's value. It assigns another slice and leaves the old one's bytes alone.
- A lane reaches a tray through the desk's `get`, `set`, `between`, `noteGap` and `pastGaps`. Each defers its unlock, so its results are copied first. `get` and `between` return slices, and never the edit.
- `set` does return its edit, but a lane only collects it. `publish` reads it once `inLanes` has waited for every lane.
- `isShared`, which turns the locks on, changes only before the lanes start and after they end. `sweep` takes no lock, and runs only in `publish`.

**Test.** None aims at it, so the evidence is this reading. `TestLanesChangeNoResult` shares every round among four lanes, but need not make two of them meet at one record.

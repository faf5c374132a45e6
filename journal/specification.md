# Holding the variants to one specification

Three variants vote on bytes, so a sentence that can be read two ways is an outage waiting for the
request that reaches it. The reference model was written from the text alone, beside the variants and
blind to them, and each place where it had to choose was settled in the text.

## Where the text was vague

| Section | The question | Settled as |
|---|---|---|
| §4 | Does a reply's length, which ends a page, count the code byte? | Yes. |
| §6 | "Any other type loses setgid": does a directory in a directory that is not setgid? | No; only non-directories do. |
| §6 | Is visit `MaxDepth`+1 of a rename's cycle check `LOOP` even when it would meet X? | Yes. |
| §7 | A keepalive uses "its TTL": the request's or the session's? | The session's. |
| §7 | When does a timer fire that was decided before it ever fired? | When it is due, as any other. |
| §8 | A purge puts the session "with its floor raised, if that is higher". Is it put when it is not? | Yes. |
| §8 | From when are the bounds of the purge schedule measured? | From the latest purge, or from the start. |
| §9 | Do `Watch` and `Unwatch` draw a number? | No. |
| §9 | Which places do the moves of an exchange announce? | The one left, then the one reached. |
| §10 | "Its mode" in sealing: permissions or retention? | Retention. |

The purge's was the dangerous one. It needs a request that is answered after one with a higher ID, and
a purge between their expiries a minute later; the two readings then give the same state and different changes.

## What is exact, and may still be unwise

- `SetAttr` with nothing set needs no permission, so anyone who can reach an inode can raise its version
  and fail others' conditional writes.
- Anyone who can list a directory can watch it, the root included, and only its owner can stop that.
- `SetSize` to anything but 0 keeps a digest that no longer fits the size.
- Retention stops a file being renamed, but not its directory.

## Does the suite notice a wrong variant?

To find out, a copy of the model was changed in one place at a time (a comparison's bound, `&&` for
`||`, or two neighbouring checks swapped) and run as a variant. Of the first 120 mutants, 24 passed.
The random rounds reached 98% of the model's statements, which had suggested fewer. The real gaps were
the order of errors that need two rare conditions at once, times that are exactly equal, and a handle
that collides, which no honest seed produces. Cases were added for those.

Of all 172 mutants, 151 then failed: 113 in the cases, 17 in the limits, 13 in the random rounds, 5 in
the timers and 3 by crashing (counted by the first part to fail). Two more fail after further cases. Of
the 19 left, 15 by inspection change nothing that the specification fixes, and 4 move a limit of a million
or more by one. Tests for those limits exist, but took 55 to 70 s a variant on a shared, busy machine, so
they run only with `-millions`.

## The differential test

Its first runs came after the bolt, pebble and sqlite variants had been written, and found no
disagreement in 36 seeds of 2,000 rounds. All three also passed with `-millions`. What each variant's
author found earlier is in that variant's journal. The fuzz target opens a store of every variant for
each input and so runs only a few inputs a second; more seeds are the cheaper way to search.

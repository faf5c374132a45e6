# Knowing what another mount wrote

## The problem

A write that gives bytes their old value leaves no trace in the contents, so a merge overwrote it ([Q6](bugs/Q6-a-write-of-the-same-bytes.md)). Any number of saves may lie between a draft's base and the newest version, and their blobs may be collected.

## Options

Only the last was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Call a save that changes nothing a conflict | It passes the reproductions, but misses a record that is rewritten with one field changed. |
| Call every concurrent save a conflict | Writes to different places are promised to be kept. |
| An extended attribute | It cannot be set in one step with the contents, takes a second voted write, and shows in feeds and copies. |
| The locator | It has no room for many ranges, and 0.5.0 could not read the file. |
| An object beside each blob with that save's ranges | A merge would need those of collected blobs. |
| The same, with the ranges of earlier saves taken over | Chosen. It is durable before the cell points at it, and goes with its blob. |

A file that is written from start to end and saved once has no list, so the usual save costs nothing more.
At first appends had none either, and a replacement counted only where it changed something, as in 0.5.0. That lost writes ([RJ5](bugs/RJ5-a-rewrite-writes-every-byte.md)).

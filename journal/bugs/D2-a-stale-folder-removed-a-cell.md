# D2: a stale copy of the folder removed a cell

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** A plain `deploy` in a copy from before a cell was added changed a setting. The wardens took the layout, and the first cell's gateways, which now told of one cell, were all refused.

**Cause.** `deploy` asked the wardens only if a node changed. They compared only serials, which each plain run raises.

**Fix.** A plain run always asks, and refuses if a warden has a later layout or more cells. A warden refuses a folder that lacks a cell whose layout it has noted, or that drops a machine without moving its nodes. It tells `deploy` of the layout in use beside the refused one, and `--apply` prefers the one with more cells, so it mends such folders.

**Cost.** One field in a warden's answer. A warden that restarts on a folder without one of its cells ends with an error.

**Test.** `test.TestAStaleCopyOfTheFolderRemovesNoCell`.

**What remains.** A stale copy that reaches no warden can still undo a setting. A chain of whole layouts would stop that, but wardens of 0.5.0 could not check the signature of a layout with another field.

**Attacked.** A copy from before a rotation of the keys was not seen to be stale ([RX3](RX3-a-stale-copy-wrote-retired-keys.md)).

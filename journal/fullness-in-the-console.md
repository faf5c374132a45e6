# How full the archive is, in the console

An operator filled a vault to its quota, and the console showed nothing of it. The figures had to cost a cell next to nothing at two billion files and thousands of volumes,
and to add nothing to the audit log. A cell keeps an account for its root and for each volume, but no list of them and no total. The options were weighed by reading, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| The totals | A walk, as `du` does. A new read that lists the accounts, which four variants would each have had to implement. | One listing of each cell's own root, and one `Usage` for each directory in it, one at a time. Reads of attributes are not audited. |
| Which root | The merged one, whose listing fails while any cell is down. | Each cell's own, so that only a cell which is down has old figures. |
| How often | With the verdict's reads, once a second. A fixed period, which is too slow for five volumes or too dear for 5,000. | Only while a page is open. After a pass the console rests for 100 ms for each read that it took, and for 10 s at least. |
| A root with millions of names | Listing it all, which is a walk. | The first 20,000 names of a cell, and the page says "at least". |
| Vaults | All of them, which only a walk finds. | Those at the top level, and the page says so. |
| Names | None, as before: "a volume is full" does not say which. | Those of volumes and top-level vaults, which only an operator can make. They are not in the metrics, which any local user may read. |
| Disks | Each node's, which the status does not carry. | The median executor's, by which volumes are placed, and that of a folder store whose marker this machine can see. No bucket is reached. |
| An ejection's successor | A field in the monitors' replicated state, which is trusted code and must agree through an upgrade. | The console compares the seats before and after, and names one only if no other ejection or rotation came between. It forgets them when it restarts. |
| The console's port | One that the kernel picks, which an outgoing connection may hold at the next start. Waiting for it, as for a gateway's. | One drawn like the nodes', and kept in `console.port`. If that is taken the console moves, with a warning. |
| Focus and selections | Replacing a part only if its markup differs. A lag or an opened card made it differ. | Patching the nodes that differ. |

## Measured

One cell on two cores had 5,000 top-level directories, of which 200 were volumes, and its audit log was on.

| | Time | Reads | The audit log's pages |
|---|---|---|---|
| No page open | 20 s | 88 | 18 before and after |
| The first pass | 8.4 s | 5,066 | 18 |
| A page open, after the pass | 20 s | 146 | 18 |

The reads outside the pass are the verdict's and the archiver's. By the rule above the next pass comes after nine minutes, so the figures can be that old, and the page gives their time.
They took 2 KB of each answer to the page. It was not run with two billion files; no read in it depends on their number.

# One verdict for `status`, the console and the metrics

An operator's trial in Chromium found the console saying "Healthy" of a cluster that it could not hear, and "none found damaged" after a `verify` that had failed.
The page, `status` and the metrics each judged for themselves, and differed: the page did not know that a copy which is not yet durable degrades a cell.
Now `internal/tools/health` judges, and the page adds only that it cannot hear its server. The options were weighed by reading.

| Question | Rejected | Chosen |
|---|---|---|
| A cell that is not heard | Dimming everything, which dimmed the one true line too. An empty picture, which reads as three empty seats. | The verdict comes first and in colour. The last known picture is grey and dated, and rates are dashes. |
| A console that was paused | Comparing the state's time with the browser's clock, which may be wrong. | The server calls a state old after 5 s, and the page stops believing a server that takes 2 s. |
| Which run is shown | That of the largest tree, which outlived its tree and was mixed with another's count. | The last that finished, and beside it whatever any path's last run has left open. |
| A run that failed | A place among the results, where a schedule would count it as done and 0.6.0 would read it as clean. | A field of its own in the path's record. A later run of that path, or of one above, ends it. |
| External files, which no run can check | An alarm, which nobody could ever end. | A notice. Other unchecked paths are an alarm. Results of 0.6.0 do not tell the two apart, and give the notice. |
| Whose alarm a bad file is | The first cell's, which keeps the set. | That of the cell in its inode number. A failed run, or a file that is only counted, is every cell's. |

The totals, quotas and disks, and an ejection's successor, came later: see [fullness-in-the-console](fullness-in-the-console.md).

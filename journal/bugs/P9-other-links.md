# P9, K24 and N7: what rules 4 leave to the purge

**How it showed.** Past 16 links, a file was denied to its owner, and its changes missed every feed.

**Cause.** A file listed 16 parents at most.

**Fix.** This is only a part. [Rules 4](../specification-2.md) keep a backlink for each link, and the purge announces a change at the other links.

**Cost.** The rules and the stores' formats changed.

**Test.** `spec/cases/05-many-links.txt`, `12-every-link.txt` and `12-jobs.txt`, for every variant.

**[Rules 5](P9a-a-change-at-every-link.md) mend these**, but for a file with hundreds of links (P9b, `TestAWideFilesChangeIsAboveEveryLinkOnceThatIsConfirmed`). Each shows what rules 4 prescribe.

| Test | What it saw on a real cell | What a fix needs |
|---|---|---|
| `TestAFeedAboveAnotherLinkMissesNoChange` | 2 changes of 51, and no error | A job for each change, where a file has one now; or an event that tells of the gap. |
| `TestAFeedAboveAnotherLinkRepeatsNoChange` | One change twice | A second pass that stops where the first took up the new change. |
| `TestAFeedAboveAnotherLinkHasAChangeOnceThatIsConfirmed` | A confirmed change was not there yet | A `Changes` that says that jobs are pending. |
| `TestAnEndedSessionKeepsNoNamelessFile` (N7) | A nameless file outlived its session until the purge | An orphan that only ended sessions hold counts as gone. |

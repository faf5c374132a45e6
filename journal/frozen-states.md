# Frozen states, and testing two versions of the rules

## The problem

Cells still hold what only rules 4, 5 and 6 could make: drafts, defaults, locks that protect no path, trash of kind 4, figures below 0, jobs for files that are not wide, and cursors without a slot.
Random runs reached those by beginning under old rules. A trial that deleted the old rules from the model showed that they then reached no draft and no default, and every variant has code for both.

## The options

| Option | Verdict |
|---|---|
| Keep rules 5 and 6 in the model alone. | The model is what a variant's author reads when the text is unclear, so about 60 dead branches would go on misleading. |
| Freeze a random state of each profile. | That of `shares` alone has about 60,000 records, and nobody could say what any of them holds. Not built. |
| Edit records in the test, as `unanchor` does. | Kept for that one case. For the rest it would test our belief about old data, and not old data. |
| One state, made by a script on the model of 0.6.0 | Chosen: 259 records in `varianttest/testdata/old-state.txt`, beside the script. It lies in two directories, so every profile can begin on top of it. |

Its session first belonged to `alice`, whose share of handles the profile `shares` fills exactly. It has a name of its own now.

No frozen state has a watch record without a slot. Every import gives the slots itself, and a cell of rules 7 gave them in its first round, so the rule was taken out of the text.

## Coverage by traits

Replies do not show that a write met a draft, or a period that only lease time keeps. So the model names the *traits* of what a call is aimed at, and `varianttest/encounters.go` lists which operation, flag and answer must meet each, under each version.

The first try told the new stories only in the nine old profiles, and picked old inodes evenly. In 543,000 operations five demands were never met, and 12 were met fewer than five times.
A profile `deposits`, and picking a trait before an inode, left none unmet and four below five, in 602,000 operations.

Each profile takes three courses: the old state under rules 8, the old state under rules 7, and an empty state that switches halfway. The switch follows an outage, so that some periods end just before it, and every variant then starts again with rounds to replay.

`SpareRetries` needs 250,000 units, so random runs reach `OVERLOADED` only under rules 7. Three tests of limits fill the table under rules 8.

## What writing the model found in the text

A `SetAttr` with `Override` and `Whole` could both fix a file and close it, since conditions are about the state before a write. That would have left a retention in a node that is not fixed. The write that fixes a file now ignores `Whole`.

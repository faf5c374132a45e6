# Task pages and a reference

## The problem

[Sorting the documents by reader](the-manual.md) had given each page one job, but every fix since had added its edge case to that page. The fifteen pages on using, operating and security had 35,350 words.
A new user of the mount met forced unmounts and half-written mappings in the third paragraph. The pages also held old releases' behaviour, bug IDs, and figures of 0.5.0.

## The options

| Option | Result |
|---|---|
| Delete the edge cases | Not done. Programs may rely on them, and most are stated nowhere else. |
| A reference section at the end of each page | Used where the whole stays under 1,500 words: vaults, backups and several cells. |
| A task page, and a page of the same name in `docs/reference/` | Used for the mount, the tree commands, the trash, deployment, recovery and security. |

| Page | Before | Task page | Reference |
|---|---|---|---|
| Mount | 6,015 | 1,320 | 3,380 |
| Archive | 4,807 | 1,120 | 2,450 |
| Security | 4,545 | 1,320 | 2,160 |
| Trash | 3,092 | 900 | 1,400 |
| Deployment | 2,940 | 1,250 | 1,250 |
| Recovery | 2,327 | 1,230 | 690 |

The aim was a third fewer words in all, and the result is a fifth. What went was reasons for small rules, flags that `--help` lists, old releases and old runs. The rest of the reference is behaviour, and would shrink only with a simpler mount.

## What the work found

The examples were run on one machine, with a deployment of three wardens on loopback, and the pages' limits were compared with the code's constants. The product was right each time that they differed:

- `trash limit` refuses a top-level directory that has no quota. The pages call every top-level directory a volume, and the quota commands only those.
- The trusted code had 52,800 lines, and the page said 51,600.
- The steps after adding a cell left out `vault reserve`, which only the page on vaults named.
- The glossary gave `receipt` only a meaning that no user meets.

# One walker

## The problem

`rm -r`, `hold -r`, `quota recount` and `collect` each had a loop that listed one directory at a time, so each directory cost at least a round. A review found `collect` at 39 to 63 s for a million files,
while a few lines with 32 listings at once read 180,000 files a second. `find`, `du`, `ls -R`, `get` and `verify` would have been five more loops.

## Options

- **A goroutine for each directory, in no order.** It is the simplest, and was not built. `ls -R` needs an order, `verify` can resume from one path only if there is one, and two inventories can be compared only if both are sorted.
- **In order, with plain read-ahead.** It breaks `hold -r`, which must record a directory's version after changing it and before listing it.
- **In order, with a parallel step before the descent.** This was chosen. `Prepare` sees a page as soon as it arrives, sends the writes, and says which directories to enter. `Visit` and `Leave` then come in order on one goroutine.

The pages that are known form one list, in the order in which they will be needed. A fixed budget would fill with far pages that deeper ones then pass, and the walk would go on one page at a time.
So the nearest pages get a third of whatever room is free, and each level leaves some for the next.

Listing ahead widens one race: `rm -r` could empty a directory that somebody had just moved out of the tree. It now checks the name just before it lists, as the old loop did.

Measured alternately on 20,000 files in about 1,200 directories, on three cores that the cell shared, in seconds:

| | Before | After |
|---|---|---|
| `quota set` (a recount) | 3.4, 3.3, 3.3 | 0.36, 0.30, 0.35 |
| `retain -r` | 9.6, 6.5, 7.7 | 1.6, 1.3, 1.2 |
| `rm -r` | 11.6, 9.9, 12.8 | 1.5, 1.4, 1.0 |

`find` over 200,000 files took 57 to 63 MiB, and over 400,000 61 to 62 MiB. Its own processor time is 2 s a million files; the rest is the cell's.

## One large directory

Its pages depend on each other, so it was read at one page a round: 31,000 files a second where a tree gave 65,000 to 98,000. A listing can begin after any name, so the walker now guesses bounds and lists the ranges at once.
On a quieter machine one directory then gave 240,000 where a tree gave 180,000. Those two runs are not comparable, but these counts of rounds are, for 100,000 names that take 250 without guesses:

| Names | First try | With 4 bytes of digits, and long ranges split again | Entries sent |
|---|---|---|---|
| padded numbers | 31 | 13 | 110,000 |
| plain numbers | 95 | 19 | 108,000 |
| hexadecimal | 193 | 13 | 109,000 |
| dates | 201 | 217 | 202,000 |
| far clusters | 91 | 64 | 201,000 |

The first try took its digits from two bytes, so a page from `0f…` to `10…` was read in base 3. Dates still defeat it, since months use few of their digits' values and most ranges are empty.
Splitting stops while more than half of what is listed is wasted, so the worst case is the old speed at twice the cell's work.

## Yielding

Gateways pace users, but never an administrator, who runs most of these commands. `client.Bulk` therefore keeps a window of 32 to 512 requests, which shrinks when an answer takes 25 ms longer than the quickest, or is refused.
Its rule has a unit test. What a bystander gains from it has not been measured.

# Cache leases

## The problem

The mount made two voted reads for each component of a path, so `ls -lR` of 415 files took 21 s. JuiceFS is quick by being up to a second stale, which we may not be.
A lone read takes 0.8 ms and a lone write 2 ms. `rm -r` has 2.5 ms for each file if it is to be eight times as fast as the release, and made three reads and a write.

## The rules, and what they might have been

Each rule is written five times, so the aim was few of them. None of the other options was built: these were decided on paper.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Whose is a lease? | A name's. Its three operations have no session and no retry record. | A session's. It must outlive its session anyway. A grant always has a new number, a deadline only rises and a release only ends, so copies that are repeated or late do no harm. |
| One directory or many? | One, with renewals in batches. | A set under one timer renews more cheaply. But a renewal that dropped a contended directory would end cover that the client still relied on. |
| Where do recalls and bans live? | In the same table, with timers. | Tables that the purge sweeps need cursors, and it runs too seldom to bound them. Fixed slots by a hash would let two writers wipe each other's recalls. |
| Who is banned? | A name whose lease *ends* 200 ms or more after the recall. | The design banned those that still block a write after one TTL. That means visiting every holder, and it nearly never happens, since a recalled lease cannot be renewed. |
| The holder's own write | It carries the release, and the reply brings a successor with the directory's new attributes. | Releasing first leaves `tar x` and `rm -r` with no cache in just the directory where they work. Exempting the holder would make the invariant false, and so untestable. |
| `Watched` | Not covered. | `Revoke` and the purge end feeds, and neither may wait. |

An administrator's cache at first took no leases above where a request starts, although the design asked for the whole way. The cell checks no permission there for an administrator, and one busy directory near the root would end all caching beneath it.
But it then answered for a directory that a rename had pushed too deep to reach (`TestAnAdministratorsCacheAnswersNothingThatIsPushedTooDeep`), so it now leases the whole way too.
The figures below are from before that, and its cost was not measured.

## Recoveries and elections

- An election changes nothing: leases are records, and end by proven time.
- `recover` and `admit` can lose a grant. A monitor takes an operator's word only after a second of waiting, and a recovery stops the cell, so that lease has run out at its holder first. This rests on those times, and has no test.
- A lease can also survive rounds that are lost, in which its holder learnt of a file that had just come down to one link. So no lease from before a leap is renewed.
- A backup leaves the table out, and an imported cluster has other keys.

## Hints and repeats

A gateway sees grants pass, and so knows which pipeline holds what. Each seat tells all gateways of a round's recalls, and two variants' word is passed on.
A blocked write is repeated three times at once, since ticks are 5 ms apart and a release takes one round. Then it rests for a quarter of what it has waited, up to 25 ms.

A review on paper found four holes. Three are mended:

- A recall could overtake its lease's grant on the way to a gateway. The honest holder then got no hint, and was banned. Gateways now remember recalls for half a second.
- A holder that releases after 199 ms is never banned, and could slow a fifth of all writes in its directories. Gateways now rest such a user in proportion.
- A gateway's own write to the root was not repeated.

The fourth is open. While lease time stands still no lease ends, so a dead holder makes writes fail. A cure is for the leader to let 450 ms pass when a gateway says that a write is stuck.

## What the tests missed at first

- Two of seven bugs that were planted in the model got past the random rounds. All the usual callers were banned for most of a run, so few leases were granted. Holders now take fresh names.
- The test that compares the client's cache with the cell hit in 0.5 to 5% of its reads, because its own writes kept the tree contended. It now moves to a new directory every 40 steps, and hits in about half.
- Tests that slip a write in just before a request found it refused. The pretend cell now gives no leases while a test decides the fate of bundles, unless that test asks for them.

A wrong guess: a lease was first taken after two misses within 50 ms, and the listing that filled it was given up after 50 ms. With the race detector on an overloaded machine, a cache then did not fill in 90 s.
Both limits are now a lease's TTL, and fills count towards a renewal. The same test then passed five times under the same load; the three changes were not tried apart.
The price is that a directory which is read just twice in 400 ms costs a grant and a release for nothing. The figures below are from before this change.

## Figures

Go's `src/net` (415 files), six directories deep on root's mount, in seconds. `ls` and `find` were given the absolute path, and git's own folder was on a local disk.
The whole cell and the mount shared 4 cores of a machine whose disk others kept busy, so the writes are noisy. The four took turns, three times.

| | 95de1ea | No cache | A cache without successors | The cache |
|---|---|---|---|---|
| `tar x` | 25.8, 22.9, 45.4 | 15.9, 14.5, 8.2 | 12.2, 17.3, 10.9 | 7.2, 8.4, 7.8 |
| `rm -r` | 7.6, 4.9, 10.5 | 2.4, 3.8, 1.8 | 2.1, 2.6, 3.9 | 1.4, 1.0, 1.3 |
| `ls -lR` | 38.6, 37.8, 64.6 | 16.5, 15.4, 11.8 | 1.5, 1.7, 1.4 | 1.3, 1.6, 1.6 |
| `find` | 4.8, 4.4, 6.8 | 1.3, 1.1, 1.1 | 0.31, 0.33, 0.33 | 0.37, 0.27, 0.25 |
| `git status` | 9.1, 6.8, 20.1 | 2.3, 2.3, 2.1 | 0.37, 0.46, 0.34 | 0.46, 0.30, 0.38 |

So without successors the cache gains nothing for `tar x` and `rm -r`. Every aim is still missed, and no longer because of reads. In a trace of `tar x`, `ls -lR`, `find` and `rm -r` together,
the kernel asked for 23,500 lookups and attributes, and the mount made 235 reads and 281 requests about leases for them. What is left:

- Each question from the kernel takes about 0.1 ms here, and `ls -l` asks some thirty for each entry. The mount hands every one from thread to thread.
- `tar` as root makes four writes for each file: the create, the owner, the mode and the save. The save also syncs a blob, and reads the store's xattr twice, whose value is not cached.
- `rm -r` makes one write for each file, and nothing else.
- A mount that is not shared still reads the list of moves for each call in a directory that has subdirectories. It was not timed.

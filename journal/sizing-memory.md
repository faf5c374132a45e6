# How much memory an executor gets

## The problem

Every executor got 2 GiB unless an operator said otherwise. With 150 million files on machines of 32 GiB, a cell answered 90,000 of 120,000 operations a second with that, and all of them with 8 GiB.
The variants' indexes take 1.7 to 3.1 bytes a file, so at 2 billion files they would not fit at all. And nine executors on a laptop were promised 18 GiB.

## Options

| | |
|---|---|
| By the store's size at the start | A store that is filled while it runs would keep the memory of an empty one until its restart. Not built. |
| A bound that changes while the executor runs | Every variant would need a way to shrink. Not built. |
| By the machine, and each variant takes only what its store needs | Chosen. |

A larger bound costs little while it is unused. An executor with an empty store held 20 to 36 MB with 2 GiB, and 45 to 67 MB with 32 GiB (one run, one copy of each variant).

The executors get half of the machine, since all variants read through the page cache, and a collector overshoots. Other shares were not measured.
The warden decides, because it knows how many executors share the machine, and must set the limit at which a liar is stopped.

A cell of commit 95de1ea keeps its setting, so that its old wardens can read a new layout during an upgrade.

# Idle watchers

## The problem

Each `Watch` stream, and each of the Go client's watchers, asked for changes 20 times a second. So 6,000 idle ones took the whole rated load.

## The design

Events still come only from voted reads, made with the watcher's own rights. What changes is when a watcher asks.

Every event, and the end of a feed, changes that directory's watch record. A seat sees those keys among each round's changes, and sends every
gateway a *notice*: "in the rounds after A, through B, the watch records of just these directories changed" (`core/notice`).
It ends a notice at each checkpoint, and at the first round with such a directory that is 50 ms later, by the rounds' own times, than the last notice since that checkpoint.
So honest seats send the same notices, and each begins where the last one ended.

A gateway believes a notice once executors of two variants have sent the same. Then:

| It finds | It wakes |
|---|---|
| A notice that goes on from the last | The streams on its directories. |
| A gap before the notice | Every stream, once, at 2,000 a second. |
| No notice for a second, though checkpoints are cut four times a second | Every stream in turn, at that pace, until notices come again. |
| Anything else | Each stream in turn, 10 a second. |

- **A liar cannot hide an event.** One of two variants is honest, so a believed notice is complete. A liar that withholds notices changes nothing while two others send them, and otherwise causes a gap or a silence.
- **A liar cannot cause polls**, since its word alone is not believed. A gateway keeps a bounded number of digests for each executor.
- **No event slips between a read and a sleep.** A stream listens before it reads, and a notice is of committed rounds, which any later read sees.
- **In a mixed cell** seats send no notice before rules 6, since the last release's gateways would close the link. Gateways then find silence, and poll.

The Go client's watcher polls for its first idle second. Then it opens a `Watch` stream to its gateway, only to be woken, and pings the gateway once a second.

## The figures

On four shared cores, 6,000 idle watchers of 20 directories read 12 times in a second, where they had read 120,000 times. After one change in each directory, the last of them had heard in 0.47 s, and of 400 in 0.12 s.
Each figure is from one run of `TestIdleWatchersReadLittleAndMissNothing -watchers N`. They shared one gateway, and three would read 30 times a second. What the seats pay to look through each round's changes was not measured.

## What was not built

- One poll for all streams: no read tells of several feeds, and each watcher has its own rights.
- Learning that the whole cell has not changed: in a busy cell it always has.
- Notices only at checkpoints: an event would wait for up to 250 ms.
- Polling on while a reply says `more` without events: a job's events change the watch record like any others, and one user's jobs would make every stream poll.

A leap expires cursors without changing a watch record, so seats leave out its notice, and the gap wakes everybody. That has no test of its own. The simulator's seats send notices, but its gateways have no watchers.

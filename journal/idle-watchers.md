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

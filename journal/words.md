# Plain words in place of private ones

## The problem

Each fix had added a mechanism and a metaphor for it. A review found that a newcomer could follow the README's first screen and little
after it, and that the glossary lacked most of these words. Some had several meanings. *Admission* was both load control and a monitor's
return. A *life* was a start of a process, and also a founding of a cell. A *keeper* was four different things, and a *door* five.

## The table

Older entries of this journal keep the old words.

| Old | New |
|---|---|
| sentence | directive |
| condemn | decommission; in `blob`, garbage |
| dismiss | terminate |
| custody | disposal; its message is `DisposalReport` |
| holding, holdings | durability statement, durability proofs |
| shelf, shelve | checkpoint log, log |
| keeper | store manager (`checkpoint.Manager`); elsewhere owner, timer, winner |
| shun | avoid |
| duty | obligation |
| debt, in debt | omission, overdue |
| pay, paid | make good, delivered |
| arrears | overdue ticks |
| life | instance; in `blob`, founding |
| reign | era |
| stay | cell session |
| errand | follow-up; in the load generator, expectation |
| door | acceptor; in the console, endpoint |
| porch | address throttle |
| turnstile | handshake limiter |
| guests | open connections |
| heir | replacement; the gateway's `heir.go` is `revocationsync.go` |
| ruse | evasion |
| admission, of requests | load control |

## Words that were not chosen

| For | Word | Why not |
|---|---|---|
| sentence | ejection order | An *order* is already an operator's, and a rotation decommissions without ejecting. |
| condemn, dismiss | rebuild, restart | `rebuild` is a command and the resync that follows. Most restarts have no directive. |
| duty, debt | deadline, backlog | Leases have deadlines, and load control measures a backlog. *Omission* is the literature's name for this fault. |
| life | boot, run | The warden also reads the machine's boot ID, and `run` names many functions. |
| reign | term, epoch, timeline | Raft has terms, which two clones can share. Seats have epochs, and the lab's report has a timeline. |

## What kept its old name

Nothing that is stored, published or sent between releases has changed.

- The warden's file `life` and folder `lives`, and the JSON key `Life` in its records and in a node's configuration. Those two fields
  were marshalled by their Go names, so they now have tags.
- The key `life` in a store's assignment, and the names `reign-…` in a content store.
- `Reign` in the API and in the Go client.
- `condemned` in the report of `recover`, which is also its `--json` output.
- The lab's flag `--ruses`, the fault `forge_sentences`, and the scenarios `door-*`.

The internal protobuf's names did change, since only its numbers travel. One exception had to be checked: `recover` writes some of those
messages with `gob`, which goes by field names. None of them has a renamed field.

## How it was done, and what went wrong

A script replaced the words from a table, so that it could be run again while other work went on. The result compiled at the first try,
which proved little. Reading the changed comments and documents found what a compiler cannot: the verb in "it lives", a variant's own package
named `shelf` in the list of durations, "a session's cell session in a cell", and the report of `recover`. About a hundred phrases
are rewritten one by one. No behaviour was meant to change, and no speed was measured.

# VS2: request IDs that rise by one stop a user's writes

One user with 16 sessions sent 400 writes a second, numbered 1, 2, 3, as the proto allows and the examples did. After 8,192 writes all were `OVERLOADED`. Each ID takes the slot `ID mod 1024`, whose reply is kept for 60 s though it has arrived. That leaves 136 writes a second.

Rules 8 have two remedies ([rules-8.md](../rules-8.md)): spare retry units, and the field `Unanswered`. The typed API had no way to send the second.

## What each gains

A real cell with one gateway, on four cores of a busy machine. The writer has one share, and its IDs rise by one. Each row is a single run.

| Load | Without the field | With it |
|---|---|---|
| The bug's own: 16 sessions, 400 creates a second for 40 s | 15,601 done, none refused | not run |
| 500 sessions, 350,000 `Nonce`s through a gRPC `Pipeline` | 249,500 done, then 100,500 refused, in 12.5 s | all done in 14.4 s, or 24,000 a second |

So the spare units alone mend the reported case. They allow 250,000 in 60 s, about 4,200 a second for the whole cell. With the field the limit was the machine.

A first try with unary calls showed nothing: in 30 s it made 57,000 writes with the field and 105,000 without, none refused. It never reached the spare units' end, and other tests shared the cores during its first half, so those figures do not compare.

## Choices

- **The gateway drops the field until a view shows rules 8**, in typed calls and in pipelines. Dropping is always safe, since replies are only kept for longer. A value above the write's own ID stays and is refused, or a client's mistake would first show at the switch.
- **Guards are never dropped.** Rules 7 ignore `Abandon` on a `Create` and `IfClosed` on an `Open`, so a vault would lock a half-written file. Typed calls add `NoLocator` to both, which means nothing to a write but makes rules 7 refuse it. A check of the gateway's view would have had a gap before the first view.
- **A typed `Rename` has no `and_retain` or `and_hold`.** A term or a hold's name implies the flag, so none can be given and ignored.
- **The Go client keeps stepping its IDs by 1,024.** Under rules 7 the field does nothing, and a gateway of 0.6.0 refuses it, so the stepping could not be deleted. Stepping replaces one record, while the field puts one, deletes one and moves the floor. This was reasoned and not measured.

The tests are in `unanswered_test.go` and `typedflags_test.go` in `internal/daemon/gateway`.

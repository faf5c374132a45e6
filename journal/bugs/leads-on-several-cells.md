# Three leads on several cells

They come from independent testing of the clients.

- **`..` at the root needed no right to search it.** Nor did `.`. The client dropped both before it sent a `Stat`. It now leaves the cell one step to take (`TestAStepThatStaysAtTheRootNeedsTheRightToSearchIt`).
- **A refused rename to the top leaves its forward.** By reading, that is no bug. The name stays free for anybody and is not listed, as after a maker that died. To take the forward back would race with the next maker.
- **A request with two faults gets another error than from one cell.** By reading, either error is true, and the request has no effect. It is left as it is.

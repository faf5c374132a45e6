# Seen once, and never explained

These stood among the README's known issues until 0.7.0. They have no test, so they are no row there.

Three things were each seen once, and have neither a known cause nor a test:

- On an overloaded machine, no write was answered for 7.5 s after a monitor restarted while another machine was away ([the check](promise-checks.md)).
- With every node paused for a quarter of the time, beside a compiler, 72,290 requests were refused ([the runs](one-flow-controller.md)).
- One run at the rated load had a worst window of 725 ms ([the runs](against-the-release.md)).

[Some older failures](old-failures.md) were never explained either. That page also says what has never been checked.

**`make soak` does not pass.** Under a hundred hostile users executors held over 5 GiB, and two other tests failed with no known cause. Most of it has not been run.
The outside check also once found a blob that `collect` had not freed ([both checks](promise-checks.md#9-january-2027-commit-cdc70955)).

The outside check `many-leases` gives no verdict, since a cell with 1.8 million leases takes over the 10 GiB that it allows ([the check](promise-checks.md)).

Tests on real processes can fail on a machine that is short of processor time or whose disk stalls ([one such run](rare-failures.md#a-whole-run-on-an-overloaded-machine)).
Two tests of a lying executor, and [ten more](rare-failures.md#ten-failures-beside-other-clusters), have failed there with no proved cause. That page names them. So have [six in another run](rare-failures.md#six-failures-at-a-load-of-over-400), and [twenty in two more](rare-failures.md#a-run-beside-eight-other-users-of-the-machine).

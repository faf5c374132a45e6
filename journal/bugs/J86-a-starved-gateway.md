# J86: an overload of a starved cell ends partly in unknown outcomes (open)

**Found** by `TestACellThatCannotKeepUpStaysWhole`, which sets no limit on them. With the cell on one core, one run had 102,706 writes done, 108,808 refused and 28,462 unknown.

**Cause.** The gateway reads more slowly than the client sends, so even its refusals come too late ([the first study](../rare-failures.md#no-refusal-from-a-starved-cell-cause-shown-and-mended-in-the-client)). That was not traced again in this run.

**The client now holds calls back** (`client/intake.go`). A link may be owed as many replies as it has had in the last 1 to 2 s, and at least 1,024. Other calls wait in the client, and are refused after a second.
Such a limit had been rejected since it would refuse calls in an election. But holding a call is not refusing it: the refusal comes only while the cell's answers still arrive.
It replaces the rule that refused calls once a thousand had already been lost. A pretend gateway that reads 500 of 1,500 a second lost 7,544 of 30,000 calls under that rule, and now loses none.
A real cell on three cores was offered 25,000 a second of `rearrange` for 10 s, twice each way. It had 16,400 and 45,328 unknown outcomes before, and 13 and none after.

**The lab's count is another thing.** Its report calls an answer unknown if that comes over 10 s after the request was meant to be sent. A generator that has fallen 10 s behind so reports all that it sends.
On four shared cores it reported 398,412 for `deposit`, while a counter in the client saw no unknown outcome at all. On 32 cores, `deposit` at 170,000 a second had 776 before this change and none after, with the generator on time.

**What remains.** A gateway that reads under about 350 calls a second from a link still lets some of the 1,024 run out of patience.

**Slow gateways, measured.** On eight busy cores, one gateway of three was stopped for 50 or 300 ms after each 5 ms, or left a seventh or a fortieth of the processor time that it took. None of the four cost a refusal or an unknown outcome, since its clients left it.
With all three left a seventh, at 20,000 a second, about 14,000 of 240,000 calls ended as unknown. A counter in the client showed that over 99% of them were first attempts which still lay on their link when their patience ended.
A link's allowance follows the pace before the slowdown, and a client cannot tell how far its gateway has read. That needs a word from the gateway, which was not built.
The lead also moved up to five times in such a run: the leader's pings wait behind its other messages to the gateways, so it seems to be cut off from them.

**Test.** `TestAStarvedCellRefusesWhatItCannotDo` is expected to fail, but needs a core that is busy enough.

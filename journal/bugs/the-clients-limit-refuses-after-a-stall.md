# The client's limit refused calls after a stall, and parted writes that go together (mended)

Both came with the limit on what a gateway is owed ([J86](J86-a-starved-gateway.md)), and neither was released. They were found by reading `client/intake.go`, and shown on a real cell beside 0.6.0's client.

**After a stall.** All gateways were paused for 2.5 s under 3,000 calls a second, a twentieth of the rated load. In three runs the client refused 61, 107 and 62 calls as `OVERLOADED`. That of 0.6.0 refused none.
The refusal did wait for the cell's answers, but the call's second had run during the stall. So the first answer doomed every older call that the next 10 ms had no room for.

The second is now counted on a clock that stops half a second after the cell's last answer. Two more runs had no error. Beginning the second anew after each lull was weighed on paper:
a starved gateway that answers in bursts would then never cause a refusal, which is J86 again.

**Writes that go together.** With 1,023 replies owed, a frame ended after the first write of a `DoTogether`. The process was stopped, and only that write took effect. With 100 owed, both did.
Calls that are begun during one `DoTogether` now share a group. The limit holds back its first call, or none. `put` alone keeps at most 512 calls under way, so it takes a program that uses its client for more.

**Tests.** `client.TestWhatGathersInAStallIsSentAfterIt` and `client.TestTheLimitOnWhatIsOwedPartsNoWritesThatGoTogether`.

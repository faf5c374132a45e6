# LIM9: seats that answered slowly cost a user her pace

**Found by** independent testing of the limits on 1270936f.

**How it showed.** While the seats stopped together for 0.15 s at a time, a user who asked for half of her share had half of that refused.

**Cause.** She could have 16 ms and two commits of her pace unanswered. The seats' own delay was left out.

**Fix.** The budget tells of the recent peak of the window's delay, and she may have that much more unanswered (`flow/stalls.go`).

That bound is there for requests that cost far more than they weigh, and those look just like a stall: more room makes a longer silence, which earns more room.
So a delay under 50 ms earns nothing, and neither does any for 10 s after the two fastest seats have fallen short.
A full window was tried first as that sign. It failed, since a window is also full while it grows to a new delay.

**Cost.** A user whose requests cost over ten times their weight can fill the window for a moment in every 10 s. That is by reading and from the model, and was not measured on real processes.

**Tests.** `flow.TestAUserWithinItsPaceIsNotRefusedWhenTheSeatsAnswerSlowly` and `TestCostlyRequestsEarnAUserNoLastingRoom`.

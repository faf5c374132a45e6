# TO7: `verify --store` hung with a share

**Found by** independent testing of 68d39290.

**How it showed.** It said nothing and kept no failure until the server was back.

**Cause.** To name the run, it compared the two addresses by a `stat` that nothing bounded.

**Fix.** It gives that 5 s, and then takes them for different.

**Test.** `TestCallsOnAShareThatHangsEndAndWorkAgainLater`.

# J76: small replies that suddenly turn large can overflow a seat's link (open)

**Found** by reading `intake/window.go`. An administrator whose replies have been small can have listings on their way whose replies can hold 313 MiB, where the window is meant to hold 56 MiB. No real link has been seen to overflow.

**Cause.** A bulky read takes places by the size of its connection's latest replies.

**Not fixed.** To expect the worst of each would leave a gateway 448 listings in flight, which is about 3,000 a second when an answer takes 150 ms. A cell with slow disks would then refuse a load that it can do.
A fix needs the seat to hold back what its link cannot take.

**Test.** `intake.TestRepliesThatSuddenlyTurnLargeStillFitASeatsLink` is expected to fail.

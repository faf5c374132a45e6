# F2d: a sudden flood left a slow holder behind for over 2 s

**Found** when the tests of many users were written again for the model cell of `flow`.

**Cause.** It takes about 0.4 s at the full pace to show that the two fastest seats fall short of the rating. The floor was then a quarter of their pace.
So a holder with a third of it had only a twelfth left over for its arrears.

**Fix.** The work of those 0.4 s counts towards the quarter. While it lasts, and an executor has owed something for 0.2 s, the cell may go at a sixteenth.
In the first 8 s of the model's flood that holder is behind for 0.5 s, where it was 2.3 s.

To allow this throughout an overload let a liar hold the cell to 23% for 10 s, so it is allowed only in the first 8 s.

**Cost.** Beside a liar, the model cell does 27% of its capacity in an overload's first 10 s, where it did 33%. After that it does 25 to 30%, as before.

**What remains.** A holder with a quarter of the others' pace or less stays behind.

**Test.** `flow.TestAFloodOfUsersGivesWayToAHolderThatCannotDoItsRatedWeight`.

**Attacked.** A second reader found nothing. The case itself was not tried on real processes.

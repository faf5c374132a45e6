# J66, J67: the cell stops where no two sound copies agree

## Who found it

An independent reading of 5b613b91.

## Why it is no bug

In J66 all three seats differ on a round, and in J67 a liar and a damaged standby make a tie. Each takes two faulty executors. The design then asks for a refusal, which is what clients get.
The round cannot be dropped, since it is committed, and the cell cannot choose a side of a tie without trusting one copy.

## Test

`TestTieWaitsForAStandby` and `TestAnOperatorCanAcceptAHistoryThatIsTied` show the refusal and its end, and `TestALiarAloneMakesNoTie` that one fault is not enough.

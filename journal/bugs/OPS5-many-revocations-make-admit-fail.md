# OPS5: many revocations make `admit` fail

**Found by** independent testing of the operator's tools on 1270936f.

**How it showed.** With 1,000 noted revocations of long names, `admit` got `INVALID`, and the cell stayed down.

**Cause.** They went in one message, which holds 256 KiB.

**Fix.** The client sends the surplus ahead with `StageRevocations`, and the gateway gives the monitors one order with all. Several admissions would not do: the cell would serve after the first.
Each message says how many went before it, so a connection that was replaced in between cannot admit with a part.

After an accepted loss the command also repeated every revocation that was ever noted, one at a time. The cell serves only once it has all that were sent, so one is now enough.

**Cost.** One more call in the API.

**Test.** `gateway.TestOneAdmissionBringsAFullListOfRevocations`, with 13,333 of the longest names.

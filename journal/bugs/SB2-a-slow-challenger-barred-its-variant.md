# SB2: a slow challenger kept its variant from another seat

**Found by** independent testing.

**How it showed.** A slow standby of the fourth variant had tried out for one seat in vain. Another seat's variant then lied, and that seat stayed vacant for 12 to 16 s beside a well copy of the fourth.

**Cause.** A variant may challenge for only one seat, and the slow copy still lingered for the first.

**Fix.** A challenger bars its variant only while its own seat wants it, or it could take the other. Three seats then voted 65 ms after the lie.

**Test.** `control.TestASlowChallengerKeepsNoOtherCopyOfItsVariantFromASeat`.

# REC1 and VAR2: an outage used up the period of a file that had been held, retained or reclassified

**Found by** independent testing of clients' records and of the variants, on 1270936f.

**How it showed.** After an outage longer than a compliance vault's period, such files could be removed, while an untouched one was still locked.

**Cause.** To fix a file wrote its end as a wall time, and no later outage moved that.

**Fix.** Under rules 9 a fixed file also keeps that end in lease time, as the part *due*. Once its own retention has passed, the vault's mode binds it until then. An extension keeps the due, and only an override that shortens a governance retention drops it.

Its *since* could not serve: a file that rules 8 fixed has its last stamp there, so a hold lifted in the ninth year of ten would have locked it until the nineteenth.

**What remains.** A file that was fixed before the switch to rules 9 has only its wall time. Nothing records how much of its period was left.

**Cost.** Up to six bytes in each fixed file.

**Test.** `spec/cases/11-due.txt`, and the random runs.

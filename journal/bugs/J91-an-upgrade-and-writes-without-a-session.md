# J91: an upgrade fails writes that have no session (open)

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** On three machines of a9c50f9f, 64 writers without a session went on while the programs were upgraded. In each of ten runs, 64 to 192 writes ended as `OUTCOME_UNKNOWN`. The promise is that an upgrade gives clients no error.

**Cause.** A gateway whose turn has come ends with writes in flight, and only a session makes it safe to send one again.

**Why it is open.** A gateway would have to tell its clients to leave, and answer what it has before it ends. That changes the protocol, and was not tried.

**The rest of the suspicion.** A warden's nodes end with it, which [UPGRADING.md](../../docs/operating/UPGRADING.md) says, and which costs clients the same.
That programs of 0.4.0 cannot read large files under rules 6 is an upgrade step in the changelog. Neither was tried again.

**Test.** `TestAnUpgradeFailsNoWriteWithoutASession`, which is expected to fail.

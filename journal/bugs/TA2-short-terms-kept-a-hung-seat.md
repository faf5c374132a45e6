# TA2: short terms kept a hung seat

**Found by** an independent check of the promises of the core.

**How it showed.** With five monitors and a follower that was killed every 1.5 s, a hung seat was not replaced in 30 s.

**Cause.** Each start of that follower has the leader begin a new term, and each term counted the 2 s of lateness from nothing.

**Fix.** A monitor's census keeps each tenure's overdue time, its silence, and for how long it has been proved. A term that begins within 3 s goes on from those. A challenger must still match a fresh vote in the new term.

**Cost.** None. A monitor that has not led lately still starts from nothing, since it has seen no votes. So does every judgement if terms last under half a second.

**Test.** `control.TestShortTermsKeepNoLateHolderSeated` and `TestShortTermsCostAHolderNoMoreForAPause`. A transcript that recorded the forgetting now records the ejection.

## Attacked

The latest fix was read by an independent tester, who found nothing.

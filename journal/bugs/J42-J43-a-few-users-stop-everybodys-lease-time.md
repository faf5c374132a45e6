# J42, J43: a few users stop everybody's lease time

## How it showed

It was suspected from reading the journal and the code. In the flow controller's model, eight users' keepalives stop lease time for 30 s. A cache lease that is not released meanwhile makes every write in its directory fail.

## Cause

There is one lease time. To spare one name whose renewals are held up, the leader spares all.

## Why it is open

A shorter stop would cost an honest crowd its leases. A gateway could release a recalled cache lease by its own clock, but one bad clock would then give stale reads.

The cure needs new rules. Each report of a timer would carry a hash of its holder's name, or 0 for a cache record, and gateways would name those whose renewals are held up.
Lease time would run on in an overload, and the leader would put off only those names' decisions.

## Test

`flow.TestAFewUsersRenewalsDoNotProlongADeadClientsCacheLease` is expected to fail. `gateway.TestAWriteThatStaysBlockedIsRefusedAndNeverRuns` shows the refusal.

# O13. `status` and `admit` asked the gateway that was cut off

## How it showed

The old leader's machine was cut off from the other two, which waited for `admit`. `status` showed only that a monitor heard no majority, and `admit` was refused ten times.

## Cause

With no leader, the client used the gateway with the highest round, which was the old leader's.

## Fix

With no leader, the status has the alarms of every gateway, and `admit` goes through each in turn until it is accepted. A refusal gives each different reason.

## Cost

An `admit` that is refused takes one call for each gateway, and up to 4 s for each that is silent.

## Test

`TestAdmitReachesTheMonitorsThatWait`, in `test/`.

## Attacked

The test fails with the fix taken out. By reading, each gateway's monitors judge an `admit` as before, so trying all gives an administrator nothing new.
The first reproduction gives no verdict, since its monitors now elect a leader, and none waits for an admission.

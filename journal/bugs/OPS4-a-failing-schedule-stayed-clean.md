# OPS4: a schedule of `verify` failed for ever beside "clean"

## Who found it

Independent testing of the operator's tools on 1270936f.

## How it showed

`verify /deeds --every` ran, and `/deeds` was renamed. Every run failed, and `status` said healthy and clean.

## Cause

Every missing path was taken for a typing mistake.

## Fix

A failure is kept if the path has a record, with a schedule or without, since a timer's runs have none. A service that starts on the missing path keeps it too. A run of the same directory by its new name ends the alarm.

## Cost

A run by hand on a path that was verified once and then removed raises an alarm, until a path above it has been verified.

## Test

`TestAVerifiedPathThatIsGoneRaisesAnAlarm`.

# PUB4: a hung `credential_process` held a mount's call for minutes

## Who found it

Independent testing against public reports of other systems, on 1270936f.

## How it showed

The program stopped answering at a renewal. A `cat` still waited after 800 s.

## Cause

Each try of each request ran it for a minute, under the library's lock and with no context. The watchdog took the late end for a stopped process, and began afresh.

## Fix

One run serves all requests. They keep the old keys while those are good. Otherwise they wait until 25 s after its start, and then fail at once with an error that names it. The program keeps its minute.

## Cost

A person who takes over 25 s to answer a second factor, after the old keys have expired, sees requests fail meanwhile.

## Test

`TestAHelperThatHangsIsRunOnceAndNamed`.

# W3. A proxy variable broke half of the client

Found by independent testing of buckets and the environment on 5b613b91.

## How it showed

With `HTTPS_PROXY` set, `ls` worked, `status` and `collect` said `NO_MAJORITY`, and a save took 20 s.

## Cause

gRPC heeds that variable, and the pipelined links do not.

## Fix

Both kinds of connection have one dialer, which goes straight to the gateway. No other gRPC client is in a release.

## Cost

None. The client never worked through a proxy alone.

## Test

`client.TestAProxyVariableDivertsNoCall`.

## Attacked

Independent testing reran its script, with and without the trigger. Nothing else was tried.

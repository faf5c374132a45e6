# FL3b: a stall of a second failed a new volume

**Found by** repeating the tests of 68d39290 on crowded cores. `TestCallsThatWaitWhileACellIsAddedAreRouted` failed in its fifth run under the race detector.

**How it showed.** `MakeVolume` gave `NO_MAJORITY` after 3 s, though the client's patience was 30.

**Cause.** It asked once whether the gateways had told of the new cell, and gave each a second.

**Fix.** It asks again for as long as the patience lasts.

**Test.** `client.TestAGatewaysStallFailsNoNewVolume`.

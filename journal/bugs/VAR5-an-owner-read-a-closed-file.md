# VAR5: an owner read a locked file that an operator had closed

**Found by** independent testing of the variants on 1270936f.

**How it showed.** After `chmod --override 000` on a file in a vault, its owner was still given its digest and locator.

**Cause.** The rules exempt an owner, which is harmless only while she can change the mode herself.

**Fix.** Under rules 9 the exemption ends, in attributes and in `Open` with `Created`, once a file is *sealed*: settled in a vault, or elsewhere with a hold or a retention in its node.
Outside a vault a retention that has ended still seals. Otherwise attributes would change without a write, which a cache lease forbids, and she can then give herself the right to read.

**Cost.** A depositor cannot read back a locked file to which she herself gave no right to read.

**Test.** `spec/cases/11-sealed.txt`, and the random runs.

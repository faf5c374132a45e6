# DSK4: a returning copy lifted a tie

**Found by** a rare failure in CI, and independent testing of the disks on 1270936f.

**How it showed.** A rotten seat and a liar were tied with two other variants. While returning standbys replayed, 23 to 52 writes were confirmed on the false history.

**Cause.** The tie was worked out afresh for each entry, and a replay under way counted as agreeing.

**Fix.** A tie stands until finished replays outweigh it. Writes wait that much longer ([more](../rare-failures.md#a-tie-that-came-and-went)).

**Test.** `control.TestATieStandsWhileACopyThatHasReturnedReplays`.

//go:build known

package disposal

import "testing"

// The liar c signs no durability statement, and a1 has been rebuilt. Until its old store goes, it cannot be again.
func TestALiarBlocksNoRebuildInAPoolWithoutStandbys(t *testing.T) {
	report := reportOf("b1")
	report.DurabilityProofs = append(report.DurabilityProofs, durability("a1", 2, directiveRound+1))
	if !(Reports{"m1": report, "m2": report, "m3": report}).MayDelete(cellOf("a1 b1 c1"), "a1", 1, now) {
		t.Error("the old store stays for as long as the liar likes")
	}
}

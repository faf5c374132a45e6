//go:build known

package warden

import "testing"

// The honest a2 is down, and the liar's b2 says that its store is not durable yet.
func TestALiarPausesNoUpgradeWhileAnHonestCopyIsAway(t *testing.T) {
	const outdated = "a1 b1 c1 c2 a3 b3"
	if whoseTurn(viewOf(outdated, "a2 down")) == "" {
		t.Fatal("want a turn while only one copy is away")
	}
	if whoseTurn(viewOf(outdated, "a2 down", "b2 flushing")) == "" {
		t.Error("the liar has paused the upgrade")
	}
}

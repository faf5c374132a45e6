//go:build known

package control

import "testing"

// One record has rotted in the seat a1, a client's write replaces it, and the seat c1 sides with a1. No audit then differs.
// Without a tie, the warden deletes a condemned store as soon as those two variants hold a later checkpoint.
func TestARottenSeatAndALiarGetNoSoundStoreDeleted(t *testing.T) {
	for _, executors := range []string{threeVariants, fourVariants} {
		c := cellOf(t, executors, "a1 c1: become lying", "run 200ms", "a1 c1: become honest", "run 2s")
		if c.state.SentenceOf("b1").GetWrong() && len(c.state.Ties) == 0 {
			t.Errorf("among %s, the sound b1 is condemned, and nothing keeps its store", executors)
		}
	}
}

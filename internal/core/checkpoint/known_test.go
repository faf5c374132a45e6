//go:build known

package checkpoint

import "testing"

// Without c1, a rotten a1 and a lying variant b would be believed.
func TestAClaimToLagDoesNotSlowAResyncAmongSixExecutors(t *testing.T) {
	expectFullPaceBesideAClaimToLag(t, "a", "a1", "b1", "b2", "c1")
}

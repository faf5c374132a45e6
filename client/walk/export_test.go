package walk

import "testing"

// UseBatchesOf shrinks what a walk holds on its way back, for the rest of a test.
func UseBatchesOf(t *testing.T, entries int) {
	stamped, suspects := maxStamped, maxSuspects
	maxStamped, maxSuspects = entries, 2*entries
	t.Cleanup(func() { maxStamped, maxSuspects = stamped, suspects })
}

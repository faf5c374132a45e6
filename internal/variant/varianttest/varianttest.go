// Package varianttest holds a variant to spec/SPEC.md and to the contract of package
// variant. A variant's own tests call Run, with and without the race detector.
//
// Every round goes first to the reference model, whose state is checked against the
// specification's invariants, and then to the variant, which must equal it to the byte.
// Failures print requests in the notation of spec/cases, so that a sequence that went
// wrong can be made into a case. Every seed is in its test's name.
package varianttest

import (
	"testing"

	"ledgerline/internal/core/variant"
)

// testMemoryBytes is small, so that caches and buffers meet their bounds.
const testMemoryBytes = 64 << 20

// Variant is an implementation under test.
type Variant struct {
	Name string
	Open variant.Open
}

// Run runs the whole suite, each part as a subtest. Several stores are open at once.
func Run(t *testing.T, open variant.Open) {
	v := Variant{Name: "variant", Open: open}
	t.Run("cases", func(t *testing.T) { testCases(t, v) })
	t.Run("store", func(t *testing.T) { testStore(t, v) })
	t.Run("timers", func(t *testing.T) { testTimers(t, v) })
	t.Run("schedule", func(t *testing.T) { testPurgeSchedule(t, v) })
	t.Run("entropy", func(t *testing.T) { testEntropy(t, v) })
	t.Run("paging", func(t *testing.T) { testPaging(t, v) })
	t.Run("limits", func(t *testing.T) { testLimits(t, v) })
	t.Run("trash", func(t *testing.T) { testMuchTrash(t, v) })
	t.Run("audit", func(t *testing.T) { testLongAuditLog(t, v) })
	t.Run("loaded", func(t *testing.T) { testLoaded(t, v) })
	t.Run("random", func(t *testing.T) { Compare(t, v) })
}

func must(t testing.TB, what string, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%s: %v", what, err)
	}
}

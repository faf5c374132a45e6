// Package varianttest holds a variant to spec/SPEC.md and to the contract of
// package variant. A variant's own tests call Run and Benchmark.
//
// Failures print requests in the notation of spec/cases, so that a sequence
// that went wrong can be made into a case. Every seed is in its test's name.
package varianttest

import (
	"cmp"
	"flag"
	"testing"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// testMemoryBytes is small, so that caches and buffers meet their bounds.
const testMemoryBytes = 64 << 20

var rulesFlag = flag.Uint("rules", uint(meta.NewestRules), "the newest version of the rules that the variant is held to")

// Variant is an implementation under test.
type Variant struct {
	Name string
	Open variant.Open
	// newest is the newest version of the rules to test, or 0 for that of the flag.
	newest meta.Rules
}

func (v Variant) newestRules() meta.Rules { return cmp.Or(v.newest, meta.Rules(*rulesFlag)) }

// Run runs the whole suite, each part as a subtest on stores of its own.
// The cases and the random rounds cover every version of the rules up to the
// flag -rules, and the switch between them. The other parts run on the newest.
func Run(t *testing.T, open variant.Open) { RunThrough(t, open, meta.Rules(*rulesFlag)) }

// RunThrough is Run with the newest version of the rules given.
func RunThrough(t *testing.T, open variant.Open, newest meta.Rules) {
	v := Variant{Name: "variant", Open: open, newest: newest}
	t.Run("cases", func(t *testing.T) { testCases(t, v) })
	t.Run("store", func(t *testing.T) { testStore(t, v) })
	t.Run("timers", func(t *testing.T) { testTimers(t, v) })
	t.Run("schedule", func(t *testing.T) { testPurgeSchedule(t, v) })
	t.Run("entropy", func(t *testing.T) { testEntropy(t, v) })
	t.Run("random", func(t *testing.T) { testRandom(t, v) })
	t.Run("paging", func(t *testing.T) { testPaging(t, v) })
	t.Run("limits", func(t *testing.T) { testLimits(t, v) })
}

func must(t testing.TB, what string, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%s: %v", what, err)
	}
}

// Package varianttest holds a variant to spec/SPEC.md and to the contract of
// package variant. A variant's own tests call Run and Benchmark.
//
// Failures print requests in the notation of spec/cases, so that a sequence
// that went wrong can be made into a case. Every seed is in its test's name.
package varianttest

import (
	"cmp"
	"flag"
	"fmt"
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
// It covers every version of the rules up to the flag -rules. The cases and the
// random rounds also cover the switch between them.
func Run(t *testing.T, open variant.Open) { RunThrough(t, open, meta.Rules(*rulesFlag)) }

// RunThrough is Run with the newest version of the rules given.
func RunThrough(t *testing.T, open variant.Open, newest meta.Rules) {
	v := Variant{Name: "variant", Open: open, newest: newest}
	t.Run("cases", func(t *testing.T) { testCases(t, v) })
	t.Run("store", func(t *testing.T) { testStore(t, v) })
	t.Run("random", func(t *testing.T) { testRandom(t, v) })
	runUnderEach := func(name string, test func(*testing.T, Variant)) {
		for rules := meta.OldestRules; rules <= newest; rules++ {
			held := Variant{Name: v.Name, Open: open, newest: rules}
			t.Run(fmt.Sprintf("%s/rules=%d", name, rules), func(t *testing.T) { test(t, held) })
		}
	}
	runUnderEach("timers", testTimers)
	runUnderEach("schedule", testPurgeSchedule)
	runUnderEach("entropy", testEntropy)
	runUnderEach("paging", testPaging)
	runUnderEach("limits", testLimits)
}

func must(t testing.TB, what string, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%s: %v", what, err)
	}
}

package varianttest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"ledgerline/meta"
)

var (
	operationsFlag = flag.Int("operations", 0, "about how many random operations to compare (0: a seed of each profile for each course of the rules)")
	auditFlag      = flag.Bool("audit", false, "with -operations, still check the model's invariants after every round")
	firstSeedFlag  = flag.Int("first-seed", 0, "the first seed of the random operations")
	shardsFlag     = flag.Int("shards", 1, "how many runs share the seeds of -operations")
	shardFlag      = flag.Int("shard", 0, "which of those runs this is, from 0")
)

// operationsPerSeed keeps a seed's state small, so that its requests keep colliding,
// its invariants can be checked after every round, and a failure is quick to repeat.
const operationsPerSeed = 20_000

// course says what a run begins with, and which rules its halves follow.
type course struct {
	old           bool // oldRecords, and not an empty state
	first, second meta.Rules
}

// The seeds of a profile take each course in turn.
var courses = []course{
	{true, meta.NewestRules, meta.NewestRules},
	{false, meta.OldestRules, meta.NewestRules},
	{true, meta.OldestRules, meta.OldestRules},
	{true, meta.OldestRules, meta.NewestRules},
}

// Compare gives random rounds to the model and to every variant, and fails at the first
// difference. Each seed has a profile, and decides the rounds and also when each variant makes
// plans, reads views, stores a checkpoint, restarts its machine or reopens its store.
// As many seeds run at once as the flag -parallel allows.
//
// Unless -run, -first-seed or -shard picks other seeds, it also fails if the rounds
// missed an operation, a refusal or a table.
func Compare(t *testing.T, variants ...Variant) {
	seeds := *operationsFlag / operationsPerSeed
	if seeds == 0 {
		seeds = len(courses) * len(profiles)
	}
	if *shardFlag < 0 || *shardFlag >= *shardsFlag {
		t.Fatalf("there is no shard %d of %d", *shardFlag, *shardsFlag)
	}
	first := *firstSeedFlag + seeds*(*shardFlag)/(*shardsFlag)
	end := *firstSeedFlag + seeds*(*shardFlag+1)/(*shardsFlag)
	seen := newCoverage()
	for seed := first; seed < end; seed++ {
		p := &profiles[seed%len(profiles)]
		t.Run(fmt.Sprintf("%s,seed=%d", p.name, seed), func(t *testing.T) {
			t.Parallel()
			seen.add(compare(t, uint64(seed), p, variants))
		})
	}
	t.Cleanup(func() {
		t.Logf("%d seeds passed, with %d operations", seen.runs, seen.operations)
		if first == 0 && seen.runs >= max(end, len(courses)*len(profiles)) {
			seen.check(t)
		}
	})
}

func compare(t testing.TB, seed uint64, p *profile, variants []Variant) *coverage {
	c := courses[seed/uint64(len(profiles))%uint64(len(courses))]
	start := newRig
	if c.old {
		start = newOldRig
	}
	r := start(t, variants...)
	if *operationsFlag > 0 && !*auditFlag {
		r.auditedRecords /= 100
	}
	for i, h := range r.hosts {
		h.random = rand.New(rand.NewPCG(seed, uint64(1+i)))
	}
	r.next.Rules = c.first
	g := newGenerator(r, rand.New(rand.NewPCG(seed, 0)), p)
	// Each profile has one run of the newest rules with an audit log, and one without.
	g.audits = (seed%uint64(len(profiles))+seed/uint64(len(profiles)))%2 == 1
	if c.old {
		g.learnOldState()
	}
	seen := g.seen
	// One leap comes before the switch, and two after it, so that a feed can outlive its former gap.
	leapsAt := []int{operationsPerSeed * 3 / 8, operationsPerSeed * 6 / 8, operationsPerSeed * 7 / 8}
	for seen.operations < operationsPerSeed {
		if seen.operations >= operationsPerSeed/2 && r.next.Rules != c.second {
			switchRules(g, c.second)
		}
		if len(leapsAt) > 0 && seen.operations >= leapsAt[0] {
			r.leap(1 << 20)
			leapsAt = leapsAt[1:]
		}
		seen.note(r, g.step())
		for _, h := range r.hosts {
			h.bustle()
		}
	}
	r.finish()
	return seen
}

// switchRules has every variant start again with rounds of both versions to replay, or with a store of the former's last round.
func switchRules(g *generator, rules meta.Rules) {
	r := g.rig
	// Some periods end in an outage just before the switch, which must not lock their files again.
	r.begin()
	g.settlingDeposits()
	g.settlingDeposits()
	g.deadlines.follow(r.end().results.Changes)
	r.wait(200 * time.Millisecond)
	g.outage()
	g.seen.note(r, g.step())
	if g.oneIn(3) {
		r.restart()
	}
	r.next.Rules = rules
	g.seen.note(r, g.step())
	for _, h := range r.hosts {
		h.applyQueued(0)
		h.stop()
		h.start()
	}
}

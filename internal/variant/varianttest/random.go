package varianttest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"ledgerline/meta"
)

var seeds = flag.Uint64("seeds", 4, "how many seeds the comparison with the model runs")

const roundsPerSeed = 800

// Compare gives random rounds to the model and to every variant, and fails at
// the first difference. The source decides the rounds, and also when each
// variant stores a checkpoint, restarts its machine or reopens its store.
// The first third of the rounds is under the oldest rules, and the rest under
// those of the flag -rules.
func Compare(t testing.TB, source rand.Source, rounds int, variants ...Variant) {
	compare(t, source, rounds, rounds/3, coverage{}, variants...)
}

// compare switches from the oldest rules to the newest after so many rounds.
func compare(t testing.TB, source rand.Source, rounds, switchAfter int, seen coverage, variants ...Variant) {
	r := newRig(t, variants...)
	newest := r.next.Rules
	r.next.Rules = meta.OldestRules
	g := newGenerator(r, rand.New(source))
	for done := range rounds {
		if done == switchAfter {
			r.next.Rules = newest
		}
		seen.note(r, g.step())
		for _, h := range r.hosts {
			h.bustle(g.Rand)
		}
	}
	r.finish()
}

func testRandom(t *testing.T, v Variant) {
	never := func(uint64) int { return roundsPerSeed }
	t.Run("rules=1", func(t *testing.T) { testSeeds(t, v, never, nil) })
	if v.newestRules() < meta.Rules2 {
		return
	}
	// Odd seeds switch in mid-run, with the handles, leases and links that they have by then.
	atOnceOrLater := func(seed uint64) int { return int(seed%2) * roundsPerSeed / 2 }
	t.Run("rules=2", func(t *testing.T) { testSeeds(t, v, atOnceOrLater, wantedUnderRules2) })
}

func testSeeds(t *testing.T, v Variant, switchAfter func(seed uint64) int, alsoWanted []string) {
	seen, completed := coverage{}, uint64(0)
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			compare(t, rand.NewPCG(seed, 0), roundsPerSeed, switchAfter(seed), seen, v)
			completed++
		})
	}
	if completed == *seeds {
		seen.check(t, alsoWanted)
	}
}

// coverage counts the situations that the generator has reached.
type coverage map[string]int

// outcomes lists, with OK, the codes that each operation must be seen to give.
// TOO_MANY_LINKS, OVERLOADED and the other large limits are for testLimits.
var outcomes = map[meta.Op][]meta.Code{
	meta.OpStat:        {meta.NotFound, meta.NotDirectory, meta.AccessDenied, meta.NameTooLong, meta.Loop, meta.BadHandle},
	meta.OpReadlink:    {meta.Invalid},
	meta.OpList:        {meta.NotDirectory, meta.AccessDenied},
	meta.OpGetXattr:    {meta.NoAttribute, meta.AccessDenied},
	meta.OpGetLease:    {meta.LeaseLost},
	meta.OpChanges:     {meta.Invalid, meta.AccessDenied, meta.CursorExpired},
	meta.OpCreate:      {meta.Exists, meta.AccessDenied, meta.Invalid, meta.VersionMismatch, meta.LeaseLost, meta.StaleRequest, meta.SessionEnded},
	meta.OpMknod:       {meta.NotPermitted},
	meta.OpLink:        {meta.Exists, meta.NotPermitted, meta.Retained},
	meta.OpUnlink:      {meta.IsDirectory, meta.NotPermitted, meta.Retained},
	meta.OpRmdir:       {meta.NotDirectory, meta.NotEmpty},
	meta.OpRename:      {meta.Exists, meta.Invalid, meta.NotEmpty, meta.IsDirectory, meta.NotDirectory, meta.NotPermitted, meta.Retained},
	meta.OpSetAttr:     {meta.IsDirectory, meta.Invalid, meta.AccessDenied, meta.NotPermitted, meta.Retained},
	meta.OpSetXattr:    {meta.Exists, meta.NoAttribute, meta.NoSpace, meta.NotPermitted},
	meta.OpRemoveXattr: {meta.NoAttribute},
	meta.OpRetain:      {meta.NotPermitted, meta.NotDirectory, meta.Retained},
	meta.OpHold:        {meta.NotPermitted, meta.Exists, meta.NoSpace},
	meta.OpUnhold:      {meta.NotFound},
	meta.OpWatch:       {meta.NotDirectory},
	meta.OpUnwatch:     {meta.NotPermitted},
	meta.OpKeepAlive:   {meta.SessionEnded, meta.AccessDenied},
	meta.OpOpen:        {meta.IsDirectory, meta.AccessDenied, meta.Conflict, meta.Retained},
	meta.OpClose:       {meta.BadHandle},
	meta.OpAcquire:     {meta.Conflict, meta.AccessDenied},
	meta.OpRenew:       {meta.LeaseLost},
	meta.OpRelease:     {meta.LeaseLost},
}

// situation is a kind of success that the generator must reach.
type situation func(call *meta.Call, reply *meta.Reply) bool

func flagged(op meta.Op, flag meta.Flags) situation {
	return func(c *meta.Call, _ *meta.Reply) bool { return c.Op == op && c.Flags&flag != 0 }
}

var situations = map[string]situation{
	"Follow":              flagged(meta.OpStat, meta.Follow),
	"NoReplace":           flagged(meta.OpRename, meta.NoReplace),
	"Exchange":            flagged(meta.OpRename, meta.Exchange),
	"MustExist":           flagged(meta.OpSetXattr, meta.MustExist),
	"Override":            flagged(meta.OpRetain, meta.Override),
	"Default":             flagged(meta.OpRetain, meta.Default),
	"Created":             flagged(meta.OpOpen, meta.Created),
	"a fenced write":      func(c *meta.Call, _ *meta.Reply) bool { return c.Op == meta.OpSetAttr && c.Lease != 0 },
	"a guarded write":     func(c *meta.Call, _ *meta.Reply) bool { return c.Op == meta.OpSetAttr && c.IfVersion != 0 },
	"an unlinked file":    func(_ *meta.Call, r *meta.Reply) bool { return r.Attr.Type == meta.TypeFile && r.Attr.Nlink == 0 },
	"a removed directory": func(_ *meta.Call, r *meta.Reply) bool { return r.Attr.Type == meta.TypeDirectory && r.Attr.Nlink == 0 },
	"a sealed file":       func(c *meta.Call, r *meta.Reply) bool { return c.Op == meta.OpCreate && r.Attr.RetainMode != 0 },
	"a partial listing":   func(_ *meta.Call, r *meta.Reply) bool { return r.Page.Len > 0 && r.More },
	"a partial feed":      func(_ *meta.Call, r *meta.Reply) bool { return len(r.Events) > 0 && r.More },
}

const tables = "cdghilrsx"

func (seen coverage) note(r *rig, s *step) {
	replies := s.replies()
	for i, call := range s.calls() {
		reply := r.decode(replies[i])
		seen[call.Op.String()+" "+reply.Code.String()]++
		seen.noteRules2(&call, &reply)
		for name, reached := range situations {
			if reply.Code == meta.OK && reached(&call, &reply) {
				seen[name]++
			}
		}
	}
	for change := range s.results.Changes.All() {
		if change.Deleted {
			seen["a deletion from table "+string(change.Key[:1])]++
		}
	}
	seen["a void decision"] += len(s.results.Void)
	seen["a decision"] += len(s.round.Decisions) - len(s.results.Void)
}

func (seen coverage) check(t *testing.T, alsoWanted []string) {
	wanted := append([]string{"a void decision", "a decision"}, alsoWanted...)
	for op := meta.OpStat; op <= meta.LastOp; op++ {
		for _, code := range append(outcomes[op], meta.OK) {
			wanted = append(wanted, op.String()+" "+code.String())
		}
	}
	for name := range situations {
		wanted = append(wanted, name)
	}
	for _, table := range tables {
		if table != 'g' {
			wanted = append(wanted, "a deletion from table "+string(table))
		}
	}
	for _, name := range wanted {
		if seen[name] == 0 {
			t.Errorf("the generator never reached: %s", name)
		}
	}
}

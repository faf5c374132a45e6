package judge

import (
	"bytes"
	"flag"
	"fmt"
	"hash/maphash"
	"reflect"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/wire"
)

var deeper = flag.Int("deeper", 0, "search so many moves beyond each model's depth")

// model is a game against the real judge. After the opening, the moves are
// tried in every order, up to a depth. Every copy of variant c may lie.
type model struct {
	name, executors string
	opening, moves  []string
	depth           int
}

const liar = "c"

var models = []model{
	{
		name: "votes", executors: "a1 b1 c1 a2 b2 c2", depth: 4,
		opening: []string{"run 250ms", "skip 250ms"},
		moves: []string{
			"round", "skip 2s", "elect", "A: work honest", "B: work honest", "A: crash", "*: restart",
			"C: work lying", "C: work no-digests", "C: crash",
		},
	},
	{
		// With the liar's seat and another empty at once, its next copy sits elsewhere.
		name: "changing seats", executors: "a1 b1 c1 a2 b2 c2 d1", depth: 4,
		opening: []string{"run 250ms", "a2 d1: crash", "skip 250ms"},
		moves:   []string{"round", "propose", "skip 1s", "A C: crash", "B: crash", "*: restart", "B: work honest", "C: work lying"},
	},
	{
		// The honest stores are a dozen checkpoints behind, so the next cut may trim past them.
		name: "trimming", executors: "a1 b1 c1 a2 b2 c2", depth: 3,
		opening: []string{"*: become stuck-store", "run 3500ms"},
		moves: []string{
			"round", "skip 250ms", "a1: work honest", "b1: work honest", "a2 b2: work honest", "c: boast", "A: crash", "elect",
		},
	},
	{
		name: "rotation", executors: "a1 b1 c1 a2 b2 c2 a3 b3", depth: 4,
		opening: []string{"run 250ms"},
		moves:   []string{"round", "propose", "run 200ms", "elect", "a1: rotate", "b1: rotate", "A: crash", "C: work lying"},
	},
	{
		name: "wiping", executors: "a1 b1 c1 a2", depth: 4,
		opening: []string{"run 250ms"},
		moves:   []string{"round", "propose", "run 200ms", "a: rebuild", "b1: rebuild", "B: eject", "C: eject", "a b: damaged", "a2: crash", "a: crash"},
	},
}

// TestModel searches breadth first, so that the scenario it prints is a shortest one.
func TestModel(t *testing.T) {
	for _, m := range models {
		t.Run(m.name, func(t *testing.T) {
			seen, frontier := map[uint64]bool{}, [][]string{nil}
			for range m.depth + *deeper {
				var next [][]string
				for _, path := range frontier {
					for _, move := range m.moves {
						longer := append(slices.Clip(path), move)
						fresh, broken := m.try(longer, seen)
						if broken != "" {
							t.Fatalf("violation: %s\nafter: %s", broken, strings.Join(longer, "; "))
						}
						if fresh {
							next = append(next, longer)
						}
					}
				}
				frontier = next
			}
			t.Logf("%d states within %d moves", len(seen), m.depth+*deeper)
		})
	}
}

// try plays a path from the start. If it ends in a new state, the cell must recover from there.
func (m model) try(path []string, seen map[uint64]bool) (fresh bool, broken string) {
	r := &referee{cell: newCell(strings.Fields(m.executors))}
	r.onCommit = r.checkControl
	r.play(m.opening...)
	r.play(path...)
	sum := fingerprint(reflect.ValueOf([]any{r.judge, r.puppets, r.inFlight}))
	if fresh = !seen[sum]; fresh {
		seen[sum] = true
		r.checkRecovery()
	}
	return fresh, r.broken
}

// referee holds a cell to the rules. It knows who lies and what is on each disk.
type referee struct {
	*cell
	trimmed uint64
	// honestVote is the last round that a seat of an honest variant has voted on.
	honestVote uint64
	broken     string
}

func (r *referee) require(ok bool, format string, args ...any) {
	if !ok && r.broken == "" {
		r.broken = fmt.Sprintf(format, args...)
	}
}

func (r *referee) play(commands ...string) {
	for _, command := range commands {
		_ = r.do(command) // an operator may be refused
		for _, p := range r.puppets {
			if p.variant != liar {
				r.honestVote = max(r.honestVote, p.voted)
			}
		}
		r.require(r.judge.Settled() <= max(r.honestVote, r.judge.votes.first-1), "round %d is settled by one variant", r.judge.Settled())
	}
}

func (r *referee) checkControl(c *wire.Control, before []*wire.Seat) {
	seated := variantsOf(r.state.Seats)
	r.require(len(slices.Compact(slices.Clone(seated))) == len(seated), "one variant holds two seats: %v", seated)
	if c.Certify != nil {
		r.require(bytes.Equal(c.Certify.Digest, digest(c.Certify.Number, false)), "a false checkpoint is certified")
	}
	for _, s := range c.Seatings {
		r.require(s.Seat.Empty() || s.Seat.Base >= r.state.Trimmed, "%s must replay rounds that are trimmed", s.Seat.GetExecutor())
	}
	forced := false
	for _, e := range c.Ejections {
		r.require(e.Reason != wire.Ejection_WRONG || e.Variant == liar, "honest %s is found wrong", e.Executor)
		forced = forced || e.Reason != wire.Ejection_LATE && e.Reason != wire.Ejection_OPERATOR
		if e.Rebuild && e.Reason != wire.Ejection_WRONG {
			left := r.copies(func(*puppet) bool { return true })
			r.require(len(slices.Compact(left)) >= 2, "%s is wiped with no two variants left to rebuild it", e.Executor)
		}
	}
	r.require(forced || len(seated) >= min(len(variantsOf(before)), 2), "a second seat is emptied for neither Wrong nor Dead")
	if r.state.Trimmed > r.trimmed {
		r.trimmed = r.state.Trimmed
		honest := r.copies(func(p *puppet) bool { return p.variant != liar && p.holds >= r.trimmed })
		r.require(len(honest) >= 2, "the log is trimmed behind a checkpoint on %d honest disks", len(honest))
	}
}

// checkRecovery lets the wardens and the honest executors work while the liar,
// always first, goes on lying. Rounds must be settled and checkpoints certified again.
func (r *referee) checkRecovery() {
	r.play("round")
	round, cut := r.state.Round, r.state.LastCut()
	for range 12 {
		r.play("*: restart", "c: work lying", "round", "a b d: work honest", "skip 500ms", "a b d: work honest")
		if r.judge.Settled() > round && r.state.Certified > cut {
			return
		}
	}
	r.require(false, "the cell is wedged: %s", r.status())
}

// copies lists, sorted, the variant of each chosen disk that is not condemned.
func (r *referee) copies(chosen func(*puppet) bool) (variants []string) {
	for _, p := range r.puppets {
		if chosen(p) && p.incarnation > r.state.SentenceOf(p.id).GetCondemned() {
			variants = append(variants, p.variant)
		}
	}
	slices.Sort(variants)
	return variants
}

func variantsOf(seats []*wire.Seat) (variants []string) {
	for _, seat := range seats[:wire.SeatCount] {
		if !seat.Empty() {
			variants = append(variants, seat.Variant)
		}
	}
	slices.Sort(variants)
	return variants
}

var fingerprintSeed = maphash.MakeSeed()

// fingerprint hashes all that a value can reach, so that no field added to the
// judge can make two different states look the same.
func fingerprint(v reflect.Value) (sum uint64) {
	mix := func(a, b uint64) uint64 { return maphash.Comparable(fingerprintSeed, [2]uint64{a, b}) }
	switch kind := v.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		if !v.IsNil() {
			return mix(1, fingerprint(v.Elem()))
		}
	case kind == reflect.Struct && !strings.HasPrefix(v.Type().PkgPath(), "google.golang.org/"):
		for i := range v.NumField() {
			sum = mix(sum, fingerprint(v.Field(i)))
		}
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		return maphash.Bytes(fingerprintSeed, v.Bytes())
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range v.Len() {
			sum = mix(sum, fingerprint(v.Index(i)))
		}
	case kind == reflect.Map:
		for key, value := range v.Seq2() {
			sum += mix(fingerprint(key), fingerprint(value))
		}
	case kind == reflect.String:
		return maphash.String(fingerprintSeed, v.String())
	case kind == reflect.Bool && v.Bool():
		return 1
	case v.CanInt():
		return uint64(v.Int())
	case v.CanUint():
		return v.Uint()
	}
	return sum
}

package control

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
	// evasion, if any, is the liar's habit in a seat from then on. It must soon have none.
	evasion string
	// rot says that the opening has a rotten a1 and the liar outvote b1. Its store must then stay.
	rot bool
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
		// The liar's copies challenge beside its holder, and beside honest ones.
		name: "challengers", executors: "a1 b1 c1 a2 b2 c2 c3", depth: 3,
		opening: []string{"run 250ms", "round", "skip 600ms"},
		moves: []string{
			"round", "skip 600ms", "skip 2s", "elect", "a1: work honest", "b1: work honest", "a2 b2: work honest",
			"c: work lying", "c2: work honest", "c1: crash", "a1: crash",
		},
	},
	{
		name: "overtaking", executors: "a1 b1 c1 a2 b2 c2 c3 d1", depth: 3, evasion: "lurching",
		opening: []string{"run 250ms", "ask-always"},
		moves: []string{
			"run 700ms", "run 2s", "elect", "c: become slow", "c: become no-replies", "c: flap", "d1: become mute", "A: become hung", "A: crash",
		},
	},
	{
		// The cell waits for those that trail, which gives holders grace and may start a race.
		name: "strain", executors: "a1 b1 c1 a2 b2 c2 c3 d1", depth: 3, evasion: "lurching",
		opening: []string{"run 250ms", "ask-always", "overload"},
		moves:   []string{"run 700ms", "run 3s", "elect", "starve", "c: become trailing", "a1: become trailing", "c: become slow", "A: crash"},
	},
	{
		name: "hanging", executors: "a1 b1 c1 a2 b2 c2 d1", depth: 3,
		opening: []string{"run 250ms"},
		moves:   []string{"round", "run 700ms", "run 2s", "elect", "A: become hung", "B: become hung", "A C: crash", "c: become lying", "b1: rotate"},
	},
	{
		// The sound seat has yet to vote on the round that the other two have falsified.
		name: "rot", executors: "a1 b1 c1 a2 b2 c2 d1 d2", depth: 3, rot: true,
		opening: []string{"run 500ms", "b1: become mute", "c2: become lying", "round", "a1 c1: work lying"},
		moves:   []string{"round", "run 300ms", "run 1s", "b1: work honest", "a2: crash", "a2: become mute", "d2: become mute", "a1: crash", "a1: rotate", "c2: boast"},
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
			t.Parallel()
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
	r := &referee{cell: newCell(strings.Fields(m.executors)), rot: m.rot}
	r.onCommit = r.checkControl
	r.play(m.opening...)
	r.play(path...)
	sum := fingerprint(reflect.ValueOf([]any{r.control, r.puppets, r.inFlight}))
	if fresh = !seen[sum]; fresh {
		seen[sum] = true
		if m.rot {
			r.checkSoundStore()
		} else {
			r.checkRecovery(m.evasion)
		}
	}
	return fresh, r.broken
}

// referee holds a cell to the rules. It knows who lies and what is on each disk.
type referee struct {
	*cell
	rot     bool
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
		r.require(r.judge.Settled() <= max(r.honestVote, r.electedAt), "round %d is settled by one variant", r.judge.Settled())
		for place, seat := range r.state.Seats {
			if strings.HasPrefix(command, "skip") && r.judge.Standing(seat).Owes == "a vote" {
				r.require(r.judge.Voted(place) < r.honestVote, "%s owes a vote that no honest executor has given", seat.Executor)
			}
		}
	}
}

func (r *referee) checkControl(c *wire.Control, before []*wire.Seat) {
	seated := variantsOf(r.state.Seats)
	r.require(len(slices.Compact(slices.Clone(seated))) == len(seated), "one variant holds two seats: %v", seated)
	r.checkPlaces(c, before)
	if r.rot {
		return // the rest holds only for one liar
	}
	r.require(!r.state.HasTie(), "one liar has made a tie")
	if c.Certify != nil {
		r.require(bytes.Equal(c.Certify.Digest, digest(c.Certify.Number, false)), "a false checkpoint is certified")
	}
	for _, s := range c.Seatings {
		r.require(s.Seat.Empty() || s.Seat.Base >= r.state.Trimmed, "%s must replay rounds that are trimmed", s.Seat.GetExecutor())
	}
	forced := false
	for _, e := range c.Ejections {
		r.require(e.Reason != wire.Ejection_WRONG || e.Variant == liar, "honest %s is found wrong", e.Executor)
		forced = forced || e.Reason == wire.Ejection_WRONG || e.Reason == wire.Ejection_DEAD || e.Reason == wire.Ejection_DAMAGED
		if e.Rebuild && e.Reason != wire.Ejection_WRONG {
			left := r.copies(func(*puppet) bool { return true })
			r.require(len(slices.Compact(left)) >= 2, "%s is wiped with no two variants left to rebuild it", e.Executor)
		}
	}
	// An operator may empty a second seat for a standby that is named at once.
	named := slices.ContainsFunc(c.Seatings, func(s *wire.Seating) bool { return !s.Seat.Empty() })
	forced = forced || named && slices.ContainsFunc(c.Ejections, func(e *wire.Ejection) bool { return e.Reason == wire.Ejection_OPERATOR })
	r.require(forced || len(seated) >= min(len(variantsOf(before)), 2), "a second seat is emptied for neither Wrong nor Dead")
	if r.state.Trimmed > r.trimmed {
		r.trimmed = r.state.Trimmed
		honest := r.copies(func(p *puppet) bool { return p.variant != liar && p.holds >= r.trimmed })
		r.require(len(honest) >= 2, "the log is trimmed behind a checkpoint on %d honest disks", len(honest))
	}
}

// checkPlaces holds an entry to the invariants of package seating.
func (r *referee) checkPlaces(c *wire.Control, before []*wire.Seat) {
	holders := r.state.Seats[:wire.SeatCount]
	r.require(len(r.state.Seats) <= wire.MaxPlaces, "there are %d places", len(r.state.Seats))
	for place, named := range r.state.Seats {
		r.require(named.Empty() || r.state.SeatOf(named.Executor) == place, "%s has two places", named.Executor)
	}
	for _, challenger := range r.state.Seats[wire.SeatCount:] {
		for seat, holder := range holders {
			clashes := !challenger.Empty() && holder.Variant == challenger.Variant && seat != int(challenger.Challenges)
			r.require(!clashes, "%s challenges one seat, and its variant holds another", challenger.Executor)
		}
	}
	for seat, holder := range holders {
		if holder.Empty() || holder == before[seat] {
			continue
		}
		p := r.puppet(holder.Executor)
		r.require(slices.Contains(before, holder) && p.voted > holder.AfterRound, "%s is seated without having voted", p.id)
		r.require(p.truthful, "%s is seated on false votes", p.id)
	}
	for _, e := range c.Ejections {
		seat := slices.IndexFunc(before[:wire.SeatCount], func(holder *wire.Seat) bool { return holder.Executor == e.Executor })
		if e.Reason == wire.Ejection_LATE || e.Reason == wire.Ejection_SILENT {
			r.require(!e.Rebuild && seat >= 0, "lateness rebuilds %s, or ejects a challenger", e.Executor)
		}
		if e.Reason == wire.Ejection_LATE && seat >= 0 {
			r.require(!holders[seat].Empty(), "lateness empties the seat of %s", e.Executor)
		}
	}
}

// checkRecovery lets the wardens and the honest executors work while the liar,
// always first, goes on lying. Rounds must be settled and checkpoints certified again.
// A liar with an evasion must lose its seat to the variant in reserve within P5.
func (r *referee) checkRecovery(evasion string) {
	if evasion != "" {
		r.play("*: restart", "*: become honest", "c: turn "+evasion, "run 5s")
		r.require(r.judge.Voting() == wire.SeatCount && !slices.Contains(variantsOf(r.state.Seats), liar), "the liar keeps a seat: %s", r.status())
		return
	}
	r.play("round")
	round, cut := r.state.Round, r.state.LastCut()
	for range 12 {
		r.play("*: restart", "a b d: become honest", "c: work lying", "round", "a b d: work honest", "skip 500ms", "a b d: work honest")
		if r.judge.Settled() > round && r.state.Certified > cut {
			return
		}
	}
	r.require(false, "the cell is wedged: %s", r.status())
}

// checkSoundStore lets b1 dissent, if it still has its seat, and the audits clear those that outvoted it.
func (r *referee) checkSoundStore() {
	r.play("b1: become honest", "run 1s", "*: restart", "run 2s")
	r.require(!r.mayDelete("b1"), "the sound store may be deleted: %s", r.status())
}

// copies lists, sorted, the variant of each chosen disk that is not decommissioned.
func (r *referee) copies(chosen func(*puppet) bool) (variants []string) {
	for _, p := range r.puppets {
		if chosen(p) && p.incarnation > r.state.DirectiveOf(p.id).GetDecommissioned() {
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

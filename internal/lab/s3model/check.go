package s3model

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// Call is a call as its client saw it.
type Call struct {
	Op         Op
	Answer     Answer
	Begin, End int64 // ticks of one counter that all clients share, so no two are equal
	Wall       Span  // holds every time that the cell's clock or a front end's showed during the call
}

// The two ways in which Check fails.
var (
	ErrWrong     = errors.New("no order of the calls explains their answers")
	ErrUndecided = errors.New("the search ran out of time")
)

// Check says whether the model allows a history that began in a world.
// A call whose answer is Unknown may take any number of its steps, at any time after it began.
// The search grows fast with such calls, so keep to a few in a history of a few hundred.
func Check(w World, history []Call, patience time.Duration) error {
	c := checker{calls: split(history)}
	var moves []porcupine.Operation
	for i, call := range c.calls {
		if call.scans() && !wellFormed(call.Op, call.Answer) {
			return fmt.Errorf("%w: a page is out of order, or of the wrong length: %v", ErrWrong, call)
		}
		c.busy = append(c.busy, c.busyDuring(i))
		moves = append(moves, movesOf(i, call)...)
	}
	model := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{guess{State: w.State()}} },
		Step:  func(g, in, _ any) []any { return c.next(g.(guess), in.(move)) },
		Equal: func(g, h any) bool { return g.(guess).equal(h.(guess)) },
	}
	result, info := porcupine.CheckOperationsVerbose(model.ToModel(), moves, patience)
	switch result {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		return ErrUndecided
	}
	return fmt.Errorf("%w: the longest order stops at %v", ErrWrong, c.stuckAt(moves, info))
}

// split turns batches into single deletes, leaves out reads with no answer, and lets writes with none run for ever.
func split(history []Call) []Call {
	var calls []Call
	for _, call := range history {
		op, a := call.Op, call.Answer
		if a.Code == Unknown {
			call.End, call.Wall.Max = math.MaxInt64, forever
		}
		batch := op.Kind == DeleteBatch && !malformed(op).refused()
		switch {
		case a.Code == Unknown && op.Kind.isRead():
		case batch && (a.Code == Unknown || a.Code == OK && len(a.Codes) == len(op.Batch)):
			if a.Code == OK {
				// The batch as a whole was let into the bucket, as a listing of no keys is.
				call.Op, call.Answer = Op{Kind: ListV2, User: op.User, Ref: op.Ref}, Answer{}
				calls = append(calls, call)
			}
			for i, one := range op.deletes() {
				call.Op = one
				if a.Code == OK {
					call.Answer = Answer{Code: a.Codes[i]}
				}
				calls = append(calls, call)
			}
		default:
			calls = append(calls, call)
		}
	}
	return calls
}

func (c Call) scans() bool { return c.Op.Kind.isListing() && c.Answer.Code == OK }

// move is a step of a call. A page has three: its scan begins, it is let into the bucket, and its scan ends.
type move struct{ call, step int }

func movesOf(i int, call Call) []porcupine.Operation {
	if call.scans() {
		return []porcupine.Operation{
			{Input: move{i, 0}, Call: call.Begin, Return: call.Begin},
			{Input: move{i, 1}, Call: call.Begin, Return: call.End},
			{Input: move{i, 2}, Call: call.End, Return: call.End},
		}
	}
	var moves []porcupine.Operation
	for step := range call.Op.Kind.steps() {
		moves = append(moves, porcupine.Operation{Input: move{i, step}, Call: call.Begin, Return: call.End})
	}
	return moves
}

type checker struct {
	calls []Call
	busy  [][]string // for each call, as in setting
}

func (c checker) busyDuring(i int) []string {
	var paths []string
	for j, other := range c.calls {
		overlaps := other.Begin < c.calls[i].End && c.calls[i].Begin < other.End
		if j != i && overlaps && other.Op.Kind.builds() && !malformed(other.Op).refused() {
			paths = append(paths, other.Op.path())
		}
	}
	return paths
}

// guess is one state in which the service may be, with the calls that are under way. Like State, it is a value.
type guess struct {
	State
	jobs  map[int]job
	scans map[int]scan
	ids   map[string]string // the model's name for each version or upload ID that an answer has shown
}

func (g guess) equal(h guess) bool {
	return maps.Equal(g.jobs, h.jobs) && g.State.equal(h.State) && maps.Equal(g.ids, h.ids) &&
		maps.EqualFunc(g.scans, h.scans, scan.equal)
}

// next gives every guess that can follow a move.
func (c checker) next(g guess, mv move) []any {
	call := c.calls[mv.call]
	if call.scans() {
		return c.nextOfPage(g, mv)
	}
	j := g.jobs[mv.call]
	if j.taken != mv.step {
		return nil
	}
	if j.done {
		j.taken++
		return []any{g.keep(mv, call, j)}
	}
	j.id = fmt.Sprint("#", mv.call)
	op := g.translate(call.Op)
	var guesses []any
	everyWay(func(either func(doubt) bool) {
		s, j, want := step(g.State, j, op, setting{call.Wall, c.busy[mv.call], either})
		h := g.keep(mv, call, j)
		h.State = s
		ok := true
		if j.done && call.Answer.Code != Unknown {
			h, ok = h.learn(op, want, call.Answer)
		}
		if ok {
			guesses = append(guesses, c.watch(h))
		}
	})
	return guesses
}

// keep remembers a job until its call's last move.
func (g guess) keep(mv move, call Call, j job) guess {
	switch {
	case mv.step == call.Op.Kind.steps()-1:
		g.jobs = without(g.jobs, mv.call)
	case j.done:
		g.jobs = with(g.jobs, mv.call, job{taken: j.taken, done: true})
	default:
		g.jobs = with(g.jobs, mv.call, j)
	}
	return g
}

func (c checker) nextOfPage(g guess, mv move) []any {
	call := c.calls[mv.call]
	switch mv.step {
	case 0:
		g.scans = with(g.scans, mv.call, beginScan(g.State, call.Op, call.Answer))
		g = c.watch(g)
	case 1:
		_, a := Apply(g.State, call.Op, "", 0)
		if a.refused() {
			return nil
		}
	case 2:
		if !g.scans[mv.call].borneOut() {
			return nil
		}
		g.scans = without(g.scans, mv.call)
	}
	return []any{g}
}

// watch shows the state to every scan that is under way.
func (c checker) watch(g guess) guess {
	for i, s := range g.scans {
		g.scans = with(g.scans, i, s.after(g.State, c.calls[i].Op, c.calls[i].Answer, c.busy[i]))
	}
	return g
}

// translate puts the model's names in place of the service's IDs.
func (g guess) translate(op Op) Op {
	for _, id := range []*string{&op.Version, &op.From.Version, &op.Upload} {
		if name, ok := g.ids[*id]; ok {
			*id = name
		}
	}
	return op
}

// learn compares an answer with the model's, and remembers what the service was free to choose: IDs and dates.
func (g guess) learn(op Op, want, got Answer) (guess, bool) {
	if !g.bind(want.Version, got.Version) || !g.bind(want.Upload, got.Upload) {
		return g, false
	}
	if want.Until != got.Until {
		if got.Until.Min < want.Until.Min || got.Until.Max > want.Until.Max {
			return g, false
		}
		n := g.nodes[op.path()]
		n.until = got.Until
		g.set(op.path(), n)
	}
	if !slices.Equal(want.Entries, got.Entries) || !slices.Equal(want.Parts, got.Parts) || !slices.Equal(want.Codes, got.Codes) {
		return g, false
	}
	want.Why, want.Version, want.Upload, want.Until = got.Why, got.Version, got.Upload, got.Until
	want.Entries, want.Parts, want.Codes = got.Entries, got.Parts, got.Codes
	return g, reflect.DeepEqual(want, got)
}

// bind says whether an ID can stand for a name of the model's. Each stands for one, for ever.
func (g *guess) bind(name, id string) bool {
	if name == "" || id == "" {
		return name == id
	}
	for knownID, knownName := range g.ids {
		if knownID == id || knownName == name {
			return knownID == id && knownName == name
		}
	}
	g.ids = with(g.ids, id, name)
	return true
}

// stuckAt finds the first call to end that the longest order leaves out.
func (c checker) stuckAt(moves []porcupine.Operation, info porcupine.LinearizationInfo) Call {
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	stuck := Call{End: math.MaxInt64}
	for i, m := range moves {
		call := c.calls[m.Input.(move).call]
		if !slices.Contains(longest, i) && call.End <= stuck.End {
			stuck = call
		}
	}
	return stuck
}

// String shows the fields that are set.
func (c Call) String() string {
	return fmt.Sprintf("[%d, %d] %s -> %s", c.Begin, c.End, brief(c.Op), brief(c.Answer))
}

func brief(fields any) string {
	var set []string
	for field, value := range reflect.ValueOf(fields).Fields() {
		if !value.IsZero() {
			set = append(set, fmt.Sprintf("%s:%.200s", field.Name, fmt.Sprint(value)))
		}
	}
	return "{" + strings.Join(set, " ") + "}"
}

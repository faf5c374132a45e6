package check

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"ledgerline/meta"
)

// Each history is short and has a directory to itself, so that Porcupine's
// search stays small however long the run.
const (
	contenders     = 2 * clients
	turns          = 20
	porcupineLimit = 20 * time.Second
)

// arena is a directory in which several clients fought over a few names.
type arena struct {
	path string
	// inodes are those made in it, until they have been checked for orphans.
	inodes []uint64
	// picture is how it was left, or empty if a write's outcome was unknown.
	picture string
}

// event is a request in an arena, with paths that start there.
type event struct {
	contender int
	request   meta.Request
	answer
}

// contend runs one arena and checks its history.
func (c *Checker) contend(random *rand.Rand) {
	a := arena{path: fmt.Sprintf("%s/arenas/%016x", c.root, random.Uint64())}
	if !c.expect("Mkdir "+a.path, c.send(c.sessions[0], meta.Request{Op: meta.OpMkdir, Path: a.path, Mode: dirMode})) {
		return
	}
	history := c.fight(a.path, random)
	settled := true
	for _, e := range history {
		settled = settled && !e.is(meta.OutcomeUnknown)
		if e.err == nil && (e.request.Op == meta.OpCreate || e.request.Op == meta.OpMkdir) {
			a.inodes = append(a.inodes, e.reply.Attr.Inode)
		}
	}
	history = append(history, c.lookAround(a.path, "")...)
	checked, result := judgeHistory(history)
	switch result {
	case porcupine.Illegal:
		c.violate(fmt.Sprintf("the history of %s is not linearizable:\n%s", a.path, showHistory(history)))
	case porcupine.Unknown:
		c.count(func(r *Report) { r.Undecided++ })
	default:
		c.count(func(r *Report) { r.Linearized += checked })
	}
	if settled {
		if left, err := c.walk(a.path); err == nil && c.recheck(a, left) == nil {
			a.inodes, a.picture = nil, left.picture()
		}
	}
	c.arenas = append(c.arenas, a)
}

// fight lets every contender take its turns. One that gets no voted answer
// stops, since every unknown outcome doubles the search.
func (c *Checker) fight(dir string, random *rand.Rand) []event {
	var group sync.WaitGroup
	histories := make([][]event, contenders)
	for i := range histories {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		group.Go(func() {
			for turn := range turns {
				e := c.play(i, dir, drawRequest(random, uint64(1+i*turns+turn)))
				if histories[i] = append(histories[i], e); !e.voted() {
					return
				}
			}
		})
	}
	group.Wait()
	return slices.Concat(histories...)
}

func (c *Checker) play(contender int, dir string, request meta.Request) event {
	placed := request
	if placed.Path = path.Join(dir, request.Path); request.ToPath != "" {
		placed.ToPath = path.Join(dir, request.ToPath)
	}
	return event{contender, request, c.send(c.sessions[contender%clients], placed)}
}

// lookAround lists every directory, so that no write in a history goes unseen.
func (c *Checker) lookAround(arena, dir string) []event {
	request := meta.Request{Op: meta.OpList, Path: dir}
	e := event{0, request, c.insist(c.clients[0], meta.Request{Op: meta.OpList, Path: path.Join(arena, dir)})}
	seen := []event{e}
	if e.err != nil || strings.Count(dir, "/") > contenders*turns {
		return seen
	}
	for name, attr := range e.reply.Page.All() {
		if attr.Type == meta.TypeDirectory {
			seen = append(seen, c.lookAround(arena, path.Join(dir, name))...)
		}
	}
	return seen
}

var arenaMix = []meta.Op{
	meta.OpCreate, meta.OpCreate, meta.OpMkdir, meta.OpMkdir, meta.OpLink, meta.OpSetAttr, meta.OpUnlink, meta.OpRmdir,
	meta.OpRename, meta.OpRename, meta.OpRename, meta.OpRename, meta.OpStat, meta.OpStat, meta.OpStat, meta.OpList, meta.OpList,
}

// drawRequest makes a request on so few names that most collide. The mark is
// one that no other request in the arena has.
func drawRequest(random *rand.Rand, mark uint64) meta.Request {
	name := func() string { return string(rune('a' + random.IntN(3))) }
	place := func() string {
		if random.IntN(2) == 0 {
			return name()
		}
		return name() + "/" + name()
	}
	r := meta.Request{Op: arenaMix[random.IntN(len(arenaMix))], Path: place()}
	switch r.Op {
	case meta.OpCreate:
		r.Mode, r.Size = fileMode, mark
	case meta.OpMkdir:
		r.Mode = dirMode
	case meta.OpSetAttr:
		r.Set, r.Size = meta.SetSize, mark
	case meta.OpLink:
		r.ToPath = place()
	case meta.OpRename:
		r.ToPath, r.Flags = place(), []meta.Flags{0, 0, meta.NoReplace, meta.Exchange}[random.IntN(4)]
	case meta.OpList:
		r.Path = parent(r.Path)
	}
	return r
}

// anyAnswer is the output of a write whose outcome is unknown.
const anyAnswer = ""

var arenaModel = porcupine.Model{
	Init: func() any { return model(nil) },
	Step: func(state, request, output any) (bool, any) {
		next, foretold := state.(model).step(request.(*meta.Request))
		return output == anyAnswer || output == foretold, next
	},
	Equal: func(a, b any) bool { return slices.Equal(a.(model), b.(model)) },
}

// judgeHistory returns how many answers it checked, and whether some order of
// the requests explains them. A refused request is left out, so that any trace
// of it is inexplicable. One with an unknown outcome never returns, so that it
// may take effect at any time, or after all else.
func judgeHistory(history []event) (answers int, result porcupine.CheckResult) {
	var operations []porcupine.Operation
	for _, e := range history {
		operation := porcupine.Operation{ClientId: e.contender, Input: &e.request, Call: int64(e.sent)}
		switch {
		case e.voted():
			operation.Output, operation.Return = showAnswer(e.request.Op, e.answer), int64(e.received)
			answers++
		case e.is(meta.OutcomeUnknown):
			operation.Output, operation.Return = anyAnswer, math.MaxInt64
		default:
			continue
		}
		operations = append(operations, operation)
	}
	return answers, porcupine.CheckOperationsTimeout(arenaModel, operations, porcupineLimit)
}

func showHistory(history []event) string {
	var text strings.Builder
	for _, e := range slices.SortedFunc(slices.Values(history), func(a, b event) int { return cmp.Compare(a.sent, b.sent) }) {
		r := e.request
		fmt.Fprintf(&text, "  %d-%d µs, contender %d: %v %q %q flags %d size %d: %s\n", e.sent.Microseconds(), e.received.Microseconds(),
			e.contender, r.Op, r.Path, r.ToPath, r.Flags, r.Size, showAnswer(r.Op, e.answer))
	}
	return text.String()
}

// recheck compares an arena with how it was left, and asks by number for its
// inodes that have no name: crossing renames could have cut a cycle loose.
func (c *Checker) recheck(a arena, now tree) error {
	if a.picture != "" && a.picture != now.picture() {
		c.violate(fmt.Sprintf("%s was left as\n%s  and has become\n%s", a.path, a.picture, now.picture()))
	}
	for _, inode := range a.inodes {
		if slices.ContainsFunc(now, func(n name) bool { return n.Inode == inode }) {
			continue
		}
		found := c.insist(c.clients[0], meta.Request{Op: meta.OpStat, At: inode})
		if !found.voted() {
			return found.err
		}
		if !found.is(meta.NotFound) {
			c.violate(fmt.Sprintf("inode %d of %s is an orphan: it has no name, but is answered %s", inode, a.path, showAnswer(meta.OpStat, found)))
		}
	}
	return nil
}

package rules

import (
	"slices"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/recent"
	"ledgerline/internal/variant/isam/store"
	"ledgerline/internal/variant/isam/warm"
	"ledgerline/meta"
)

// lookahead goes before a plan, some dozens of calls at a time. It follows their paths through the atlas side by side, so
// that they wait for memory together, and leaves each call its trails. Then it warms the rows at which they probably end.
type lookahead struct {
	walks []walk
	// These have the walks that are not yet at their last names. The atlas lacks the next directory of one that has stopped.
	going, stopped []*walk

	text   field.Writer
	keys   [][]byte
	hashes []recent.Hash
	stored store.Warmer
}

// warmAtOnce is few enough calls that their lines stay in the processor's caches.
const warmAtOnce = 32

// mostDetours is how many directories of one path may be looked up in the tables. The plan itself goes on from there.
const mostDetours = 4

// walk is a path on its way to the directory of its last name.
type walk struct {
	call  *meta.Call
	path  string
	trail *trail
	// in is the way so far, but for the directories in passed.
	in     *directory
	passed []passage
	steps  int

	// next is where it stands, and rest follows that name.
	next place
	rest string
	hash uint64
	// candidate may be the entry of next.
	candidate entry
	fades     bool
}

type passage struct {
	name  string
	entry entry
}

func (a *lookahead) over(r *request, calls []meta.Call, known []foresight) {
	r.noted = span{}
	for i := range calls {
		warm.Object(&calls[i])
	}
	for i := range calls {
		warm.String(calls[i].Path)
		warm.String(calls[i].ToPath)
	}
	a.walks = slices.Grow(a.walks[:0], 2*len(calls))
	for i := range calls {
		call := &calls[i]
		a.begin(r, call, call.At, call.Path, &known[i].trails[0])
		a.begin(r, call, call.ToAt, call.ToPath, &known[i].trails[1])
	}
	a.followAtlas(r)
	for detours := 0; len(a.stopped) > 0 && detours < mostDetours; detours++ {
		a.askTables(r)
		a.followAtlas(r)
	}
	a.stopped = a.stopped[:0]
	for i := range a.walks {
		a.conclude(&a.walks[i])
	}
	a.warmRows(r)
	// What is missing from one of the two tables of entries is looked for in the other.
	for _, key := range a.keys {
		key[0] ^= field.Directories ^ field.Entries
	}
	a.warmRows(r)
	a.keys = a.keys[:0]
	a.text = a.text[:0]
}

// begin takes a path as a request has it.
func (a *lookahead) begin(r *request, call *meta.Call, at uint64, path string, into *trail) {
	path = trimSlashes(path)
	if path == "" {
		return
	}
	from, _ := r.directoryByNumber(max(at, meta.Root))
	if from == nil {
		return
	}
	a.walks = a.walks[:len(a.walks)+1]
	w := &a.walks[len(a.walks)-1]
	*w = walk{call: call, path: path, trail: into, in: from, passed: w.passed[:0], rest: path}
	a.enter(r, w, from.inode)
}

// enter has a walk stand before the next name in a directory.
func (a *lookahead) enter(r *request, w *walk, parent uint64) {
	w.next.parent = parent
	w.next.name, w.rest = cutComponent(w.rest)
	w.steps++
	// A path may have far more components than its request may take steps.
	if w.rest != "" && w.steps <= meta.LightSteps {
		w.hash = r.atlas.placeHash(w.next)
		warm.Object(r.atlas.bucket(w.hash))
		a.going = append(a.going, w)
	}
}

func (a *lookahead) followAtlas(r *request) {
	for len(a.going) > 0 {
		a.descend(r)
	}
	// Each way is made in one piece, so that its marks lie together.
	for i := range a.walks {
		w := &a.walks[i]
		for _, p := range w.passed {
			w.in = r.extendBy(w.in, p.name, p.entry)
		}
		w.passed = w.passed[:0]
	}
}

// askTables takes the walks that have stopped one directory further, if they can go there without the disk.
func (a *lookahead) askTables(r *request) {
	for _, w := range a.stopped {
		a.expect(field.Directories, w.next)
	}
	a.warmRows(r)
	a.keys = a.keys[:0]
	for _, w := range a.stopped {
		next := r.subdirectory(w.in, w.next.name)
		if next != nil {
			w.in = next
			a.enter(r, w, next.inode)
		}
	}
	a.stopped = a.stopped[:0]
}

// descend takes all the walks one directory further.
func (a *lookahead) descend(r *request) {
	going := a.going
	for _, w := range going {
		w.candidate, w.fades = r.atlas.candidate(w.hash)
		warm.Slice(w.candidate[:min(nameAt+len(w.next.name), len(w.candidate))])
	}
	a.going = going[:0]
	for _, w := range going {
		if !w.candidate.wasAt(w.next, r.epoch) {
			a.stopped = append(a.stopped, w)
			continue
		}
		if w.fades {
			r.knownAt(w.next)
		}
		w.passed = append(w.passed, passage{w.next.name, w.candidate})
		a.enter(r, w, w.candidate.inode())
	}
}

// conclude makes a walk's trail, and lists the rows that its call will want first.
func (a *lookahead) conclude(w *walk) {
	if w.steps > 1 {
		*w.trail = trail{len(trimSlashes(w.path[:len(w.path)-len(w.rest)])) - len(w.next.name), w.in}
	}
	if w.rest != "" {
		return
	}
	a.expect(likelyTables(w.call)[0], w.next)
	if changesEntries[w.call.Op] {
		a.expect(field.Directories, w.in.place())
	}
}

var changesEntries = [meta.LastOp + 1]bool{
	meta.OpCreate: true, meta.OpMkdir: true, meta.OpMknod: true, meta.OpSymlink: true,
	meta.OpLink: true, meta.OpUnlink: true, meta.OpRmdir: true, meta.OpRename: true,
}

func (a *lookahead) expect(table byte, at place) {
	from := len(a.text)
	a.text.Byte(table)
	a.text.Be64(at.parent)
	a.text.Rest(at.name)
	a.keys = append(a.keys, a.text[from:])
}

// warmRows leaves in keys those that are probably missing.
func (a *lookahead) warmRows(r *request) {
	a.hashes = a.hashes[:0]
	for _, key := range a.keys {
		a.hashes = append(a.hashes, recent.HashOf(key))
	}
	r.recent.WarmFilters(a.hashes)
	for _, key := range a.keys {
		a.stored.Add(r.query, key)
	}
	r.recent.WarmBuckets(a.hashes)
	a.keys = a.stored.Run(r.query, a.keys[:0])
	r.recent.WarmRows(a.hashes)
}

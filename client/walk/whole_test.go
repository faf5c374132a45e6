package walk_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// file is an inode of a world.
type file struct {
	// inode is 0 for one that was made during the walk.
	inode uint64
	isDir bool
	// hasLeft says that it has been out of the tree at some time.
	hasLeft bool
}

// world is one cell's part of a tree, with a directory beside it. It mirrors each write, so it knows what a walk must meet.
type world struct {
	random *rand.Rand
	write  func(meta.Call)
	// tree is empty for the root. away is outside it, and the same as tree if nothing is.
	tree, away string
	paths      map[string]*file
	names      int
}

func (w *world) send(r meta.Request) {
	r.Mode = 0o755
	w.write(meta.Call{Caller: gatewaytest.Admin, Request: r})
	inTree := map[*file]bool{}
	for p, f := range w.paths {
		inTree[f] = inTree[f] || isWithin(p, w.tree)
	}
	for f, is := range inTree {
		f.hasLeft = f.hasLeft || !is
	}
}

func isWithin(p, dir string) bool { return strings.HasPrefix(p+"/", dir+"/") }

// pick returns a random path that fits, or the empty string.
func (w *world) pick(fits func(p string, f *file) bool) string {
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(w.paths)), func(p string) bool { return p == w.tree || p == w.away || !fits(p, w.paths[p]) })
	if len(paths) == 0 {
		return ""
	}
	return paths[w.random.IntN(len(paths))]
}

func (w *world) nameIn(dir string) string {
	w.names++
	return fmt.Sprintf("%s/%c%d", dir, 'a'+w.random.IntN(26), w.names)
}

// freePath returns a new name in a random directory of a subtree, and not beneath avoid.
func (w *world) freePath(top, avoid string) string {
	dir := w.pick(func(p string, f *file) bool { return f.isDir && isWithin(p, top) && !isWithin(p, avoid) })
	if dir == "" || w.random.IntN(5) == 0 {
		dir = top
	}
	return w.nameIn(dir)
}

func (w *world) make(p string, isDir bool) string {
	w.paths[p] = &file{isDir: isDir}
	w.send(meta.Request{Op: map[bool]meta.Op{false: meta.OpCreate, true: meta.OpMkdir}[isDir], Path: p})
	return p
}

func (w *world) rename(from, to string, flags meta.Flags) {
	after := map[string]*file{}
	for p, f := range w.paths {
		switch {
		case isWithin(p, from):
			after[to+p[len(from):]] = f
		case isWithin(p, to) && flags == meta.Exchange:
			after[from+p[len(to):]] = f
		case p != to:
			after[p] = f
		}
	}
	w.paths = after
	w.send(meta.Request{Op: meta.OpRename, Path: from, ToPath: to, Flags: flags})
}

func (w *world) remove(p string) {
	if p == "" || p == w.tree || p == w.away || w.pick(func(q string, _ *file) bool { return path.Dir(q) == p }) != "" {
		return
	}
	op := map[bool]meta.Op{false: meta.OpUnlink, true: meta.OpRmdir}[w.paths[p].isDir]
	delete(w.paths, p)
	w.send(meta.Request{Op: op, Path: p})
}

func (w *world) link(from, to string) {
	w.paths[to] = w.paths[from]
	w.send(meta.Request{Op: meta.OpLink, Path: from, ToPath: to})
}

// move takes an entry elsewhere in the tree, in one of the ways that there are.
func (w *world) move(from string) {
	if from == "" {
		return
	}
	f, to := w.paths[from], w.freePath(w.tree, from)
	switch w.random.IntN(8) {
	case 0:
		w.rename(from, w.nameIn(strings.TrimSuffix(path.Dir(from), "/")), 0)
	case 1, 2:
		w.rename(from, w.nameIn(w.make(to, true)), 0)
	case 3:
		other := w.pick(func(p string, g *file) bool {
			return g != f && isWithin(p, w.tree) && !isWithin(p, from) && !isWithin(from, p)
		})
		if other != "" {
			w.rename(from, other, meta.Exchange)
		}
	case 4:
		if !f.isDir {
			w.link(from, to)
			w.remove(from)
		}
	default:
		w.rename(from, to, 0)
	}
}

func (w *world) anyIn(top string) string {
	return w.pick(func(p string, _ *file) bool { return isWithin(p, top) })
}

func (w *world) shuffle(*meta.Call) {
	switch w.random.IntN(12) {
	case 0:
		w.make(w.freePath(w.tree, "-"), w.random.IntN(2) == 0)
	case 1:
		w.remove(w.anyIn(w.tree))
	case 2:
		if from := w.anyIn(w.tree); from != "" {
			w.rename(from, w.freePath(w.away, from), 0)
		}
	case 3:
		w.move(w.anyIn(w.away))
	case 4:
		if from := w.pick(func(_ string, f *file) bool { return !f.isDir }); from != "" {
			w.link(from, w.freePath(w.away, "-"))
		}
	default:
		w.move(w.anyIn(w.tree))
	}
}

// dodger keeps one file out of every listing for a number of requests, and covers its tracks.
func (w *world) dodger(requests int) func(*meta.Call) {
	hidden := w.paths[w.pick(func(p string, f *file) bool { return !f.isDir && isWithin(p, w.tree) })]
	return func(next *meta.Call) {
		requests--
		from := w.pick(func(p string, f *file) bool { return f == hidden && isWithin(p, w.tree) })
		dir := strings.TrimSuffix(path.Dir(from), "/")
		if requests < 0 || from == "" || next.Op == meta.OpMoves && w.random.IntN(2) == 0 {
			return
		}
		isNew := dir != w.tree && w.paths[dir].inode == 0
		if isNew && w.random.IntN(2) == 0 {
			w.rename(dir, w.nameIn(w.make(w.freePath(w.tree, dir), true)), 0)
			return
		}
		w.rename(from, w.nameIn(w.make(w.nameIn(w.tree), true)), 0)
		if isNew && w.random.IntN(2) == 0 {
			w.rename(dir, w.nameIn(w.away), 0)
		} else {
			w.remove(dir)
		}
	}
}

// lodger dodges for a number of requests, and then only between two new directories, so that no older one changes any more.
func (w *world) lodger(requests int) func(*meta.Call) {
	from := w.pick(func(p string, f *file) bool { return !f.isDir && isWithin(p, w.tree) })
	return func(next *meta.Call) {
		requests--
		dir := path.Dir(from)
		to := from
		switch {
		case requests >= 0:
			to = w.nameIn(w.make(w.make(w.nameIn(w.tree), true)+"/inner", true))
		case next.Op == meta.OpList && path.Base(dir) == "inner":
			to = w.nameIn(path.Dir(dir))
		case next.Op == meta.OpList:
			to = w.nameIn(dir + "/inner")
		}
		w.rename(from, to, 0)
		from = to
	}
}

// stowaway has an older directory dodge for a number of requests, and then a file from beneath it.
func (w *world) stowaway(requests int) func(*meta.Call) {
	file := w.pick(func(p string, f *file) bool {
		return !f.isDir && isWithin(p, w.tree) && strings.Count(p[len(w.tree):], "/") > 2
	})
	if file == "" {
		return w.shuffle
	}
	from := path.Dir(file)
	return func(*meta.Call) {
		requests--
		if requests == 0 {
			from = path.Join(from, path.Base(file))
		}
		to := w.nameIn(w.make(w.nameIn(w.tree), true))
		w.rename(from, to, 0)
		if w.paths[path.Dir(from)].inode == 0 {
			w.remove(path.Dir(from))
		}
		from = to
	}
}

const partial = ".partial"

// work is what writers do who leave the tree's older entries where they are, while anything goes on beside it.
func (w *world) work(*meta.Call) {
	staged := w.pick(func(p string, _ *file) bool { return strings.HasSuffix(p, partial) })
	saved := w.pick(func(p string, f *file) bool { return !f.isDir && isWithin(p, w.tree) && p != staged })
	beside := w.pick(func(p string, f *file) bool { return !isWithin(p, w.tree) })
	switch step := w.random.IntN(9); {
	case step == 0:
		w.make(w.freePath(w.tree, "-"), true)
	case step == 1:
		w.remove(w.anyIn(w.tree))
	case step == 2 && staged != "" && saved != "":
		w.rename(staged, saved, 0)
	case step == 3 && staged != "":
		w.rename(staged, w.freePath(w.tree, "-"), 0)
	case step == 4 && beside != "":
		w.rename(beside, w.freePath(w.away, beside), 0)
	case step == 5:
		w.rename(w.make(w.freePath(w.tree, "-"), false), w.freePath(w.tree, "-"), 0)
	case step == 6 && saved != "":
		w.send(meta.Request{Op: meta.OpSetAttr, Path: saved, Set: meta.SetMode})
	default:
		w.make(w.freePath(w.tree, "-")+partial, false)
	}
}

// trial is a walk with writers between its requests.
type trial struct {
	*testing.T
	client *client.Client
	cells  []*gatewaytest.Cell
	worlds []*world
	top    string
}

// newTrial has by turns a directory of one cell, the root of one, a volume of the second of two, and the root of two.
func newTrial(t *testing.T, rules meta.Rules, seed uint64) *trial {
	first := gatewaytest.StartUnder(t, 1, rules)
	r := &trial{T: t, cells: []*gatewaytest.Cell{first}}
	if seed%4 >= 2 {
		r.cells = first.Grow(1)
	}
	c, s := dial(t, first)
	r.client = c
	for i, cell := range r.cells {
		volume := fmt.Sprint("/v", i)
		w := &world{random: rand.New(rand.NewPCG(seed, uint64(i))), write: cell.Plant, tree: volume, away: volume, paths: map[string]*file{}}
		must(s.MakeVolume(t.Context(), volume, 0o755, fmt.Sprint("cell-", i)))
		w.paths[volume] = &file{isDir: true}
		r.top = "/"
		switch seed % 4 {
		case 0, 2:
			delete(w.paths, volume)
			w.tree = w.make(volume+"/tree", true)
			w.away = w.make(volume+"/away", true)
			r.top = w.tree
		case 1:
			w.tree, w.away = "", ""
			w.make("/file", false)
		}
		for n := range 40 {
			w.make(w.freePath([]string{w.tree, w.tree, w.tree, w.away}[n%4], "-"), n%3 == 0)
		}
		for p, f := range w.paths {
			f.inode = must(c.Lstat(t.Context(), p)).Inode
		}
		w.write = cell.Interpose
		r.worlds = append(r.worlds, w)
	}
	return r
}

// walk returns the failures that it was told of. If none says that something may have been missed, nothing may be.
func (r *trial) walk(ignoresPaths bool, writer func(*world) func(*meta.Call)) (failures []error) {
	top := must(walk.Top(r.Context(), r.client, r.top))
	for i, cell := range r.cells {
		step := writer(r.worlds[i])
		cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
			step(&calls[0])
			return gatewaytest.Answered
		})
	}
	var mu sync.Mutex
	met := map[uint64]bool{}
	w := walk.Whole{Walker: walk.Walker{Bulk: r.client.Bulk()}, IgnoresPaths: ignoresPaths}
	w.IsPassing = func(e *walk.Entry) bool { return strings.HasSuffix(e.Name, partial) }
	w.Visit = func(e *walk.Entry) error {
		met[e.Attr.Inode] = true
		return nil
	}
	w.Begin = w.Visit
	w.Leave = func(dir *walk.Entry, failure error) error {
		mu.Lock()
		defer mu.Unlock()
		if failure != nil && !errors.Is(failure, meta.NotFound) {
			failures = append(failures, dir.About(failure))
		}
		return nil
	}
	w.Changed = w.Leave
	must(0, w.Walk(r.Context(), top))
	for _, cell := range r.cells {
		cell.Decide(nil)
	}
	if slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, walk.ErrMetTwice) }) {
		return failures
	}
	for _, w := range r.worlds {
		for p, f := range w.paths {
			if f.inode == 0 {
				continue
			}
			if must(r.client.Lstat(r.Context(), p)).Inode != f.inode {
				r.Fatalf("the test has lost track of %s", p)
			}
			if !f.hasLeft && !met[f.inode] && (r.top == "/" || r.top == w.tree) {
				r.Errorf("%s was in the tree throughout, and was missed in silence", p)
			}
		}
	}
	return failures
}

func eachSeed(t *testing.T, seeds uint64, try func(t *testing.T, seed uint64)) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			try(t, seed)
		})
	}
}

func times(count int, step func(*meta.Call)) func(*meta.Call) {
	return func(next *meta.Call) {
		for range count {
			step(next)
		}
	}
}

func TestAWalkThatSucceedsHasMetAllThatStayedInTheTree(t *testing.T) { walkBesideMovers(t, 48) }

func walkBesideMovers(t *testing.T, seeds uint64) {
	for name, writer := range map[string]func(*world) func(*meta.Call){
		"random moves": func(w *world) func(*meta.Call) { return times(1+w.random.IntN(4), w.shuffle) },
		"a dodger":     func(w *world) func(*meta.Call) { return w.dodger(w.random.IntN(60)) },
		"a lodger":     func(w *world) func(*meta.Call) { return w.lodger(1 + w.random.IntN(30)) },
		"a stowaway":   func(w *world) func(*meta.Call) { return w.stowaway(1 + w.random.IntN(120)) },
		"a dodger beside writers": func(w *world) func(*meta.Call) {
			dodge := w.dodger(w.random.IntN(120))
			return func(next *meta.Call) {
				w.remove(w.make(w.freePath(w.tree, "-"), false))
				dodge(next)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, seeds, func(t *testing.T, seed uint64) {
				for _, err := range newTrial(t, meta.Rules8, seed).walk(seed%8 >= 4, writer) {
					if !errors.Is(err, walk.ErrChanged) {
						t.Error(err)
					}
				}
			})
		})
	}
}

func TestWritersWhoMoveNothingOlderFailNoWalk(t *testing.T) { walkBesideWriters(t, 48, 8) }

// walkBesideWriters has up to so many of their steps before each request.
func walkBesideWriters(t *testing.T, seeds uint64, steps int) {
	eachSeed(t, seeds, func(t *testing.T, seed uint64) {
		failures := newTrial(t, meta.Rules8, seed).walk(false, func(w *world) func(*meta.Call) { return times(1+w.random.IntN(steps), w.work) })
		if failures != nil {
			t.Error(failures)
		}
	})
}

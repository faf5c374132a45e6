package txn

import (
	"math"
	"slices"
	"strings"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/warm"
)

// Paths finds the trails for the calls of up to Lookahead guesses.
// One lookup is a chain of waits for memory. Here each short loop takes one link of all the chains, so that their waits overlap.
type Paths struct {
	// leads has, for each call, the trail to the last directory of either path, or nil. Each is checked like any other when it is taken.
	leads [Lookahead][2]*Trail
	paths []path
	// made has the trails that no other call shares, and steps their steps. They point into the calls.
	made  []Trail
	steps []step
}

// path is a lookup that a guess is about to make. It has come to directory, and goes on through the components of leading to last.
type path struct {
	lead          **Trail
	trail         *Trail
	directory     uint64
	leading, last string
	// trailHash names its trail. Name is that of the directory that it wants next, and hash is of that key, or in the end of the entry's.
	name            string
	trailHash, hash uint64
	// shapeHash is the hash that the entry would have as a directory.
	shapeHash uint64
	// turn is its next in a walk, which does nothing if it is below 0.
	turn int
}

// Reset forgets the paths. No transaction that was given their trails may run again until it has been given others.
func (all *Paths) Reset() {
	clear(all.leads[:])
	all.paths = all.paths[:0]
	all.steps = all.steps[:0]
}

// Add adds a call's first path, or as number 1 the target of a link or a rename. The strings must last as long as the trails are used.
func (all *Paths) Add(call, number int, directory uint64, leading, last string) {
	p := extend(&all.paths)
	p.lead = &all.leads[call][number]
	p.directory = directory
	p.leading = leading
	p.last = last
}

// Follow gives the transaction the trails of a call, until it is reset.
func (tx *Tx) Follow(all *Paths, call int) { tx.leads = all.leads[call] }

func (tx *Tx) ready(directory uint64, path string) *Trail {
	for _, trail := range tx.leads {
		if trail.isFor(directory, path) {
			return trail
		}
	}
	return nil
}

// Approach finds each path's trail, if memory knows one, and asks for what finding the entry at its end will need.
func (all *Paths) Approach(pin Pin) {
	h := pin.history
	h.findTrails(all.paths)
	all.makeTrails(pin)
	for i := range all.paths {
		h.store.WarmFile(all.paths[i].hash)
		h.warmShape(all.paths[i].shapeHash)
	}
}

// arrive ends a path that has come to its last directory.
func (h *History) arrive(p *path) {
	*p.lead = p.trail
	p.leading = ""
	p.hash = layout.Entries.Named(p.directory, p.last).Hash()
	warm.Line(h.bucketOf(p.hash))
	h.store.WarmFileSet(p.hash)
	p.shapeHash = layout.Directories.Named(p.directory, p.last).Hash()
	h.store.WarmDirectoryPage(p.shapeHash)
}

func (h *History) warmShape(hash uint64) {
	h.store.WarmDirectorySlot(hash)
	h.reshaped.warm(hash)
}

// findTrails takes each path whose trail still holds to the end of that.
func (h *History) findTrails(paths []path) {
	for i := range paths {
		paths[i].trailHash = trailHash(paths[i].directory, paths[i].leading)
		warm.Line(h.trails.slot(paths[i].trailHash))
	}
	for i := range paths {
		p := &paths[i]
		p.trail = h.trails.slot(p.trailHash).find(p.trailHash)
		if p.trail != nil {
			warm.Object(p.trail)
		}
	}
	for i := range paths {
		if paths[i].trail != nil {
			warm.Text(paths[i].trail.path)
			warm.List(paths[i].trail.steps)
		}
	}
	for i := range paths {
		p := &paths[i]
		switch {
		case p.leading == "":
			h.arrive(p)
		case p.trail.isFor(p.directory, p.leading) && h.reshaped.hasSpared(p.trail, p.trail.tick):
			p.directory = p.trail.steps[len(p.trail.steps)-1].head.Inode
			h.arrive(p)
		}
	}
}

// makeTrails walks the other paths side by side. It gives one up at whatever is not the name of a directory in memory, such as a dot or a symlink.
func (all *Paths) makeTrails(pin Pin) {
	h := pin.history
	tick := h.Latest().Tick
	// The paths point to these, so they must not move.
	all.made = slices.Grow(all.made[:0], len(all.paths))
	walkers := make([]*path, 0, 2*Lookahead)
	for i := range all.paths {
		p := &all.paths[i]
		if p.leading != "" && len(p.leading) <= math.MaxUint16 {
			p.trail = all.beginTrail(p, tick)
			p.turn = -len(walkers) % turns
			h.face(p)
			walkers = append(walkers, p)
		}
	}
	for len(walkers) > 0 {
		goingOn := walkers[:0]
		for _, p := range walkers {
			goesOn := pin.advance(p, tick)
			if goesOn {
				goingOn = append(goingOn, p)
			}
		}
		walkers = goingOn
	}
}

// A step of a walk takes three turns, each of which uses the memory that the one before asked for.
const (
	slotTurn = iota
	itemTurn
	descentTurn
	turns
)

// advance gives a path one turn. The paths are out of step, so that some compute while the memory of the others comes.
func (pin Pin) advance(p *path, tick Tick) (goesOn bool) {
	switch p.turn {
	case slotTurn:
		pin.history.warmShape(p.hash)
	case itemTurn:
		pin.history.store.WarmDirectory(p.hash, len(p.name))
	case descentTurn:
		p.turn = slotTurn
		return pin.descend(p, tick)
	}
	p.turn++
	return true
}

func (all *Paths) beginTrail(p *path, tick Tick) *Trail {
	length := min(strings.Count(p.leading, "/"), maxTrailBytes/stepBytes)
	first := len(all.steps)
	all.steps = slices.Grow(all.steps, length)[:first+length]
	warm.ListToWrite(all.steps[first:])
	trail := extend(&all.made)
	trail.directory = p.directory
	trail.path = p.leading
	trail.names = p.leading
	trail.tick = tick
	trail.steps = all.steps[first:first:len(all.steps)]
	trail.shapes = trail.shapes[:0]
	return trail
}

// face turns a path to its next directory.
func (h *History) face(p *path) {
	p.name, p.leading, _ = strings.Cut(p.leading, "/")
	p.hash = layout.Directories.Named(p.directory, p.name).Hash()
	h.store.WarmDirectoryPage(p.hash)
}

// descend takes a path into the directory that it faces.
func (pin Pin) descend(p *path, tick Tick) (goesOn bool) {
	h := pin.history
	node := pin.knownShape(layout.Directories.Named(p.directory, p.name), p.hash, tick)
	if node == nil || len(p.trail.shapes)+len(node)+len(p.trail.steps)*stepBytes > maxTrailBytes {
		return false
	}
	head := layout.ParseHead(node)
	p.trail.add(head, p.name, p.hash, node)
	p.directory = head.Inode
	if p.leading != "" {
		h.face(p)
		return true
	}
	h.trails.offer(p.trail, p.trailHash)
	h.arrive(p)
	return false
}

// knownShape is GetShape as far as memory can answer it. If the store has moved past the tick, reshaped says so when the trail is taken.
func (pin Pin) knownShape(key layout.Key, hash uint64, tick Tick) []byte {
	h := pin.history
	if h.reshaped.mayHaveChanged(hash, pin.stored.Tick) {
		last, _ := h.around(key, hash, tick)
		if last != nil {
			return last.value
		}
	}
	node, _ := h.store.Cached(key, hash)
	return node
}

// offer may keep a copy of a transaction's own trail for all.
func (t trails) offer(own *Trail, hash uint64) {
	slot := t.slot(hash)
	if len(own.path)+len(own.shapes)+len(own.steps)*stepBytes > maxTrailBytes || !slot.admits(hash) {
		return
	}
	path := strings.Clone(own.path)
	slot.keep(hash, &Trail{directory: own.directory, path: path, names: path, tick: own.tick, steps: slices.Clone(own.steps), shapes: append([]byte(nil), own.shapes...)})
}

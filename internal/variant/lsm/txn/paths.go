package txn

import (
	"math"
	"runtime"
	"slices"
	"strings"

	"ledgerline/internal/variant/lsm/layout"
)

// lead is a trail that was found or made for one transaction. It is checked like any other when it is taken.
type lead struct {
	// trail is nil, or one that all share, or own.
	trail *Trail
	// own points into the call, and is kept for its buffers.
	own *Trail
}

func (tx *Tx) ready(directory uint64, path string) *Trail {
	for i := range tx.leads {
		if tx.leads[i].trail.isFor(directory, path) {
			return tx.leads[i].trail
		}
	}
	return nil
}

// Path is a lookup that a guess is about to make. It has come to directory, and goes on through the components of leading to last.
type Path struct {
	*lead
	directory     uint64
	leading, last string
	// trailHash names its trail. Key is the directory that it wants next, and hash is that of this key, or in the end of the entry's.
	key             layout.Key
	trailHash, hash uint64
}

// FirstPath describes the path of a transaction that has been reset. The strings must last until it is reset again, or is not run any more.
func (tx *Tx) FirstPath(directory uint64, leading, last string) Path {
	return Path{lead: &tx.leads[0], directory: directory, leading: leading, last: last}
}

// SecondPath is FirstPath for the target of a link or a rename.
func (tx *Tx) SecondPath(directory uint64, leading, last string) Path {
	return Path{lead: &tx.leads[1], directory: directory, leading: leading, last: last}
}

// ApproachPaths gives each path's transaction a trail to the last directory, if memory knows one, and loads what finding the entry there will need.
// One lookup is a chain of waits for memory. Here each short loop takes one link of all the chains, so that their waits overlap.
func (p Pin) ApproachPaths(paths []Path) {
	h := p.history
	sum := h.findTrails(paths)
	sum += p.makeTrails(paths)
	for i := range paths {
		paths[i].hash = layout.Entries.Named(paths[i].directory, paths[i].last).Hash()
	}
	for i := range paths {
		sum += h.bucketOf(paths[i].hash).summary.Load() + h.store.GlimpseFileSet(paths[i].hash)
	}
	for i := range paths {
		sum += h.store.GlimpseFile(paths[i].hash)
	}
	runtime.KeepAlive(sum)
}

// findTrails takes each path whose trail still holds to the end of that.
func (h *History) findTrails(paths []Path) (sum uint64) {
	for i := range paths {
		paths[i].trailHash = trailHash(paths[i].directory, paths[i].leading)
	}
	for i := range paths {
		paths[i].trail = h.trails.slot(paths[i].trailHash).Load()
	}
	for i := range paths {
		if paths[i].trail != nil {
			sum += paths[i].trail.hash
		}
	}
	for i := range paths {
		trail := paths[i].trail
		if trail == nil || trail.hash != paths[i].trailHash {
			paths[i].trail = nil
			continue
		}
		sum += layout.GlimpseAll(trail.path)
		for at := 0; at < len(trail.steps); at += 2 {
			sum += uint64(trail.steps[at].hash)
		}
	}
	for i := range paths {
		path := &paths[i]
		if path.leading == "" || !path.trail.isFor(path.directory, path.leading) || !h.reshaped.hasSpared(path.trail, path.trail.tick) {
			path.trail = nil
			continue
		}
		path.directory = path.trail.steps[len(path.trail.steps)-1].head.Inode
		path.leading = ""
	}
	return sum
}

// makeTrails walks the other paths side by side. It gives one up at whatever is not the name of a directory in memory, such as a dot or a symlink.
func (p Pin) makeTrails(paths []Path) (sum uint64) {
	h := p.history
	tick := h.Latest().Tick
	// Pointers in place of these positions would move the paths to the heap.
	walkers := make([]int, 0, 2*Lookahead)
	for i := range paths {
		if paths[i].leading != "" && len(paths[i].leading) <= math.MaxUint16 {
			paths[i].begin(tick)
			walkers = append(walkers, i)
		}
	}
	for len(walkers) > 0 {
		for _, i := range walkers {
			w := &paths[i]
			name, rest, _ := strings.Cut(w.leading, "/")
			w.key = layout.Directories.Named(w.directory, name)
			w.leading = rest
			w.hash = w.key.Hash()
		}
		for _, i := range walkers {
			sum += h.store.GlimpseDirectorySlot(paths[i].hash) + h.reshaped.glimpse(paths[i].hash)
		}
		for _, i := range walkers {
			sum += h.store.GlimpseDirectory(paths[i].hash)
		}
		goingOn := walkers[:0]
		for _, i := range walkers {
			w := &paths[i]
			node := p.knownShape(w.key, w.hash, tick)
			if node == nil || len(w.own.shapes)+len(node)+len(w.own.steps)*stepBytes > maxTrailBytes {
				continue
			}
			head := layout.ParseHead(node)
			w.own.add(head, w.key.Name(), w.hash, node)
			w.directory = head.Inode
			if w.leading == "" {
				w.trail = w.own
				h.trails.offer(w.own, w.trailHash)
			} else {
				goingOn = append(goingOn, i)
			}
		}
		walkers = goingOn
	}
	return sum
}

func (path *Path) begin(tick Tick) {
	if path.own == nil {
		path.own = new(Trail)
	}
	*path.own = Trail{directory: path.directory, path: path.leading, names: path.leading, tick: tick, steps: path.own.steps[:0], shapes: path.own.shapes[:0]}
}

// knownShape is GetShape as far as memory can answer it. If the store has moved past the tick, reshaped says so when the trail is taken.
func (p Pin) knownShape(key layout.Key, hash uint64, tick Tick) []byte {
	h := p.history
	if h.reshaped.mayHaveChanged(hash, p.stored.Tick) {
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
	if len(own.path)+len(own.shapes)+len(own.steps)*stepBytes > maxTrailBytes || !admits(slot, hash) {
		return
	}
	path := strings.Clone(own.path)
	slot.Store(&Trail{hash: hash, directory: own.directory, path: path, names: path, tick: own.tick, steps: slices.Clone(own.steps), shapes: append([]byte(nil), own.shapes...)})
}

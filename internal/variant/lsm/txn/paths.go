package txn

import (
	"runtime"
	"strings"

	"ledgerline/internal/variant/lsm/layout"
)

// Path is a lookup that a guess is about to make: from a directory through the components of Leading, to Last.
type Path struct {
	Directory     uint64
	Leading, Last string

	trail *Trail
	hash  uint64
}

// ApproachPaths loads what some lookups will need, and changes nothing but the paths. One lookup is a chain of waits for
// memory. Here each short loop takes one link of all the chains, so that their waits overlap.
//
// It knows nothing of permissions, symlinks or dots, and may be out of date. That only makes it load the wrong things.
func (p Pin) ApproachPaths(paths []Path) {
	h := p.history
	sum := h.approachTrails(paths)
	sum += h.approachSteps(paths)
	for i := range paths {
		paths[i].hash = layout.Entries.Named(paths[i].Directory, paths[i].Last).Hash()
	}
	for i := range paths {
		sum += h.bucketOf(paths[i].hash).summary.Load() + h.store.GlimpseFileSet(paths[i].hash)
	}
	for i := range paths {
		sum += h.store.GlimpseFile(paths[i].hash)
	}
	runtime.KeepAlive(sum)
}

// approachTrails takes each path whose trail still holds to the end of that.
func (h *History) approachTrails(paths []Path) (sum uint64) {
	for i := range paths {
		paths[i].hash = trailHash(paths[i].Directory, paths[i].Leading)
	}
	for i := range paths {
		paths[i].trail = h.trails.slot(paths[i].hash).Load()
	}
	for i := range paths {
		trail := paths[i].trail
		if trail == nil || trail.directory != paths[i].Directory || len(trail.path) != len(paths[i].Leading) || len(trail.steps) == 0 {
			paths[i].trail = nil
		}
	}
	for i := range paths {
		trail := paths[i].trail
		if trail == nil {
			continue
		}
		sum += layout.GlimpseAll(trail.path)
		for at := 0; at < len(trail.steps); at += 2 {
			sum += uint64(trail.steps[at].hash)
		}
	}
	for i := range paths {
		path := &paths[i]
		if path.trail != nil && path.Leading != "" && h.reshaped.hasSpared(path.trail, path.trail.tick) {
			path.Directory = path.trail.steps[len(path.trail.steps)-1].head.Inode
			path.Leading = ""
		}
	}
	return sum
}

// approachSteps walks the other paths side by side through the store's cache of directories, as far as that knows them.
func (h *History) approachSteps(paths []Path) (sum uint64) {
	type walker struct {
		*Path
		key layout.Key
	}
	walkers := make([]walker, 0, Lookahead)
	for i := range paths {
		if paths[i].Leading != "" {
			walkers = append(walkers, walker{Path: &paths[i]})
		}
	}
	for len(walkers) > 0 {
		for i := range walkers {
			w := &walkers[i]
			w.key = layout.Directories.Of(w.Directory)
			w.key.Name, w.Leading, _ = strings.Cut(w.Leading, "/")
			w.hash = w.key.Hash()
		}
		for _, w := range walkers {
			sum += h.store.GlimpseDirectorySlot(w.hash)
		}
		for _, w := range walkers {
			sum += h.store.GlimpseDirectory(w.hash)
		}
		goingOn := walkers[:0]
		for _, w := range walkers {
			node, _ := h.store.Cached(w.key, w.hash)
			if node == nil {
				continue
			}
			w.Directory = layout.InodeOf(node)
			if w.Leading != "" {
				goingOn = append(goingOn, w)
			}
		}
		walkers = goingOn
	}
	return sum
}

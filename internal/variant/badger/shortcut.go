package badger

import (
	"strings"
	"sync/atomic"

	"ledgerline/meta"
)

const (
	maxShortcutDepth = 32
	disturbanceSlots = 1 << 14
	searchableByAll  = 0o111
)

// shortcuts let a walk from the root skip to the last directory of its path.
//
// A shortcut is a path that, in the store, leads through nothing but directories
// that everyone may search. Prefetch finds them and leaves them in the cache: a
// round that was stored when the search began, then the directories' numbers. One
// holds for as long as no later round has disturbed any of those directories,
// that is, moved it, removed it or set its mode.
type shortcuts struct {
	cache       *cache
	storedRound atomic.Uint64
	// disturbed is the latest round to disturb any directory with a slot's remainder.
	disturbed [disturbanceSlots]atomic.Uint64
}

func (m *machine) disturb(n *inode) {
	if n.isDirectory() {
		m.shortcuts.disturbed[n.number%disturbanceSlots].Store(m.round.Number)
	}
}

// follow returns the last directory of a shortcut, or 0 if it does not hold.
func (s *shortcuts) follow(shortcut decoder) (dir uint64) {
	for round := shortcut.uint(); len(shortcut) > 0; {
		if dir = shortcut.uint(); s.disturbed[dir%disturbanceSlots].Load() > round {
			return 0
		}
	}
	return dir
}

// splitLast cuts a path before its last name. The name is empty if no shortcut
// could serve the place.
func splitLast(at uint64, path string) (way, name string) {
	path = strings.TrimRight(path, "/")
	i := strings.LastIndexByte(path, '/')
	if name = path[i+1:]; at > meta.Root || !isPlainName(name) {
		return "", ""
	}
	return path[:max(i, 0)], name
}

func isPlainName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= meta.MaxName
}

func (v *view) wayKey(way string) []byte {
	v.key = append(v.key[:0], way...)
	return v.key
}

// shortcut returns the directory of a place and the name in it, if anyone may
// go there and search it. Otherwise dir is 0.
func (v *view) shortcut(at uint64, path string) (dir uint64, name string) {
	if dir, name = v.hintedDir(at, path); dir != 0 {
		return dir, name
	}
	way, name := splitLast(at, path)
	if name != "" {
		_, dir = v.findShortcut(way)
	}
	return dir, name
}

// findShortcut returns a way's shortcut and the directory that it leads to, or 0.
// Only a view without the overlay makes one that the cache lacks.
func (v *view) findShortcut(way string) (shortcut []byte, dir uint64) {
	return v.findHashedShortcut(way, keyHasher.hash(v.wayKey(way)))
}

func (v *view) findHashedShortcut(way string, hash uint64) (shortcut []byte, dir uint64) {
	if shortcut := v.shortcuts.cache.get(hash, v.wayKey(way)); shortcut != nil {
		if dir = v.shortcuts.follow(shortcut); dir != 0 {
			return shortcut, dir
		}
	}
	if v.overlay != nil || strings.Count(way, "/") > maxShortcutDepth {
		return nil, 0
	}
	if shortcut = v.makeShortcut(way); shortcut != nil {
		dir = v.shortcuts.follow(shortcut)
	}
	if dir != 0 {
		shortcut = v.shortcuts.cache.add(hash, v.wayKey(way), shortcut)
	}
	return shortcut, dir
}

// makeShortcut extends the shortcut of all but a way's last name, or returns nil.
// That one is seen to hold after the round is read, so it may take the round on.
func (v *view) makeShortcut(way string) []byte {
	shortcut, number := make(encoder, 0, 64).uint(v.shortcuts.storedRound.Load()), uint64(meta.Root)
	if way != "" {
		slash := strings.LastIndexByte(way, '/')
		above, parent := v.findShortcut(way[:max(slash, 0)])
		name := way[slash+1:]
		if parent == 0 || !isPlainName(name) {
			return nil
		}
		dirs := decoder(above)
		dirs.uint()
		shortcut, number = append(shortcut, dirs...), v.entry(parent, name)
	}
	var dir inode
	if number == 0 || v.moveTo(&dir, number) != meta.OK || !dir.isDirectory() || dir.mode&searchableByAll != searchableByAll {
		return nil
	}
	return shortcut.uint(number)
}

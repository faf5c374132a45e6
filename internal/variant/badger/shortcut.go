package badger

import (
	"strings"
	"sync/atomic"

	"ledgerline/internal/record"
	"ledgerline/meta"
)

const (
	// shortcutTable leads the keys of shortcuts in the cache. It is no table of §2.
	shortcutTable    = '/'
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
	serial      uint64 // tells this machine's shortcuts from an earlier one's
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

// splitLast cuts a path before its last name. The way is empty if no shortcut
// could serve the place.
func splitLast(at uint64, path string) (way, name string) {
	i := strings.LastIndexByte(path, '/')
	if name = path[i+1:]; at > meta.Root || i <= 0 || !isPlainName(name) {
		return "", path
	}
	return path[:i], name
}

func isPlainName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= meta.MaxName
}

func (v *view) shortcutKey(way string) []byte { return v.keyOf(shortcutTable, v.shortcuts.serial, way) }

// cachedShortcut returns the directory that a way leads to, or 0.
func (v *view) cachedShortcut(hash uint64, way string) uint64 {
	if shortcut, found, _ := v.store.cache.get(hash, v.shortcutKey(way)); found {
		return v.shortcuts.follow(shortcut)
	}
	return 0
}

// shortcut returns the directory of a place and the name in it, if anyone may
// go there and search it. Otherwise dir is 0.
func (v *view) shortcut(at uint64, path string) (dir uint64, name string) {
	way, name := splitLast(at, path)
	if way == "" {
		return 0, ""
	}
	hash := v.store.cache.hash(v.shortcutKey(way))
	if dir = v.cachedShortcut(hash, way); dir == 0 && v.overlay == nil {
		dir = v.findShortcut(hash, way)
	}
	return dir, name
}

func (v *view) findShortcut(hash uint64, way string) uint64 {
	shortcut := make(encoder, 0, 64).uint(v.shortcuts.storedRound.Load())
	var dir inode
	enter := func(number uint64) bool {
		shortcut = shortcut.uint(number)
		return number != 0 && v.moveTo(&dir, number) == meta.OK && dir.isDirectory() && dir.mode&searchableByAll == searchableByAll
	}
	if strings.Count(way, "/") > maxShortcutDepth || !enter(meta.Root) {
		return 0
	}
	for name := range strings.SplitSeq(way, "/") {
		if name != "" && (!isPlainName(name) || !enter(v.entry(dir.number, name))) {
			return 0
		}
	}
	if cache := v.store.cache; v.shortcuts.follow(decoder(shortcut)) != 0 {
		cache.fill(hash, record.Change{Key: v.shortcutKey(way), Value: shortcut}, cache.generation.Load())
	}
	return dir.number
}

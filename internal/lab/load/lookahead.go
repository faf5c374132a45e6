package load

import "unsafe"

// lookaheadLen is more reads than a processor can have under way at once.
const lookaheadLen = 24

// A lookahead makes independent draws a batch at a time. Choosing a request is a
// chain of cache misses, and those of a batch can be waited for together. What
// is drawn does not depend on what is done with it, so the distribution is that
// of drawing one at a time.
type lookahead[T any, Version comparable] struct {
	// draw makes one draw as of a version, and warm fetches what a batch leads to.
	draw func(Version) T
	warm func(*[lookaheadLen]T)

	version Version
	drawn   [lookaheadLen]T
	left    int
}

// next returns a draw as of a version. Those left from another are discarded.
func (l *lookahead[T, Version]) next(version Version) T {
	if l.left == 0 || version != l.version {
		for i := range l.drawn {
			l.drawn[i] = l.draw(version)
		}
		l.warm(&l.drawn)
		l.version, l.left = version, len(l.drawn)
	}
	l.left--
	return l.drawn[l.left]
}

// prefetch asks for a value to be brought into the cache, and does not wait.
func prefetch[T any](value *T) { prefetchLines(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// prefetchFile fetches a file and its lock.
func (ns *Namespace) prefetchFile(id fileID) {
	if !ns.sown.hasFile(id) {
		prefetch(ns.files.at(uint32(id)))
	}
	prefetch(ns.lockOf(id))
}

// warmSpots fetches the files in some spots, their details and their paths, one
// link of each chain at a time. No file may be locked.
func (ns *Namespace) warmSpots(spots *[lookaheadLen]uint32) {
	if ns.sown != nil {
		return // they are computed, and not fetched
	}
	for _, spot := range spots {
		prefetch(ns.spots.at(spot))
	}
	var ids [lookaheadLen]fileID
	for i, spot := range spots {
		ids[i] = fileID(ns.spots.at(spot).Load())
		ns.prefetchFile(ids[i])
	}
	var dirs [lookaheadLen]dirID
	for i, id := range ids {
		f := ns.lock(id)
		dirs[i] = f.dir
		prefetch(ns.dir(f.dir))
		prefetch(ns.peek(f))
		ns.unlock(id)
	}
	// Further up there are few enough directories for the cache to hold.
	for range 2 {
		for i, id := range dirs {
			dirs[i] = ns.dirPlace(id).dir
			prefetch(ns.dir(dirs[i]))
		}
	}
}

// warmSessions fetches some sessions, and by a question to each, what lies behind it.
func warmSessions(sessions *[lookaheadLen]*session) {
	for _, s := range sessions {
		prefetch(s)
	}
	for _, s := range sessions {
		s.Lost()
	}
}

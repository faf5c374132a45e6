package txn

import (
	"math/bits"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"ledgerline/internal/variant/lsm/layout"
)

const (
	// maxTrailBytes bounds one trail. Longer ways are walked every time.
	maxTrailBytes = 3 << 10
	stepBytes     = 32
	// memoryForTrail keeps all the trails to a twentieth of the memory at worst.
	memoryForTrail = 20 * maxTrailBytes
)

// trails remembers the directories that paths led through, so that a deep path costs a few waits for memory, and not a few for each step.
type trails []trailSlot

type trailSlot struct {
	// hash is nearly always the trail's trailHash. It only spares a look at the trail of another path.
	hash  atomic.Uint64
	trail atomic.Pointer[Trail]
}

// find returns nil, or a trail that is likely to be the one of a hash.
func (s *trailSlot) find(hash uint64) *Trail {
	if s.hash.Load() != hash {
		return nil
	}
	return s.trail.Load()
}

func (s *trailSlot) keep(hash uint64, trail *Trail) {
	s.trail.Store(trail)
	s.hash.Store(hash)
}

// Trail is the shapes of a chain of directories at one tick. It is named by a directory and a path from there,
// or with no path by the directory at its end, and then begins at the root. It never changes once it has been left.
type Trail struct {
	directory uint64
	path      string
	tick      Tick
	steps     []step
	// names has the name of each step, with a slash between two.
	names  string
	shapes []byte
}

// step says where its name and shape end. They follow those of the step before.
type step struct {
	head              layout.Head
	hash              uint32
	nameEnd, shapeEnd uint16
}

// add adds a step whose name is the next in names.
func (t *Trail) add(head layout.Head, name string, hash uint64, node []byte) {
	t.shapes = append(t.shapes, shapeOf(head, node)...)
	t.steps = append(t.steps, step{head, uint32(hash), uint16(t.nameStart(len(t.steps)) + len(name)), uint16(len(t.shapes))})
}

func (t *Trail) nameStart(i int) int {
	if i == 0 {
		return 0
	}
	return int(t.steps[i-1].nameEnd) + 1
}

func (t *Trail) isFor(directory uint64, path string) bool {
	return t != nil && t.directory == directory && t.path == path
}

// Waypoint is a directory on a trail.
type Waypoint struct {
	layout.Head
	Name string
	// Node may have any tally. On a trail it is empty if the head has all of the shape.
	Node []byte
}

func trailHash(directory uint64, path string) uint64 {
	return layout.Directories.Named(directory, path).Hash()
}

func (t trails) slot(hash uint64) *trailSlot {
	position, _ := bits.Mul64(hash, uint64(len(t)))
	return &t[position]
}

// hasSpared is areIntact for the directories of a trail.
func (r *reshaped) hasSpared(trail *Trail, since Tick) bool {
	if Tick(r.latest.Load()) <= since {
		return true
	}
	for i := range trail.steps {
		if r.mayHaveChanged(uint64(trail.steps[i].hash), since) {
			return false
		}
	}
	return true
}

// Trail returns a trail that is true for the transaction, which then depends on it, or nil.
func (tx *Tx) Trail(directory uint64, path string) *Trail {
	h := tx.pin.history
	trail := tx.ready(directory, path)
	if trail == nil {
		hash := trailHash(directory, path)
		trail = h.trails.slot(hash).find(hash)
	}
	if !trail.isFor(directory, path) || len(tx.writes) > 0 || !h.reshaped.hasSpared(trail, min(trail.tick, tx.at)) {
		return nil
	}
	for i := range trail.steps {
		tx.passed = append(tx.passed, trail.steps[i].hash)
	}
	return trail
}

// Len returns the number of the trail's directories.
func (t *Trail) Len() int { return len(t.steps) }

// Load gives one of the trail's directories.
func (t *Trail) Load(i int, into *Waypoint) {
	var before step
	if i > 0 {
		before = t.steps[i-1]
	}
	s := &t.steps[i]
	into.Head = s.head
	into.Name = t.names[t.nameStart(i):s.nameEnd]
	into.Node = t.shapes[before.shapeEnd:s.shapeEnd:s.shapeEnd]
}

// admits reports whether a slot should take a trail. Making one costs more than a walk, so a path that is seldom used should seldom take the place of another.
func (s *trailSlot) admits(hash uint64) bool {
	const triesToDisplace = 32
	present := s.hash.Load()
	return present == 0 || present == hash || rand.IntN(triesToDisplace) == 0
}

// LeaveTrail offers a chain of so many directories that the transaction has just read, of which the first lies in parent.
func (tx *Tx) LeaveTrail(directory uint64, path string, parent uint64, length int, at func(int) *Waypoint) {
	if tx.serial != nil || len(tx.writes) > 0 || len(tx.foreseen) > 0 {
		return
	}
	hash := trailHash(directory, path)
	slot := tx.pin.history.trails.slot(hash)
	if !slot.admits(hash) {
		return
	}
	textBytes := len(path)
	shapeBytes := 0
	for i := range length {
		textBytes += len(at(i).Name) + 1
		shapeBytes += len(shapeOf(at(i).Head, at(i).Node))
	}
	if textBytes+shapeBytes+length*stepBytes > maxTrailBytes {
		return
	}
	trail := &Trail{directory: directory, tick: tx.at, steps: make([]step, 0, length), shapes: make([]byte, 0, shapeBytes)}
	var text strings.Builder
	text.Grow(textBytes)
	text.WriteString(path)
	for i := range length {
		point := at(i)
		text.WriteString(point.Name)
		text.WriteByte('/')
		trail.add(point.Head, point.Name, layout.Directories.Named(parent, point.Name).Hash(), point.Node)
		parent = point.Inode
	}
	trail.path = text.String()[:len(path)]
	trail.names = text.String()[len(path):]
	slot.keep(hash, trail)
}

func shapeOf(head layout.Head, node []byte) []byte {
	if head.Parts&^layout.HasSubdirectories == 0 {
		return nil
	}
	return node
}

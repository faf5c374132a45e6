package load

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/lab/naming"
)

const lockCount = 1024

// Namespace is what the generator knows of the tree that it made: 24 bytes a
// file, and a detail for each that has been leased or had attributes written.
// Of a large sown tree it holds only what a run has touched.
type Namespace struct {
	epoch time.Time
	plan  Plan
	naming.Speller
	volumeNames [volumeCount]string
	// tree is a share's, or else filled. sown is nil unless the tables leave that share out.
	tree
	filled layout
	sown   *sown

	files   table[file]
	details table[detail] // index 0 stands for none
	dirs    table[dir]
	// spots holds a fileID for each file of the plan. The skew draws spots, so
	// when a file is unlinked, the next one created can inherit its heat.
	spots table[atomic.Uint32]

	// locks[id % len] guards file id and its detail.
	locks [lockCount]struct {
		sync.Mutex
		_ [56]byte // a cache line each
	}
	// tokens holds each volume's highest acknowledged fencing token.
	tokens [volumeCount]struct {
		atomic.Uint64
		_ [56]byte
	}
	// Every answer writes to the findings, so they lie apart from what is only read.
	Findings
}

func newNamespace(plan Plan, speller naming.Speller) *Namespace {
	ns := &Namespace{plan: plan, Speller: speller, epoch: time.Now().Add(-time.Second)}
	ns.details.extend(1)
	for v := range ns.volumeNames {
		ns.volumeNames[v] = naming.Volume(plan.Prefix, v)
	}
	return ns
}

func (ns *Namespace) spotCount() uint32 { return uint32(ns.plan.Namespace.Files) }

// occupant returns the file in a spot.
func (ns *Namespace) occupant(spot uint32) fileID {
	if ns.sown != nil {
		return ns.sown.occupant(spot)
	}
	return fileID(ns.spots.at(spot).Load())
}

func (ns *Namespace) occupy(spot uint32, id fileID) {
	if ns.sown != nil {
		ns.sown.bequeath(spot, id)
	} else {
		ns.spots.at(spot).Store(uint32(id))
	}
}

// A tick is a millisecond of the generator's clock. Events with equal ticks may
// have happened in either order.
type tick uint32

// never is when a write that is still in flight will have ended.
const never tick = math.MaxUint32

func (ns *Namespace) now() tick { return tick(time.Since(ns.epoch).Milliseconds()) }

func (ns *Namespace) tokenOf(id dirID) *atomic.Uint64 { return &ns.tokens[ns.dir(id).volume].Uint64 }

// growAhead readies the memory that the tables will need next.
func (ns *Namespace) growAhead() {
	ns.files.growAhead()
	ns.details.growAhead()
	ns.dirs.growAhead()
}

// A place is one directory entry.
type place struct {
	dir  dirID
	name naming.Name
}

// Files is the number of files that exist. No load may be running.
func (ns *Namespace) Files() int {
	count := int(ns.files.skipped)
	if ns.sown != nil {
		for _, id := range ns.sown.changedFiles() {
			if ns.lock(id).state != present {
				count--
			}
			ns.unlock(id)
		}
	}
	for id := ns.files.skipped; id < ns.files.len(); id++ {
		if ns.files.at(id).state == present {
			count++
		}
	}
	return count
}

// path spells the full path of a place.
func (ns *Namespace) path(p place) string {
	var buffer [512]byte
	return string(ns.AppendName(append(ns.appendDirPath(buffer[:0], p.dir), '/'), p.name))
}

// Volumes returns the paths of the top-level directories.
func (ns *Namespace) Volumes() (paths []string) {
	for id := range dirID(volumeCount) {
		paths = append(paths, ns.dirPath(id))
	}
	return paths
}

func (ns *Namespace) dirPath(id dirID) string {
	var buffer [512]byte
	return string(ns.appendDirPath(buffer[:0], id))
}

func (ns *Namespace) appendDirPath(dst []byte, id dirID) []byte {
	var buffer [16]naming.Name
	names := buffer[:0]
	for !id.isVolume() {
		at := ns.dirPlace(id)
		names, id = append(names, at.name), at.dir
	}
	dst = append(append(dst, '/'), ns.volumeNames[id]...)
	for i := len(names) - 1; i >= 0; i-- {
		dst = ns.AppendName(append(dst, '/'), names[i])
	}
	return dst
}

// raise makes a at least v.
func raise(a *atomic.Uint64, v uint64) {
	for old := a.Load(); old < v && !a.CompareAndSwap(old, v); old = a.Load() {
	}
}

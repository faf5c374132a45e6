package load

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Namespace is what the generator knows of the tree that it made: 24 bytes a
// file, and a detail for each that has been leased or had attributes written.
type Namespace struct {
	epoch time.Time
	plan  Plan
	speller
	layout

	files   table[file]
	details table[detail] // index 0 stands for none
	dirs    table[dir]
	// spots holds a fileID for each file of the plan. The skew draws spots, so
	// when a file is unlinked, the next one created can inherit its heat.
	spots table[atomic.Uint32]

	// locks[id % len] guards file id and its detail.
	locks [1024]struct {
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
	name name
}

// Files is the number of files that exist. No load may be running.
func (ns *Namespace) Files() int {
	count := 0
	for id := range ns.files.len() {
		if ns.files.at(id).state == present {
			count++
		}
	}
	return count
}

// path spells the full path of a place.
func (ns *Namespace) path(p place) string {
	var buffer [512]byte
	return string(ns.appendName(append(ns.appendDirPath(buffer[:0], p.dir), '/'), p.name))
}

func (ns *Namespace) dirPath(id dirID) string {
	var buffer [512]byte
	return string(ns.appendDirPath(buffer[:0], id))
}

func (ns *Namespace) appendDirPath(dst []byte, id dirID) []byte {
	var buffer [16]name
	names := buffer[:0]
	for !id.isVolume() {
		at := ns.dirPlace(id)
		names, id = append(names, at.name), at.dir
	}
	dst = append(append(dst, '/'), ns.volumeNames[id]...)
	for i := len(names) - 1; i >= 0; i-- {
		dst = ns.appendName(append(dst, '/'), names[i])
	}
	return dst
}

// raise makes a at least v.
func raise(a *atomic.Uint64, v uint64) {
	for old := a.Load(); old < v && !a.CompareAndSwap(old, v); old = a.Load() {
	}
}

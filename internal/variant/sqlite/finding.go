package sqlite

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"unsafe"

	"ledgerline/meta"
)

const findingRecordBytes = 119

// finding is what Prefetch learned of one of a call's places, left so that Apply
// or Read need not resolve it again. It fills three lines of the processor's cache.
type finding struct {
	sync.Mutex
	// question is a hash of the place and of who asked, for calls share findings.
	question uint64
	trueAt   uint64
	// The place is an entry of directory. Its inode is 0 if there is no such entry.
	// They are atomic only so that the warmer can peek at them.
	directory, inode atomic.Uint64
	way              way
	recordBytes      uint8
	// record is the inode's, unless that is too long and recordBytes is 0.
	record [findingRecordBytes]byte
}

// findings has a place for a call by the call's address, so the findings of a
// round lie in a row, in the order in which they will be wanted.
type findings struct {
	seed  maphash.Seed
	cells []finding // their number is a power of two
}

const findingBytes = int(unsafe.Sizeof(finding{}))

func takeFindings(r *region, n int) findings {
	return findings{maphash.MakeSeed(), takeValues[finding](r, n)}
}

// after returns the finding of the first place of the call that lies n calls on.
func (fs *findings) after(call *meta.Call, n int) *finding {
	return &fs.cells[(int(uintptr(unsafe.Pointer(call))/unsafe.Sizeof(*call))+n)&(len(fs.cells)-1)]
}

// second returns the finding of a call's second place.
func (fs *findings) second(call *meta.Call) *finding { return fs.after(call, len(fs.cells)/2) }

// findingFor returns the finding for one of the call's places, and the question
// that it must answer.
func (r *reader) findingFor(from uint64, path string) (f *finding, question uint64) {
	fs := &r.findings
	if f = fs.after(r.call, 0); path != r.call.Path {
		f = fs.second(r.call)
	}
	who := uint64(r.caller.UID)<<32 | uint64(r.caller.GID)
	question = maphash.Comparable(fs.seed, [3]uint64{maphash.String(fs.seed, path), from, who})
	for _, gid := range r.caller.Groups {
		question = maphash.Comparable(fs.seed, [2]uint64{question, uint64(gid)})
	}
	return f, question
}

// remember makes a finding of a place.
func (r *reader) remember(at *place, trueAt uint64) {
	f, question := r.findingFor(at.from, at.path)
	f.Lock()
	defer f.Unlock()
	f.question, f.trueAt, f.way, f.recordBytes = question, trueAt, at.approach.way, 0
	f.directory.Store(at.directory)
	f.inode.Store(at.number)
	if len(at.record) <= len(f.record) {
		f.recordBytes = uint8(copy(f.record[:], at.record))
	}
}

// recall sets the directory of s, and if it can its inode, from a finding. A name
// cannot be lost without its inode being touched, nor made without its directory.
func (r *reader) recall(from uint64, path string, s *subject) (hasDirectory, hasInode bool) {
	f, question := r.findingFor(from, path)
	f.Lock()
	defer f.Unlock()
	if f.question != question || f.way.wasDisturbed(&r.disturbances, f.trueAt) {
		return false, false
	}
	s.directory = f.directory.Load()
	switch inode := f.inode.Load(); {
	case inode == 0:
		return true, !r.touches.changedSince(s.directory, f.trueAt)
	case f.recordBytes == 0 || r.touches.changedSince(inode, f.trueAt):
		return true, false
	default:
		s.node = decodeNode(inode, r.keep(append(r.room(), f.record[:f.recordBytes]...)))
		return true, true
	}
}

// resolveQuickly finds the entry that a place names, or that there is none, without
// following it. It gives up if the path is unusual.
func (r *reader) resolveQuickly(from uint64, path string) (s subject, ok bool) {
	var before string
	if before, s.name = splitPath(path); !isPlainName(s.name) {
		return s, false
	}
	ok, hasInode := r.recall(from, path, &s)
	if !ok {
		ok = r.takeShortcut(&r.shortcut, from, before)
		s.directory = r.shortcut.directory
	}
	if ok && !hasInode {
		s.node = r.lookup(s.directory, s.name)
	}
	return s, ok
}

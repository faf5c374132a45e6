package bolt

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"ledgerline/meta"
)

const (
	hintCount       = 16 << 10
	hintRecordBytes = 79 // enough for most inodes, and makes a hint three cache lines
)

// hints carry what Prefetch found to Apply and Read, which so need not find it
// again. A call's hint is picked by the call's address, so those of a round lie
// side by side. Nothing rests on that: a hint says which question it answers.
type hints [hintCount]hint

// A hint says where a path from the root led for a user. It belongs to whoever
// has set busy; nobody waits for that.
type hint struct {
	busy                 atomic.Bool
	uid, gid             uint32
	nameLen              uint16
	nameStart            uint16
	path                 string        // empty if there is no hint
	inode                atomic.Uint64 // 0 if the directory has no such entry
	dir                  uint64
	asOf                 tick
	routeChanges         uint64
	entryHash, inodeHash uint32
	groups               []uint32
	page                 *page         // of a List
	middle               atomic.Uint32 // always 0, like end: they are there to be touched
	recordLen            uint8         // 0 if the record did not fit
	record               [hintRecordBytes]byte
	end                  atomic.Uint32
}

func (t *hints) of(call *meta.Call) *hint {
	return &t[uintptr(unsafe.Pointer(call))/unsafe.Sizeof(*call)%hintCount]
}

// leaveHint leaves what was found for a target.
func (r *reader) leaveHint(t *target, p *page) {
	h := r.m.hints.of(t.call)
	if !h.busy.CompareAndSwap(false, true) {
		return
	}
	h.path, h.nameStart, h.nameLen = t.path, uint16(len(t.dirPath)), uint16(len(t.name))
	h.uid, h.gid, h.groups = t.call.Caller.UID, t.call.Caller.GID, t.call.Caller.Groups
	h.inode.Store(t.inode)
	h.dir, h.entryHash, h.inodeHash = t.dir, uint32(t.entryHash), uint32(t.inodeHash)
	h.asOf, h.routeChanges, h.page, h.recordLen = r.asOf, r.routeChanges, p, 0
	if len(t.value) <= len(h.record) {
		h.recordLen = uint8(copy(h.record[:], t.value))
	}
	h.busy.Store(false)
}

// takeHint returns the entry at the end of a path, if the call's hint has it and
// is still true. The subject's node does not exist if there is no such entry.
func (r *reader) takeHint(at uint64, path string) (s subject, ok bool) {
	h := r.m.hints.of(r.call)
	if r.prefetching || at > meta.Root || !h.busy.CompareAndSwap(false, true) {
		return s, false
	}
	stamps := r.m.stamps
	ok = h.answers(path, &r.call.Caller) &&
		h.routeChanges == r.m.routes.changes.Load() && !stamps.keyChanged(h.entryHash, h.asOf)
	if ok {
		s.dir, s.name, r.hintedPage = h.dir, path[h.nameStart:][:h.nameLen], h.page
		switch inode := h.inode.Load(); {
		case inode == 0:
		case h.recordLen == 0 || stamps.keyChanged(h.inodeHash, h.asOf):
			s.node, _ = r.linkedNode(inode)
		default:
			start := len(r.values)
			r.values = append(r.values, h.record[:h.recordLen]...)
			s.parse(inode, r.values[start:len(r.values):len(r.values)])
		}
	}
	h.path, h.page = "", nil // they hold much memory
	h.busy.Store(false)
	return s, ok
}

func (h *hint) answers(path string, caller *meta.Caller) bool {
	return h.path != "" && h.path == path && h.uid == caller.UID && h.gid == caller.GID && slices.Equal(h.groups, caller.Groups)
}

// touch starts to bring a hint into the processor's cache, and returns the inode
// that its call is probably about.
func (h *hint) touch() uint64 { return h.inode.Load() + uint64(h.middle.Load()+h.end.Load()) }

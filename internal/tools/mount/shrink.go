package mount

import (
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

// This file is about a view whose file has become shorter than the kernel thinks. Names then lead to a new view, but
// for those who have it open, only a reply can lower that size. The kernel ignores the size in a reply if a notification
// came after the request was made, and a read that came short then shows zeros. So such reads and notifications take turns.
//
// A notification that drops pages waits for every read that was made before it. So a read that is
// answered while none is under way was made after the last. One that comes just after a notification began may be older.

// turnPoll is how often one who waits for a turn looks again.
const turnPoll = time.Millisecond

// turns is guarded by the node's mu.
type turns struct {
	notifying  bool
	notifiedAt time.Time
	// refused are the reads that were refused since the latest notification began.
	refused []extent
	// reading counts the reads that have their turn, and quietUntil leaves time for the last reply to arrive.
	reading    int
	quietUntil time.Time
}

// isTooLong reports whether the kernel may take the file for longer than it is. It needs mu.
func (v *view) isTooLong() bool {
	return v.node.attr.Type == meta.TypeFile && v.attr().Size < v.kernelLimit
}

func (v *view) mayShowZeros() bool {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	return v.isTooLong()
}

// waitUntil needs mu, which it frees meanwhile.
func (n *node) waitUntil(ready func() bool) {
	for !ready() {
		n.mu.Unlock()
		time.Sleep(turnPoll)
		n.mu.Lock()
	}
}

// notify sends a notification in its turn. It needs telling.
func (v *view) notify(send func() fuse.Status) fuse.Status {
	n, t := v.node, &v.turns
	n.mu.Lock()
	n.waitUntil(func() bool { return t.reading == 0 && time.Now().After(t.quietUntil) })
	t.notifying = true
	t.notifiedAt = time.Now()
	t.refused = nil
	n.mu.Unlock()
	status := send()
	n.mu.Lock()
	defer n.mu.Unlock()
	t.notifying = false
	return status
}

// beginRead reports whether a read of some pages needed a turn, which endRead must then end. If it cannot have
// one it fails. The kernel makes a failed read-ahead again, and that read is younger than the notification.
func (v *view) beginRead(pages extent) (hasTurn bool, err error) {
	n, t := v.node, &v.turns
	n.mu.Lock()
	defer n.mu.Unlock()
	if !v.isTooLong() || uint64(pages.end) <= v.attr().Size {
		return false, nil
	}
	isRetry := slices.ContainsFunc(t.refused, pages.overlaps)
	// The reply to a read-ahead beyond the end would lower the size only that far, and overtake the one that finds the end.
	isBeyond := uint64(pages.start) > v.attr().Size
	arrived := time.Now()
	isYounger := func() bool { return !t.notifying || arrived.Sub(t.notifiedAt) >= pageTime }
	t.reading++
	n.waitUntil(func() bool { return isRetry || isBeyond || isYounger() || time.Since(arrived) >= pageTime })
	if isRetry || !isBeyond && isYounger() {
		return true, nil
	}
	t.reading--
	t.refused = append(t.refused, pages)
	t.quietUntil = time.Now().Add(pageTime)
	return false, syscall.ESTALE
}

func (v *view) endRead() {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	v.turns.reading--
	v.turns.quietUntil = time.Now().Add(pageTime)
}

// showEnd is for a read that comes short, which lowers the kernel's size: for certain if it had a turn.
func (v *view) showEnd(end uint64, hadTurn bool) {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	v.showSize(min(v.shownSize, end))
	if hadTurn {
		v.kernelLimit = min(v.kernelLimit, end)
	}
}

package mount

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/meta"
)

// This file is about how a request names its inode: by number, with the place by
// which the kernel came to it as a hint. The cell then finds a file in one read, checks
// the way that the caller took, and announces a change at that link first.

const (
	// maxArrivals bounds the threads whose places a node remembers.
	maxArrivals = 16
	// maxTurnedBack bounds the opens that a mount expects to be tried again.
	maxTurnedBack = 256
	// anyThread is no thread's number, and so gets a node's latest place.
	anyThread = math.MaxUint32
)

// place is a name by which the kernel came to an inode. The zero place is none.
type place struct {
	directory uint64
	name      string
}

// arrival is a thread's latest lookup of a node. The kernel does not say by which
// link a call came, but the calling thread has looked that link up just before.
type arrival struct {
	thread uint32
	place  place
}

func (n *node) arrive(a arrival) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.arrivals = slices.DeleteFunc(n.arrivals, func(old arrival) bool { return old.thread == a.thread || !n.linked })
	if len(n.arrivals) == maxArrivals {
		n.arrivals = slices.Delete(n.arrivals, 0, 1)
	}
	n.arrivals = append(n.arrivals, a)
}

// placeFor returns the place by which a thread last came, or else the latest of all.
func (n *node) placeFor(thread uint32) (p place) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, a := range n.arrivals {
		p = a.place
		if a.thread == thread {
			break
		}
	}
	return p
}

// turnedBack has the latest threads that were refused a file because it has no name. After ESTALE the kernel walks
// the path again without its cache, so a thread that returns with no lookup between came by no name, as through /proc.
type turnedBack struct {
	mu    sync.Mutex
	opens []refusedOpen
}

type refusedOpen struct {
	thread uint32
	inode  uint64
}

// triesAgain reports whether this open follows one that was turned back, and otherwise notes that it is.
// Callers outside the mount's PID namespace all have the number 0, so none of them can prove that.
func (t *turnedBack) triesAgain(open refusedOpen) bool {
	if open.thread == 0 {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.opens, open)
	if i >= 0 {
		t.opens = slices.Delete(t.opens, i, i+1)
		return true
	}
	t.opens = append(t.opens[max(len(t.opens)+1-maxTurnedBack, 0):], open)
	return false
}

// lookedUp takes note that a thread goes by names again.
func (t *turnedBack) lookedUp(thread uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.opens = slices.DeleteFunc(t.opens, func(open refusedOpen) bool { return open.thread == thread })
}

func (n *node) isLinked() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.linked
}

func (n *node) handleIDs() (ids []uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range n.handles {
		if h.id != 0 {
			ids = append(ids, h.id)
		}
	}
	return ids
}

// sender sends a request, and waits for its reply.
type sender func(*meta.Request) (*meta.Reply, error)

// senderIn is for requests that change no file.
func (c *cell) senderIn(session *client.Session) sender {
	return func(request *meta.Request) (*meta.Reply, error) { return session.Do(c.leases.context(), request) }
}

// reach sends a request whose subject is a node, to which the caller came by p. If that
// way is shut, it lets the gateway look for another link, and then goes through an open handle.
func (fs *filesystem) reach(n *node, p place, request meta.Request, send sender) (*meta.Reply, error) {
	request.At = n.inode
	hinted := request
	hinted.HintAt = p.directory
	hinted.HintName = p.name
	reply, err := send(&hinted)
	// The cell checks no way for an administrator, so what it denies to a shared
	// mount is the call itself, which another user's handle must not allow.
	if !errors.Is(err, meta.AccessDenied) || fs.shared {
		return reply, err
	}
	n.denied.Store(true)
	if n.isLinked() {
		reply, err = send(&request)
		if !errors.Is(err, meta.AccessDenied) {
			return reply, err
		}
	}
	for _, id := range n.handleIDs() {
		request.Handle = id
		reply, err = send(&request)
		if !errors.Is(err, meta.BadHandle) { // it was closed meanwhile, or was a lost session's
			return reply, err
		}
	}
	if p != (place{}) && fs.hasLeft(n.inode, p) {
		return nil, errLeftPlace
	}
	return nil, meta.AccessDenied
}

// errLeftPlace is for a file that the user cannot reach by number, since it has lost the name that she found it by.
var errLeftPlace = fmt.Errorf("the file has been removed or moved: %w", meta.AccessDenied)

// hasLeft reports whether a place is known to lead to an inode no longer.
func (fs *filesystem) hasLeft(inode uint64, p place) bool {
	reply, err := fs.cell.do(&meta.Request{Op: meta.OpStat, At: p.directory, Path: p.name, As: fs.vetted()})
	return errors.Is(err, meta.NotFound) || err == nil && reply.Attr.Inode != inode
}

// isGone is for the failure of a request that names an inode by its number.
func isGone(err error) bool { return errors.Is(err, meta.NotFound) || errors.Is(err, errLeftPlace) }

// openCameFirst reports whether an open has failed only because the file lost its name after this very call had found it. It then
// counts as having come first, since the kernel would try only once more. A writer must be sure that no name is left, and that it
// did not come by one from a cache.
func (fs *filesystem) openCameFirst(h *handle, failure error) bool {
	if !isGone(failure) || h.writes() && (fs.Cache > 0 || errors.Is(failure, errLeftPlace)) {
		return false
	}
	var mask uint32
	if h.access&meta.Read != 0 {
		mask |= unix.R_OK
	}
	if h.writes() {
		mask |= unix.W_OK
	}
	return fs.shared || permits(fs.cell.client.User(), h.node.stored(), mask)
}

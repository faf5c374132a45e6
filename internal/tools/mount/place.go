package mount

import (
	"context"
	"errors"
	"math"
	"slices"

	"ledgerline/client"
	"ledgerline/meta"
)

// This file is about how a request names its inode. A number or a handle leads
// the cell only to the links that the inode lists, which leaves out those made
// under version 1 of the rules and those beyond meta.MaxParents. It checks the
// way through no other link, and announces a change above no other.

const (
	// maxArrivals bounds the threads whose places a node remembers.
	maxArrivals = 16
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

// arrive takes note of a lookup, and of the parent that its reply showed.
func (n *node) arrive(a arrival, parent uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.attr.Type == meta.TypeDirectory {
		return
	}
	n.linked = n.linked || parent != a.place.directory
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

func (h *handle) currentPlace() place {
	h.node.mu.Lock()
	defer h.node.mu.Unlock()
	return h.place
}

// followRename moves the places of open files along with their names.
func (fs *filesystem) followRename(from, to place, exchanged bool) {
	follow := func(p *place) {
		if *p == from {
			*p = to
		} else if *p == to && exchanged {
			*p = from
		}
	}
	followed := map[*node]bool{}
	for _, h := range fs.handles.all() {
		n := h.node
		n.mu.Lock()
		follow(&h.place)
		if !followed[n] {
			for i := range n.arrivals {
				follow(&n.arrivals[i].place)
			}
		}
		n.mu.Unlock()
		followed[n] = true
	}
}

// goesByPlace reports whether a request is a change that the feed above p might otherwise miss.
func (n *node) goesByPlace(p place, op meta.Op) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	announced := op == meta.OpSetAttr || op == meta.OpSetXattr || op == meta.OpRemoveXattr
	return announced && n.linked && p != place{}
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

func senderOf(session *client.Session) sender {
	return func(request *meta.Request) (*meta.Reply, error) { return session.Do(context.Background(), request) }
}

// reach sends a request whose subject is a node, to which the caller came by p.
// A change to a file with other links goes by p first. Otherwise the request goes
// by number, and if that is denied, by p and then through an open handle.
func (fs *filesystem) reach(n *node, p place, request meta.Request, send sender) (*meta.Reply, error) {
	placeFirst := n.goesByPlace(p, request.Op)
	if placeFirst {
		reply, err := byPlace(n, p, request, send)
		if !needsAnotherWay(err) {
			return reply, err
		}
	}
	request.At = n.inode
	reply, err := send(&request)
	// The cell checks no way for an administrator, so what it denies to a shared
	// mount is the call itself, which another user's handle must not allow.
	if !errors.Is(err, meta.AccessDenied) || fs.shared {
		return reply, err
	}
	if !placeFirst && p != (place{}) && p.directory != n.stored().Parent {
		reply, err = byPlace(n, p, request, send)
		if !needsAnotherWay(err) {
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
	return nil, meta.AccessDenied
}

// byPlace sends a request by a name. If that leads to another inode now, the answer is VersionMismatch.
func byPlace(n *node, p place, request meta.Request, send sender) (*meta.Reply, error) {
	request.At = p.directory
	request.Path = p.name
	request.IfInode = n.inode
	if !request.Op.IsRead() {
		return send(&request)
	}
	// Reads ignore IfInode, so the name is looked up first.
	named, err := send(&meta.Request{Op: meta.OpStat, At: p.directory, Path: p.name, As: request.As})
	if err != nil {
		return nil, err
	}
	if named.Attr.Inode != n.inode {
		return nil, meta.VersionMismatch
	}
	if request.Op == meta.OpStat {
		return named, nil
	}
	return send(&request)
}

// needsAnotherWay reports whether a request by place had no effect, for a reason
// that may lie with the place. If the reason was IfVersion, the next way meets it too.
func needsAnotherWay(err error) bool {
	var code meta.Code
	if !errors.As(err, &code) {
		return false
	}
	return code == meta.NotFound || code == meta.VersionMismatch || code == meta.AccessDenied || code == meta.Loop
}

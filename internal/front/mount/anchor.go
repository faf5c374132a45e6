package mount

import (
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

// This file keeps an open file through a pause of the mount. The session must end soon, to free its locks, and a file with no
// name would end with it. So a second session, which holds no lock and delays nobody, has a handle for each file that needs one.

// lastingTTL is that of the second session, and the longest that the cell allows.
const lastingTTL = meta.MaxTTLMillis * time.Millisecond

// anchor is a handle in the lasting session. It never has write access, which would keep a file in a vault from settling.
type anchor struct {
	session *client.Session
	id      uint64
	lost    <-chan struct{}
}

func (a anchor) holds() bool { return a.id != 0 && !isClosed(a.lost) }

// openByAnchor opens a file for a reader on a shared mount. That costs no more than any open, since
// most readers need no other handle. One that does, as for a lock, can always get it from ensureOpen.
func (fs *filesystem) openByAnchor(h *handle) error {
	err := fs.castAnchor(h, meta.Request{Access: h.access, As: h.user})
	if err == nil {
		h.setID(h.anchor.session, 0)
	}
	return err
}

// anchorIfNeeded gives a handle one if it has lost its own, or if its file has no name, or is of a size that the mount
// may have no copy of. If that fails, the file still lasts as long as the session. It needs the work lock.
func (fs *filesystem) anchorIfNeeded(h *handle, size int64) {
	if h.session != nil && !h.anchor.holds() && (h.anchor.id != 0 || h.node.stored().Nlink == 0 || h.reads() && size >= blob.LargeBytes) {
		_ = fs.castAnchor(h, meta.Request{As: fs.vetted()})
	}
}

func (fs *filesystem) castAnchor(h *handle, request meta.Request) error {
	_, err := fs.cell.inSessionOf(&fs.cell.lasting, lastingTTL, func(session *client.Session) (*meta.Reply, error) {
		reply, err := fs.sendOpen(h, session, request)
		if err == nil {
			go fs.closeAnchor(h.anchor, h.node.inode) // the session remembers a lost handle until then
			cast := anchor{session, reply.Handle, fs.cell.watch(session, reply)}
			h.node.mu.Lock()
			h.anchor = cast
			h.node.mu.Unlock()
		}
		return reply, err
	})
	return err
}

// statByAnchor is for a file that the user can no longer reach, and whose other handles have ended with their session.
func (fs *filesystem) statByAnchor(n *node, denial error) (*meta.Reply, error) {
	n.mu.Lock()
	var a anchor
	for _, h := range n.handles {
		if h.anchor.holds() {
			a = h.anchor
		}
	}
	n.mu.Unlock()
	if a.id == 0 {
		return nil, denial
	}
	return fs.cell.senderIn(a.session)(&meta.Request{Op: meta.OpStat, At: n.inode, Handle: a.id})
}

// closeAnchor goes on in the background while the cell refuses, since its session outlasts that.
func (fs *filesystem) closeAnchor(a anchor, inode uint64) {
	err := tryToClose(a.session, inode, a.id)
	if isUnanswered(err) && a.holds() && !fs.cell.closed.Load() {
		time.AfterFunc(time.Second, func() { fs.closeAnchor(a, inode) })
	}
}

// keepFresh sends the lasting session's keepalives as often as the other's, so that its loss is found as soon.
func keepFresh(session *client.Session, cell int, lost <-chan struct{}) {
	for {
		select {
		case <-lost:
			return
		case <-time.After(sessionTTL / 3):
			session.KeepAliveNow(cell)
		}
	}
}

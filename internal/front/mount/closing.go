package mount

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"ledgerline/meta"
)

// This file is about what must have ended when a file's last close returns. The kernel does not say whether a close is the last,
// and sends the release only after that call has returned. So a close leaves a note, and a later call that depends on it waits a little.

// closeSlack is added to lastCloseTime. Only tests change it.
var closeSlack atomic.Int64

// lastCloseTime is how long a close may prove to have been the last.
func lastCloseTime() time.Duration { return 500*time.Millisecond + time.Duration(closeSlack.Load()) }

// closing lasts from a close until the handle's release has done its work, or for lastCloseTime.
type closing struct {
	ended <-chan struct{}
	end   context.CancelFunc
	// failed says that its save did, so that the release may drop the draft.
	failed bool
}

func (h *handle) isClosing() bool {
	c := h.closing.Load()
	return c != nil && !isClosed(c.ended)
}

func (h *handle) endClosing() {
	if c := h.closing.Load(); c != nil {
		c.end()
	}
}

// noteClose comes before the reply to a close, whose save may have failed.
func (fs *filesystem) noteClose(h *handle, failed bool) {
	n := h.node
	holds := n.heldLocks().any(func(l lock) bool { return l.handle == h && l.ofDescription && !l.lease.mayHaveEnded() })
	if !holds && !failed {
		return
	}
	ctx, end := context.WithCancel(context.Background())
	if holds {
		mode := meta.Shared
		if !h.reads() {
			mode = meta.Exclusive
		}
		n.work.Lock()
		_ = fs.putUp(ctx, h, signOfClosing, mode) // at worst another machine is refused the lock a moment longer
		n.work.Unlock()
	}
	h.endClosing()
	h.closing.Store(&closing{ended: ctx.Done(), end: end, failed: failed})
	time.AfterFunc(lastCloseTime(), end)
}

// awaitFailedCloses keeps a call from showing a draft that is about to be dropped.
func (n *node) awaitFailedCloses() {
	n.mu.Lock()
	var c *closing
	if n.draft != nil && n.draft.handle != nil {
		c = n.draft.handle.closing.Load()
	}
	n.mu.Unlock()
	if c != nil && c.failed {
		<-c.ended
	}
}

// outlastClosing makes a try that may meet an fcntl lock, and repeats it while that lock may be about to end.
func (fs *filesystem) outlastClosing(request lock, try func() error) error {
	deadline := time.Now().Add(lastCloseTime())
	for {
		err := try()
		if !errors.Is(err, meta.Conflict) || time.Now().After(deadline) || fs.hasLastingRival(request) {
			return err
		}
		time.Sleep(releaseTime)
	}
}

// hasLastingRival looks for a close first, since the note of one outlasts the lock that it ends.
func (fs *filesystem) hasLastingRival(request lock) bool {
	n := request.handle.node
	n.work.Lock()
	defer n.work.Unlock()
	if rivals := n.locks.against(request); len(rivals) > 0 {
		return rivals.any(func(l lock) bool { return !l.ofDescription || !l.handle.isClosing() })
	}
	isClosing, err := fs.sees(request.handle, signOfClosing, meta.Exclusive)
	if err != nil || isClosing {
		return !isClosing
	}
	rival, err := fs.findRivalElsewhere(request)
	return err != nil || rival.mode != unlocked
}

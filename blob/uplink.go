package blob

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A bucket has between fewestUploads and mostUploads on their way, and firstUploads until it knows its link.
	fewestUploads = 4
	firstUploads  = 16
	mostUploads   = 512
	// unsentBytes is how far a connection's writer may be ahead of the network.
	unsentBytes = 32 << 10
)

// pacedDialer makes connections that take bytes only as the network carries them, so that a watchdog sees true progress.
var pacedDialer = net.Dialer{Timeout: stallTime, Control: func(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes) // without it, progress is only coarser
	})
}}

// uplink sends as many uploads at once as all keep moving. More would starve each other, and look like a bucket that has stopped.
type uplink struct {
	// first is held by the upload whose turn is next, and left wakes that one.
	first, left chan struct{}

	mu              sync.Mutex
	sending, window int
	// aliveAt is when an upload last showed that the bucket takes bytes.
	aliveAt time.Time
}

func newUplink() *uplink {
	return &uplink{first: make(chan struct{}, 1), left: make(chan struct{}, 1), window: firstUploads}
}

// persist is the package's, for an upload. The time that it loses to others is not held against it, as long as those move.
func (u *uplink) persist(ctx context.Context, try func(context.Context) error) error {
	w := newWatchdog()
	w.onLife = u.noteLife
	return w.repeat(ctx, func() error {
		hasWaited, err := u.enter(ctx)
		if err != nil {
			return err
		}
		if hasWaited {
			w.excuseUntil(u.lastAlive())
		}
		err = errStalled
		if _, left := w.spent(); left > 0 || !hasWaited {
			err = w.watch(ctx, try)
		}
		wasStarved := u.leave(err, w.wasHalting())
		if wasStarved {
			w.excuseUntil(u.lastAlive())
		}
		return err
	})
}

// enter needs no limit on time: those ahead of it end by theirs.
func (u *uplink) enter(ctx context.Context) (hasWaited bool, err error) {
	hasWaited = len(u.first) > 0
	select {
	case u.first <- struct{}{}:
		defer func() { <-u.first }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	for ; !u.takeRoom(); hasWaited = true {
		select {
		case <-u.left:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return hasWaited, nil
}

func (u *uplink) takeRoom() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.sending >= u.window {
		return false
	}
	u.sending++
	return true
}

// leave reports whether the other uploads may be why a try has stalled.
func (u *uplink) leave(err error, wasHalting bool) (wasStarved bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.sending--
	switch {
	case err == errStalled:
		u.window = fewestUploads
	case wasHalting:
		u.window = max(u.window-1, fewestUploads)
	case err == nil && u.sending >= u.window/2: // a window that is not used proves nothing
		u.window = min(u.window+1, mostUploads)
	}
	if err == nil {
		u.aliveAt = time.Now()
	}
	select {
	case u.left <- struct{}{}:
	default:
	}
	return err == errStalled && u.sending > 0
}

func (u *uplink) noteLife() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.aliveAt = time.Now()
}

func (u *uplink) lastAlive() time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.aliveAt
}

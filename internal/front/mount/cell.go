package mount

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// sessionTTL is how long the cell keeps the locks and open files of a mount that is dead, paused or cut off.
	sessionTTL = 15 * time.Second
	// longestRest bounds the wait before a refused request is sent again.
	longestRest = 200 * time.Millisecond
	// farewellTime is how long an unmount waits to close its session.
	farewellTime = 2 * time.Second
)

// cell is the mount's way to the service. It opens a session when a write needs
// one, and another when that is lost.
type cell struct {
	client *client.Client
	log    *slog.Logger
	// afterLoss is called whenever a session has been lost in a cell where it had a handle. It must return once closed is set.
	afterLoss func()
	closed    atomic.Bool
	leases    leases
	attempts  table[attempt]

	sessionSlot
	// lasting has the session of the anchors.
	lasting sessionSlot
	// watched has each channel of watch until it is closed.
	watched sync.Map
}

// sessionSlot has a session from when one is needed until it is lost.
type sessionSlot struct {
	mu      sync.Mutex
	session *client.Session
}

// do sends a request, in the session unless it is a read that names no handle.
func (c *cell) do(request *meta.Request) (*meta.Reply, error) {
	if request.Op.IsRead() && request.Handle == 0 {
		return persist(func() (*meta.Reply, error) { return c.client.Cache().Do(c.leases.context(), request) })
	}
	if !isChange(request) {
		return c.inSession(func(session *client.Session) (*meta.Reply, error) { return c.senderIn(session)(request) })
	}
	reply, _, err := c.attemptChange(request)
	return reply, err
}

// attemptChange is do for a change. It also returns the session of the last try.
func (c *cell) attemptChange(request *meta.Request) (reply *meta.Reply, used *client.Session, err error) {
	defer c.beginAttempt(attempt{users: []*meta.User{request.As}})()
	reply, err = c.inSession(func(session *client.Session) (*meta.Reply, error) {
		used = session
		return c.change(session, request, request.As)
	})
	return reply, used, err
}

// change sends a request that changes something for some users, if their locks permit that.
func (c *cell) change(session *client.Session, request *meta.Request, users ...*meta.User) (*meta.Reply, error) {
	ctx := c.leases.context(users...) // first, since a lease may be lost and forgotten after it has permitted the change
	err := c.leases.permit(users...)
	if err != nil {
		return nil, err
	}
	return c.client.Cache().Write(ctx, session, request)
}

// names is do for a listing that need show no attributes.
func (c *cell) names(request *meta.Request) (*meta.Reply, error) {
	return persist(func() (*meta.Reply, error) { return c.client.Cache().Names(c.leases.context(), request) })
}

func isChange(request *meta.Request) bool {
	isProbe := request.Op == writeProbe.Op && request.Flags == writeProbe.Flags
	return !request.Op.IsRead() && !isProbe
}

// inSession calls try with a live session until it is not refused.
func (c *cell) inSession(try func(*client.Session) (*meta.Reply, error)) (*meta.Reply, error) {
	return c.inSessionOf(&c.sessionSlot, sessionTTL, try)
}

func (c *cell) inSessionOf(slot *sessionSlot, ttl time.Duration, try func(*client.Session) (*meta.Reply, error)) (*meta.Reply, error) {
	return persist(func() (*meta.Reply, error) {
		session, err := c.liveSession(slot, ttl)
		if err != nil {
			return nil, meta.NoMajority // whatever became of the session, the request was never sent
		}
		return try(session)
	})
}

// haste is taken off Patience. Only tests change it.
var haste atomic.Int64

// persist repeats a try for as long as it is known to have had no effect,
// up to Patience.
func persist(try func() (*meta.Reply, error)) (*meta.Reply, error) {
	for deadline := time.Now().Add(Patience - time.Duration(haste.Load())); ; time.Sleep(rand.N(longestRest)) {
		reply, err := try()
		awaitsOperator := errors.Is(err, client.ErrUndecided)
		if !isRefusal(err) || awaitsOperator || time.Now().After(deadline) {
			return reply, err
		}
	}
}

func isRefusal(err error) bool {
	var code meta.Code
	return errors.As(err, &code) && code.Refused()
}

func isUnanswered(err error) bool { return isRefusal(err) || errors.Is(err, meta.OutcomeUnknown) }

// liveSession does not hold the lock while it waits, so that in an outage calls
// fail side by side and not one after another.
func (c *cell) liveSession(slot *sessionSlot, ttl time.Duration) (*client.Session, error) {
	if session := slot.adopt(nil); session != nil {
		return session, nil
	}
	fresh, err := c.client.OpenSession(context.Background(), ttl)
	if err != nil {
		return nil, err
	}
	fresh.OnLateOpen(func(_ meta.Op, opened *meta.Reply) { closeHandle(fresh, opened.Attr.Inode, opened.Handle) })
	session := slot.adopt(fresh)
	if session != fresh {
		fresh.Abandon()
	}
	return session, nil
}

// watch returns a channel that is closed once a new handle has ended with its session, which may go on in other cells.
func (c *cell) watch(session *client.Session, opened *meta.Reply) <-chan struct{} {
	lost := session.HandleLost(opened.Handle)
	_, known := c.watched.LoadOrStore(lost, nil)
	if known {
		return lost
	}
	name := c.client.CellOf(opened.Attr.Inode)
	if session == c.lasting.adopt(nil) {
		go keepFresh(session, meta.CellOf(opened.Attr.Inode), lost)
	}
	go func() {
		<-lost
		c.watched.Delete(lost)
		if !c.closed.Load() {
			c.log.Warn("the session was lost; its locks have ended, and open files that have no name may be gone", "cell", name)
		}
		c.afterLoss()
	}()
	return lost
}

// adopt returns the slot's session, which is fresh unless it has a live one.
func (s *sessionSlot) adopt(fresh *client.Session) *client.Session {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.session != nil && !isClosed(s.session.Lost()) {
		return s.session
	}
	s.session = fresh
	return fresh
}

// giveUp ends a session in a cell where a lock could not be taken, renewed or released for certain.
// Nothing else would free a lock that the cell may hold and the mount does not.
func (c *cell) giveUp(l *lease, why error) {
	if l.isLost() {
		return
	}
	c.log.Error("the mount gives up its session, since it cannot tell whether it holds a lock", "error", why)
	l.session.EndIn(l.cell)
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (c *cell) close() {
	c.closed.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), farewellTime)
	defer cancel()
	var closing sync.WaitGroup
	for _, session := range []*client.Session{c.adopt(nil), c.lasting.adopt(nil)} {
		if session != nil {
			closing.Go(func() { _ = session.Close(ctx) }) // it expires otherwise
		}
	}
	closing.Wait()
}

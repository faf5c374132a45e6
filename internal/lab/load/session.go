package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/lab/workload"
)

const (
	// sessionTTL lets the sessions that churn drops expire within a run.
	sessionTTL = 20 * time.Second
	// sessionsAtOnce bounds the sessions being opened or closed.
	sessionsAtOnce = 1024
	tendEvery      = 50 * time.Millisecond
)

// A session is one of the workload's clients, from its opening to its end.
type session struct {
	Session
	lost    <-chan struct{} // what Lost returns
	number  uint32          // from 1, in the order of opening
	dropped atomic.Bool
	conn    gatherer // or nil
}

// gone reports whether the session's handles and leases may have ended with it.
func (s *session) gone() bool {
	select {
	case <-s.lost:
		return true
	default:
		return s.dropped.Load()
	}
}

// A crowd keeps the workload's sessions open, apart from those that churn drops.
type crowd struct {
	conns []Conn
	// live is those that the load may use. A lost session stays in it, and costs
	// refusals, until it has been replaced.
	live atomic.Pointer[roster]

	mu     sync.Mutex
	places []*session // nil while a dropped client is away
	all    []*session // by number - 1
	stale  bool       // live is behind places
}

func openCrowd(ctx context.Context, conns []Conn, count int) (*crowd, error) {
	c := &crowd{conns: conns, places: make([]*session, count)}
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	err := c.openAll(ctx, rand.Perm(count))
	c.publish()
	return c, err
}

func (c *crowd) openAll(ctx context.Context, places []int) error {
	var group errgroup.Group
	group.SetLimit(sessionsAtOnce)
	for _, place := range places {
		group.Go(func() error { return c.open(ctx, place) })
	}
	return group.Wait()
}

// open puts a new session in a place, and keeps trying until ctx ends.
func (c *crowd) open(ctx context.Context, place int) error {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		conn := c.conns[place*len(c.conns)/len(c.places)]
		opened, err := conn.OpenSession(ctx, sessionTTL)
		if err == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			s := &session{Session: opened, lost: opened.Lost(), number: uint32(len(c.all) + 1)}
			s.conn, _ = conn.(gatherer)
			c.all, c.places[place], c.stale = append(c.all, s), s, true
			return nil
		}
		if !sleep(ctx, pause) {
			return fmt.Errorf("opening a session: %w", err)
		}
	}
}

func (c *crowd) publish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stale || c.live.Load() == nil {
		live := slices.DeleteFunc(slices.Clone(roster(c.places)), func(s *session) bool { return s == nil })
		c.live.Store(&live)
		c.stale = false
	}
}

// A roster is some sessions, in the order of their connections. It never changes.
type roster []*session

// draw returns a session from one of several equal slices of the roster. A slice
// spans few connections, so its requests share packets.
func (r roster) draw(random *rand.Rand, slice, slices int) *session {
	return r[(slice*len(r)+random.IntN(len(r)))/slices]
}

func (c *crowd) byNumber(number uint32) *session {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.all[number-1]
}

// tend applies the churn and replaces lost sessions, until ctx ends.
func (c *crowd) tend(ctx context.Context, start time.Time, churns []workload.Churn, random *rand.Rand) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for turn := 0; sleep(ctx, tendEvery); turn++ {
		for len(churns) > 0 && time.Since(start) >= churns[0].At.Duration() {
			back := start.Add((churns[0].At + churns[0].ReconnectAfter).Duration())
			places := c.drop(churns[0].DropShare, random)
			tasks.Go(func() {
				if sleep(ctx, time.Until(back)) {
					_ = c.openAll(ctx, places) // fails only when the load has ended
				}
			})
			churns = churns[1:]
		}
		if turn%int(time.Second/tendEvery) == 0 {
			places := c.dropLost()
			tasks.Go(func() { _ = c.openAll(ctx, places) })
		}
		c.publish()
	}
}

// drop abandons a share of all sessions, and returns their places.
func (c *crowd) drop(share float64, random *rand.Rand) (places []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wanted := int(math.Round(share * float64(len(c.places))))
	for _, place := range random.Perm(len(c.places)) {
		if s := c.places[place]; len(places) < wanted && s != nil && !s.dropped.Swap(true) {
			s.Abandon()
			places = append(places, place)
			c.places[place], c.stale = nil, true
		}
	}
	return places
}

// dropLost returns the places of the sessions that have been lost since it was last called.
func (c *crowd) dropLost() (places []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for place, s := range c.places {
		if s != nil && s.gone() && !s.dropped.Swap(true) {
			s.Abandon() // it may be alive in other cells
			places = append(places, place)
		}
	}
	return places
}

// close ends the sessions. One that cannot be closed will expire.
func (c *crowd) close(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(sessionsAtOnce)
	for _, s := range c.places {
		if s != nil {
			group.Go(func() error { return s.Close(ctx) })
		}
	}
	_ = group.Wait()
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

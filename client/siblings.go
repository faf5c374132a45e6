package client

import (
	"context"
	"crypto/sha256"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/meta"
)

// headStartsPerTurn bounds a client's wait for a sibling's search.
const headStartsPerTurn = 8

// siblings are the clients of one process that use one certificate in one cluster. One of them looks for a name on
// behalf of all, so that a crowd dials only the cells that it uses. What it finds is a hint, which each checks for itself.
type siblings struct {
	// headStart is hedgeAfter, except in tests.
	headStart time.Duration
	hints     homes
	// lastFound is 1 more than the cell in which a volume was last found, or 0.
	lastFound atomic.Uint32
	// dials counts the clients that began before that.
	dials atomic.Uint32

	mu    sync.Mutex
	turns map[errand]*turn
}

// errand is a search for a name: along its forwards, or if wide in every cell.
type errand struct {
	name string
	wide bool
}

// turn is one client's go at an errand. It stands for searchEvery after its end, unless it is given up.
type turn struct {
	client    *Client
	ctx       context.Context
	end       context.CancelFunc
	isGivenUp atomic.Bool
}

// family is what siblings have in common.
type family struct {
	cluster     [sha256.Size]byte
	certificate string
}

// families holds the siblings of each.
var families sync.Map

func siblingsIn(f family) *siblings {
	s, _ := families.LoadOrStore(f, &siblings{headStart: hedgeAfter, turns: map[errand]*turn{}})
	return s.(*siblings)
}

// firstToDial returns the cell that a new client is likeliest to need. If nothing is known, that is the
// first cell for a process's first client, and the others take the other cells in turn. So the one that asks the way meets no queue.
func (s *siblings) firstToDial(cells int) int {
	if found := s.lastFound.Load(); found > 0 {
		return int(found-1) % cells
	}
	earlier := int(s.dials.Add(1) - 1)
	if earlier == 0 || cells == 1 {
		return 0
	}
	return 1 + earlier%(cells-1)
}

// noteHome remembers a name's home, and tells the siblings.
func (c *Client) noteHome(name string, m memory) {
	c.homes.note(name, m)
	s := c.siblings
	s.hints.note(name, m)
	if m.taken {
		s.lastFound.Store(uint32(m.cell) + 1)
	}
	c.endTurn(errand{name, true})
}

// noteForward gives siblings that know nothing of a name its likely home at once, since that may have a queue of handshakes.
func (c *Client) noteForward(name string, to int) {
	if !c.siblings.hints.has(name) {
		c.siblings.hints.note(name, memory{cell: to, taken: true})
		c.endTurn(errand{name: name})
	}
}

// takeTurn reports whether an errand is this client's. If it is a sibling's, it waits for that to end, and takes over if the sibling gives up.
func (c *Client) takeTurn(ctx context.Context, e errand) bool {
	waited := time.After(c.patience / 2)
	for {
		t := c.turnAt(ctx, e)
		if t == nil || t.client == c {
			return t != nil
		}
		select {
		case <-t.ctx.Done():
			if !t.isGivenUp.Load() {
				return false
			}
		case <-ctx.Done():
			return false
		case <-waited:
			return false
		}
	}
}

// turnAt returns an errand's turn, which is this client's if there was none, unless ctx has ended.
func (c *Client) turnAt(ctx context.Context, e errand) *turn {
	s := c.siblings
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.turns[e] != nil || ctx.Err() != nil {
		return s.turns[e]
	}
	e.name = strings.Clone(e.name)
	t := &turn{client: c}
	t.ctx, t.end = context.WithTimeout(context.Background(), headStartsPerTurn*s.headStart)
	s.turns[e] = t
	context.AfterFunc(t.ctx, func() { time.AfterFunc(searchEvery, func() { s.forget(e, t) }) })
	return t
}

// giveUpTurn leaves an errand to the siblings, if it is this client's.
func (c *Client) giveUpTurn(e errand) {
	s := c.siblings
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.turns[e]; t != nil && t.client == c {
		delete(s.turns, e)
		t.isGivenUp.Store(true)
		t.end()
	}
}

// endTurn lets the siblings go on, if the errand is this client's.
func (c *Client) endTurn(e errand) {
	s := c.siblings
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.turns[e]; t != nil && t.client == c {
		t.end()
	}
}

func (s *siblings) forget(e errand, t *turn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.turns[e] == t {
		delete(s.turns, e)
	}
}

// worthAsking returns those of the cells in which to look for a name whose way is silent: all, or the one where a sibling has found it.
func (c *Client) worthAsking(ctx context.Context, name string, cells []*cell) []*cell {
	ctx, cancel := context.WithTimeout(ctx, c.patience*3/4)
	defer cancel()
	if c.takeTurn(ctx, errand{name, true}) {
		return cells
	}
	// On a slow machine the sibling's search outlasts its turn.
	for ctx.Err() == nil && !c.siblings.hints.has(name) {
		time.Sleep(sweepEvery)
	}
	if hinted := c.siblings.hints.recall(name).cell; hinted < len(cells) {
		return cells[hinted : hinted+1]
	}
	return cells
}

// followHint is followForwards, but tries first where a sibling has found a name that this client has not.
func (c *Client) followHint(ctx context.Context, read *meta.Request) answer {
	hinted, cells := c.siblings.hints.of(read.Path), c.cells()
	if hinted > 0 && hinted < len(cells) && c.homes.of(read.Path) < 0 {
		a := answer{cell: cells[hinted]}
		a.reply, a.err = a.cell.do(ctx, nil, read)
		if a.err == nil && a.cell.showsHome(ctx, read.Path, &a.reply.Attr) {
			return a
		}
	}
	return c.followForwards(ctx, read)
}

package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ledgerline/meta"
)

const (
	// A Bulk has between leastWindow and mostWindow requests unanswered. A listing counts as listCost of them.
	leastWindow = 32
	mostWindow  = 512
	listCost    = 4
	// queueTarget is how much longer than the quickest answer one may take before the window shrinks.
	queueTarget = 25 * time.Millisecond
	// bulkPatience is how long a refusal is retried. It outlasts an election and the restart of a cell.
	bulkPatience = 30 * time.Second
)

// IsOutage reports whether an error is about the cell, and not about the request. The next request would fail alike.
func IsOutage(err error) bool {
	var code meta.Code
	return errors.As(err, &code) && (code.Refused() || code == meta.OutcomeUnknown)
}

// Bulk sends the requests of one long job, from any number of goroutines, and yields to other clients.
// Gateways pace users but not administrators, so it keeps the cell's queues short by itself: it sends
// fewer requests at once when answers slow down, and waits when the cell refuses.
type Bulk struct {
	client  *Client
	session *Session

	mu     sync.Mutex
	window window
	// waiting is oldest first.
	waiting []bulkTurn
}

type bulkTurn struct {
	cost    int
	granted chan struct{}
}

// window decides how many requests may be unanswered.
type window struct {
	size     float64
	inFlight int
	// quickest is zero until a request has been answered.
	quickest time.Duration
	shrunkAt time.Duration
}

func (w *window) hasRoom() bool { return float64(w.inFlight) < w.size }

// observe shrinks the window at most once a round trip, since only later requests can show the effect.
func (w *window) observe(cost int, sentAt, answeredAt time.Duration, refused bool) {
	took := max(answeredAt-sentAt, 1)
	if !refused && (w.quickest == 0 || took < w.quickest) {
		w.quickest = took
	}
	switch {
	case !refused && took <= w.quickest+queueTarget:
		w.size = min(w.size+float64(cost)/4, mostWindow)
	case sentAt >= w.shrunkAt:
		w.size = max(w.size*3/4, leastWindow)
		w.shrunkAt = answeredAt
	}
}

// Bulk begins a job that only reads.
func (c *Client) Bulk() *Bulk { return &Bulk{client: c, window: window{size: 2 * leastWindow}} }

// Bulk begins a job whose writes are the session's.
func (s *Session) Bulk() *Bulk {
	b := s.client.Bulk()
	b.session = s
	return b
}

// Client returns the client that b sends by.
func (b *Bulk) Client() *Client { return b.client }

// Do is Client.Do for a read, and Session.Do for a write.
func (b *Bulk) Do(ctx context.Context, request *meta.Request) (reply *meta.Reply, err error) {
	send := b.client.Do
	if b.session != nil && !request.Op.IsRead() {
		send = b.session.Do
	}
	cost := 1
	if request.Op == meta.OpList {
		cost = listCost
	}
	err = b.persistAt(ctx, request.At, cost, func() error {
		reply, err = send(ctx, request)
		return err
	})
	return reply, err
}

// WholeRoot returns the root with the sum of its versions in all cells, and the latest of its mtimes.
// A Stat gives one cell's, which say nothing of the others' entries.
func (b *Bulk) WholeRoot(ctx context.Context) (root meta.Attr, err error) {
	roots, err := b.Roots(ctx)
	for _, one := range roots {
		one.Version += root.Version
		one.Mtime = max(one.Mtime, root.Mtime)
		root = one
	}
	return root, err
}

// Roots returns the root as each cell has it, by the cell's index.
func (b *Bulk) Roots(ctx context.Context) (map[int]meta.Attr, error) {
	roots := map[int]meta.Attr{}
	err := b.persist(ctx, 1, func() error {
		for a := range b.client.askAll(ctx, &meta.Request{Op: meta.OpStat}) {
			if a.err != nil {
				return a.err
			}
			roots[a.cell.index] = a.reply.Attr
		}
		return nil
	})
	return roots, err
}

// hasHeard reports whether the cell of an inode has ever answered. Where a path leads is not known, so for no inode all must have.
func (c *Client) hasHeard(inode uint64) bool {
	return !slices.ContainsFunc(c.cells(), func(k *cell) bool {
		return (inode == 0 || k.index == meta.CellOf(inode)) && !k.hasAnswered.Load()
	})
}

// persist repeats a try that the cell has refused, and so has had no effect. A cell that has never answered is not waited for.
func (b *Bulk) persist(ctx context.Context, cost int, try func() error) error {
	return b.persistAt(ctx, 0, cost, try)
}

// persistAt is persist for a try that needs only the cell of an inode.
func (b *Bulk) persistAt(ctx context.Context, inode uint64, cost int, try func() error) error {
	deadline := now() + bulkPatience
	for rest := firstRest; ; rest = min(2*rest, longestRest) {
		b.enter(cost)
		sentAt := now()
		err := ctx.Err()
		if err == nil {
			err = try()
		}
		hasAnswered := b.leave(cost, sentAt, err) || b.client.hasHeard(inode)
		hasWaited := now() > deadline || b.client.isForLongJob && now()-sentAt > bulkPatience/2
		if !isRefusal(err) || !hasAnswered && !errors.Is(err, meta.Overloaded) || hasWaited {
			return err
		}
		select {
		case <-time.After(rest/2 + rand.N(rest)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// enter needs no context: those ahead of it end with theirs.
func (b *Bulk) enter(cost int) {
	b.mu.Lock()
	if len(b.waiting) == 0 && b.window.hasRoom() {
		b.window.inFlight += cost
		b.mu.Unlock()
		return
	}
	turn := bulkTurn{cost, make(chan struct{})}
	b.waiting = append(b.waiting, turn)
	b.mu.Unlock()
	<-turn.granted
}

func (b *Bulk) leave(cost int, sentAt time.Duration, err error) (hasAnswered bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.window.inFlight -= cost
	if err == nil || errors.As(err, new(meta.Code)) {
		b.window.observe(cost, sentAt, now(), IsOutage(err))
	}
	for len(b.waiting) > 0 && b.window.hasRoom() {
		b.window.inFlight += b.waiting[0].cost
		close(b.waiting[0].granted)
		b.waiting = b.waiting[1:]
	}
	return b.window.quickest != 0
}

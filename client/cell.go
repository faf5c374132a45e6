package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/meta"
)

// maxCalls and maxCallBytes bound the requests that a cell holds. More are refused as meta.Overloaded.
const (
	maxCalls     = 1 << 20
	maxCallBytes = 256 << 20
)

var errBacklog = fmt.Errorf("%w: this client has too many requests outstanding", meta.Overloaded)

// cell is a client's connection to one cell: the requests that await an answer,
// the links to its gateways (links.go), and the choice of the one that serves them (choice.go).
//
// Tags rise with each call, and so do deadlines. A call waits for at most one attempt,
// on the link that it names. A write with any other attempt unanswered is unresolved.
type cell struct {
	client   *Client
	index    int
	gateways gateways
	// dial is the gateways', except in tests.
	dial func(ctx, wanted context.Context, index int, spare bool) (*link, error)
	// lacking wakes run when a link is needed.
	lacking  chan struct{}
	patience time.Duration
	ctx      context.Context // ends at close
	cancel   context.CancelFunc
	// announced is how many cells all of its gateways are known to tell their clients of.
	announced atomic.Uint32
	// caller is that of the last link in use. It is the client's too, unless another cell has since been shown another.
	caller atomic.Pointer[meta.Caller]
	// hasAnswered says that it has given this client a voted reply.
	hasAnswered atomic.Bool

	// These belong to whoever holds the client's lock for reporting.
	reply meta.Reply
	ended []ending

	mu     sync.Mutex
	closed bool
	// links and dialling are by gateway. link takes new attempts, and is nil only if all are.
	links    []*link
	dialling []bool
	// refusedUntil says when each gateway that has refused a spare may be asked again.
	refusedUntil map[int]time.Duration
	// listed are the addresses that a gateway last gave for the cell.
	listed    []string
	link      *link
	dialError error // why there is no link
	// rolledBack says that a gateway has refused this client's receipt, and none has honoured it since.
	rolledBack bool
	// unlinkedAt is since when it has not been served, if it has no link.
	unlinkedAt time.Duration
	// dialTime is how long the first link took to make.
	dialTime time.Duration
	demand
	choice
	service   serviceClock
	bypass    bypass
	calls     map[uint64]*call
	callBytes int
	// Every call's tag lies after oldest, up to and including newest, unless it is in overtime.
	oldest, newest uint64
	// unsent and resting hold tags, some of calls that have since ended.
	unsent  line
	resting []uint64
	// overtime has the tags of the calls that outlast their patience (overtime.go).
	overtime []uint64
	// spacing says that a timer will send the unsent.
	spacing bool
	// credit is earned by answers, and spent on retrying meta.Overloaded.
	credit       int
	sweeper      *time.Timer
	sweeping     bool
	cellSessions map[*cellSession]struct{}
	// leases are those that renew themselves, by ID.
	leases map[uint64]*Lease
	ttls   ttls
}

// call is one request, through all its attempts.
type call struct {
	tag uint64
	op  meta.Op
	// needs is the oldest rules that know the request.
	needs   meta.Rules
	request []byte
	done    func(*meta.Reply, error)
	// session, if not nil, lent the call its slot, unless that is noSlot.
	session *cellSession
	slot    int
	locks   lockChange
	// repeatable says that running the request twice is as good as running it once.
	repeatable bool
	// concurrent says that this holds even while an earlier attempt is still being served.
	concurrent bool
	// router is not nil if the call took this cell for the only one (reroute.go).
	router router
	// withdrawn is the caller's request, once a probe has taken its place.
	withdrawn *meta.Request
	// inquiresAbout is the request that was given up, if the call is a probe for its handle (lateopen.go).
	inquiresAbout *meta.Request

	// group, unless 0, is shared by the calls that were begun during one DoTogether.
	group uint64
	// serviceAtStart is startedAt by the cell's service clock.
	serviceAtStart time.Duration

	startedAt, sentAt, retryAt time.Duration
	link                       *link
	attempts                   int
	// unresolved says that an earlier attempt of a write may have been ordered.
	unresolved bool
	// leftOn, unless nil, has yet to answer the only such attempt, and so may still say that it never ran.
	leftOn  *link
	refusal error // the latest
}

var spareCalls = sync.Pool{New: func() any { return new(call) }}

// ending is a callback that is due, with either an error or a reply.
type ending struct {
	done  func(*meta.Reply, error)
	reply string
	err   error
}

var clockStart = time.Now()

// now is the monotonic clock.
func now() time.Duration { return time.Since(clockStart) }

func newCell(client *Client, index int, to gateways) *cell {
	c := &cell{
		client: client, index: index, gateways: to, patience: client.patience, credit: maxCredit,
		calls: map[uint64]*call{}, cellSessions: map[*cellSession]struct{}{}, leases: map[uint64]*Lease{},
		dial: to.dial, lacking: make(chan struct{}, 1), links: make([]*link, len(to.all())), dialling: make([]bool, len(to.all())),
		choice: choice{hedgeCredit: hedgeGift}, refusedUntil: map[int]time.Duration{},
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// start begins a call, in the given session if that is not nil, and returns its tag.
func (c *cell) start(session *cellSession, request *meta.Request, done func(*meta.Reply, error)) uint64 {
	return c.startWith(nil, session, request, done)
}

// startWith is start for a call that may need a router.
func (c *cell) startWith(router router, session *cellSession, request *meta.Request, done func(*meta.Reply, error)) uint64 {
	r := *request
	if session != nil {
		r.Session, r.ID, r.Unanswered = session.id, 1, 0 // the real ID comes with a slot
	}
	if c.index > 0 {
		r.Localize()
	}
	if (r.Path != "" || r.ToPath != "") && len(c.client.cells()) > 1 {
		r.MakeDirect() // what this cell has under a top-level name may be a stray
	}
	err := r.Check()
	if r.Digest == meta.HiddenDigest {
		err = errHiddenDigest
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err != nil:
	case c.closed:
		err = ErrClosed
	case len(c.calls) >= meta.Allowance(r.Op, maxCalls) || c.callBytes >= meta.Allowance(r.Op, maxCallBytes):
		err = errBacklog
	default:
		return c.add(router, session, &r, done)
	}
	go c.report(func() { c.ended = append(c.ended, ending{done: done, err: err}) })
	return 0
}

func (c *cell) add(router router, session *cellSession, r *meta.Request, done func(*meta.Reply, error)) uint64 {
	c.giveUp(session, r)
	c.newest++
	k := spareCalls.Get().(*call)
	*k = call{
		tag: c.newest, op: r.Op, needs: r.Needs(), request: k.request[:0], done: done, session: session, slot: noSlot,
		repeatable: r.Session != 0 || !r.Op.ChangesTree(), concurrent: mayRunTwiceAtOnce(r),
		router: router, startedAt: now(), group: c.client.group.Load(),
	}
	c.noteUse(k.startedAt)
	k.serviceAtStart = c.service.read(k.startedAt)
	c.calls[k.tag] = k
	ready := true
	if session != nil {
		k.locks = lockChangeOf(r)
		r.ID = 0
		if r.Op.NeedsID() {
			ready = session.number(k, r)
		}
	}
	k.request = r.Append(k.request)
	c.callBytes += len(k.request)
	if ready {
		c.send(k)
	}
	c.keepSweeping()
	return k.tag
}

// end forgets a call, and makes its callback due. It is for use within report.
func (c *cell) end(k *call, reply string, err error) {
	c.ended = append(c.ended, ending{k.done, reply, err})
	delete(c.calls, k.tag)
	c.callBytes -= len(k.request)
	if k.link != nil {
		k.link.inFlight--
	}
	if k.locks != (lockChange{}) {
		k.session.noteLocks(k, reply, err)
	}
	if k.slot != noSlot {
		k.session.passOn(k.slot)
	}
	*k = call{request: k.request}
	spareCalls.Put(k)
}

// report runs change under the lock, and then the callbacks that it made due.
func (c *cell) report(change func()) {
	c.client.reporting.Lock()
	defer c.client.reporting.Unlock()
	c.mu.Lock()
	change()
	c.mu.Unlock()
	for _, e := range c.ended {
		if e.err != nil {
			e.done(nil, e.err)
		} else if err := c.reply.Decode(e.reply); err != nil {
			e.done(nil, fmt.Errorf("%w: the reply cannot be read: %v", meta.OutcomeUnknown, err))
		} else {
			if c.index > 0 {
				c.reply.Globalize(c.index)
			}
			e.done(&c.reply, nil)
		}
	}
	clear(c.ended)
	c.ended = c.ended[:0]
}

// do is start with a wait.
func (c *cell) do(ctx context.Context, session *cellSession, request *meta.Request) (*meta.Reply, error) {
	if locks := locksIn(ctx); locks != nil && request.Op != meta.OpOpenSession {
		return c.doUnder(ctx, locks, session, request)
	}
	return c.doWith(ctx, nil, session, request)
}

func (c *cell) doWith(ctx context.Context, router router, session *cellSession, request *meta.Request) (reply *meta.Reply, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	finished := make(chan struct{})
	tag := c.startWith(router, session, request, func(r *meta.Reply, e error) {
		if err = e; e == nil {
			reply = new(*r) // its strings lie in a frame that is never reused
		}
		close(finished)
	})
	select {
	case <-finished:
	case <-ctx.Done():
		ctx := c.awaitOvertime(ctx, tag, finished)
		c.report(func() {
			k := c.calls[tag]
			switch {
			case k == nil:
			case context.Cause(ctx) == errTripOver:
				c.fail(k, c.excuse(k))
			default:
				c.fail(k, ctx.Err())
			}
		})
		<-finished
	}
	return reply, err
}

func (c *cell) close() {
	c.cancel()
	c.report(func() {
		c.closed = true
		for _, k := range c.calls {
			c.fail(k, ErrClosed)
		}
		for session := range c.cellSessions {
			session.lose()
		}
	})
}

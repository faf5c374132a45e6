// Package check holds a cell to its promises (docs/concepts/PROMISES.md) from a client's
// place. It was written from those and the specification, and shares no logic
// with the service.
//
// A Checker runs a small, contended workload of its own through every gateway,
// beside whatever else loads the cell. Each part has a file that records what
// was sent and received, and judges the record in a function without I/O.
package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/report"
	"ledgerline/meta"
)

const (
	// clients is how many connections the checker spreads over the gateways.
	clients = 3
	// sessionTTL is so long that no run can rightly lose a session.
	sessionTTL = meta.MaxTTLMillis * time.Millisecond
	// rest paces the workers, and keeps them from spinning on a cell that refuses.
	rest          = 20 * time.Millisecond
	maxViolations = 50

	fileMode = 0o644
	dirMode  = 0o755
)

// Report is what a checker saw.
type Report struct {
	// Checked counts the voted answers, all of which were checked, and
	// Linearized those among them that went through Porcupine.
	Checked    int `json:"checked"`
	Linearized int `json:"linearized"`
	// Undecided counts the histories on which Porcupine ran out of time.
	Undecided int `json:"undecided"`
	Refused   int `json:"refused"`
	Unknown   int `json:"unknown"`

	// Acknowledged writes were found at the end, and Retried ones were sent
	// more than once on purpose.
	Acknowledged int `json:"acknowledged"`
	Retried      int `json:"retried"`
	Leases       int `json:"leases"`
	// Expiries are the leases and sessions that were watched until they ended.
	Expiries int `json:"expiries"`
	Handles  int `json:"handles"`
	Inodes   int `json:"inodes"`

	// LatestExpiry is the longest that the cell went on answering for a lease or
	// session past its TTL, and LongestGap the longest time with no voted answer.
	LatestExpiry time.Duration `json:"latest_expiry_ns"`
	LongestGap   time.Duration `json:"longest_gap_ns"`

	Violations []string `json:"violations"`
}

func (r Report) String() string {
	return fmt.Sprintf("%d answers checked, %d of them by Porcupine (%d histories undecided); %d refused, %d unknown; "+
		"%d writes found again, %d retried; %d leases, %d expiries, the latest by %v; %d handles; %d inodes walked; "+
		"longest gap %v; %d violations",
		r.Checked, r.Linearized, r.Undecided, r.Refused, r.Unknown, r.Acknowledged, r.Retried, r.Leases, r.Expiries,
		r.LatestExpiry.Round(time.Millisecond), r.Handles, r.Inodes, r.LongestGap.Round(time.Millisecond), len(r.Violations))
}

// Checker is a running check.
type Checker struct {
	// Misses are the requests that got no voted answer.
	Misses report.Misses

	root     string // the top-level directory that holds all its files
	began    time.Time
	seeds    *rand.Rand
	clients  []*client.Client
	sessions []*client.Session

	// Workers finish the step that they are in when stopping ends, and give it
	// up when ctx does.
	ctx, stopping context.Context
	abort, stop   context.CancelFunc
	workers       sync.WaitGroup

	mu         sync.Mutex
	report     Report
	lastAnswer time.Duration
	arenas     []arena
	ledger     []*deposit
	holds      []hold
	handles    []handle
	discards   []discard
	drawn      map[string]bool // every handle and nonce
}

// Start sets a checker to work on a cell, until Finish.
func Start(ctx context.Context, config *client.Config, seed int64) (*Checker, error) {
	c := &Checker{
		root: fmt.Sprintf("check-%016x", rand.Uint64()), began: time.Now(),
		seeds: rand.New(rand.NewPCG(uint64(seed), 0)), drawn: map[string]bool{},
	}
	c.ctx, c.abort = context.WithCancel(context.Background())
	c.stopping, c.stop = context.WithCancel(c.ctx)
	if err := c.prepare(ctx, config); err != nil {
		c.close()
		return nil, fmt.Errorf("starting the checker: %w", err)
	}
	c.lastAnswer = c.now()
	c.work(c.contend)
	for i := range clients {
		c.work(c.depositor(i))
		c.work(func(random *rand.Rand) { c.holdLease(i, random) })
		c.work(func(random *rand.Rand) { c.holdLease(i, random) })
	}
	c.work(c.holdSession)
	c.work(c.openHandle)
	return c, nil
}

// prepare opens two sessions for each client. The second is for deposits, whose
// request IDs the checker chooses itself. All that it does is in the first cell,
// since numbers rise only within one.
func (c *Checker) prepare(ctx context.Context, config *client.Config) error {
	for i := range clients {
		connection, err := client.Dial(ctx, config, client.Options{Gateway: i})
		if err != nil {
			return err
		}
		c.clients = append(c.clients, connection)
	}
	for i := range 2 * clients {
		session, err := c.clients[i%clients].OpenSession(ctx, sessionTTL)
		if err != nil {
			return err
		}
		c.sessions = append(c.sessions, session)
		// Among several cells, a session has no ID until it is used.
		if _, err := session.Nonce(ctx); err != nil {
			return err
		}
	}
	if _, err := c.sessions[0].MakeVolume(ctx, c.root, dirMode, config.Cells[0].Name); err != nil {
		return err
	}
	var requests []meta.Request
	for _, dir := range []string{"/arenas", "/ledger", "/leased", "/opened"} {
		requests = append(requests, meta.Request{Op: meta.OpMkdir, Path: c.root + dir, Mode: dirMode})
	}
	for i := range leasedFiles {
		requests = append(requests, meta.Request{Op: meta.OpCreate, Path: c.leasedFile(i), Mode: fileMode})
	}
	for _, request := range requests {
		if _, err := c.sessions[0].Do(ctx, &request); err != nil {
			return err
		}
	}
	return nil
}

func (c *Checker) work(step func(*rand.Rand)) {
	random := rand.New(rand.NewPCG(c.seeds.Uint64(), 0))
	c.workers.Go(func() {
		for sleep(c.stopping, rest) {
			step(random)
		}
	})
}

// Finish stops the workload and makes the final checks, for which it waits on a
// cell that refuses until ctx ends. A check that could not be made is a violation.
func (c *Checker) Finish(ctx context.Context) Report {
	defer c.close()
	defer context.AfterFunc(ctx, c.abort)()
	c.stop()
	c.workers.Wait()
	gap := c.Report().LongestGap
	c.violate(judgeHolds(c.holds)...)
	err := c.checkHandles()
	if err == nil {
		err = c.closeSessions()
	}
	if err == nil {
		err = c.checkTree()
	}
	if err == nil {
		err = c.checkTrash()
	}
	if err != nil {
		c.violate(fmt.Sprintf("the final checks could not be made: %v", err))
	}
	report := c.Report()
	report.LongestGap = gap
	return report
}

// closeSessions settles every unknown outcome: an ended session's requests never execute.
func (c *Checker) closeSessions() error {
	for _, session := range c.sessions {
		session.Abandon()
		a := c.insist(c.clients[0], meta.Request{Op: meta.OpCloseSession, Session: session.ID()})
		if !a.is(meta.OK) && !a.is(meta.SessionEnded) {
			return a.err
		}
	}
	return nil
}

func (c *Checker) checkTree() error {
	whole, err := c.walk(c.root)
	if err != nil {
		return err
	}
	c.violate(whole.judge()...)
	c.violate(judgeLedger(c.ledger, whole)...)
	for _, a := range c.arenas {
		if err := c.recheck(a, whole.beneath(a.path)); err != nil {
			return err
		}
	}
	c.count(func(r *Report) {
		r.Inodes = len(whole)
		for _, d := range c.ledger {
			if d.acknowledged() != 0 {
				r.Acknowledged++
			}
		}
	})
	return nil
}

func (c *Checker) close() {
	c.abort()
	for _, connection := range c.clients {
		connection.Close()
	}
}

// Report returns what has been seen so far.
func (c *Checker) Report() Report {
	c.mu.Lock()
	defer c.mu.Unlock()
	report := c.report
	report.Violations = append([]string{}, report.Violations...)
	report.LongestGap = max(report.LongestGap, c.now()-c.lastAnswer)
	return report
}

// count changes the report, or anything else that the lock guards.
func (c *Checker) count(change func(*Report)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.report)
}

func (c *Checker) violate(violations ...string) {
	c.count(func(r *Report) {
		r.Violations = append(r.Violations, violations[:min(len(violations), maxViolations-len(r.Violations))]...)
	})
}

// now is the one clock of all the records.
func (c *Checker) now() time.Duration { return time.Since(c.began) }

// sender is a client or a session.
type sender interface {
	Do(context.Context, *meta.Request) (*meta.Reply, error)
}

// answer is how one request ended, and when.
type answer struct {
	sent, received time.Duration
	reply          *meta.Reply
	err            error
}

func (a answer) code() meta.Code {
	var code meta.Code
	if a.err != nil && !errors.As(a.err, &code) {
		return meta.NoMajority // the client has promised that it did not run
	}
	return code
}

func (a answer) is(code meta.Code) bool { return a.code() == code }

// voted reports whether executors gave the answer.
func (a answer) voted() bool { return a.code() < meta.Overloaded }

func (c *Checker) send(via sender, request meta.Request) answer {
	a := answer{sent: c.now()}
	a.reply, a.err = via.Do(c.ctx, &request)
	a.received = c.now()
	if !a.voted() {
		c.Misses.Add(request.Op, a.received-a.sent, a.err)
	}
	if _, inSession := via.(*client.Session); inSession && a.is(meta.SessionEnded) && a.received < sessionTTL {
		c.violate(fmt.Sprintf("a live session was lost after %v", a.received))
	}
	c.count(func(r *Report) {
		switch {
		case a.voted():
			r.Checked++
			r.LongestGap = max(r.LongestGap, a.received-c.lastAnswer)
			c.lastAnswer = max(c.lastAnswer, a.received)
		case a.is(meta.OutcomeUnknown):
			r.Unknown++
		default:
			r.Refused++
		}
	})
	return a
}

// insist sends a request that is safe to repeat until it gets a voted answer,
// or the checker is aborted.
func (c *Checker) insist(via sender, request meta.Request) answer {
	for {
		if a := c.send(via, request); a.voted() || !sleep(c.ctx, rest) {
			return a
		}
	}
}

// expect reports a voted answer that is none of those allowed, and returns
// whether the request succeeded.
func (c *Checker) expect(what string, a answer, alsoAllowed ...meta.Code) bool {
	for _, code := range alsoAllowed {
		if a.is(code) {
			return false
		}
	}
	if a.voted() && a.err != nil {
		c.violate(fmt.Sprintf("%s was answered %v at %v", what, a.err, a.received))
	}
	return a.err == nil
}

// sleep reports whether the whole time passed.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

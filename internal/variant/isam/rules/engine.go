package rules

import (
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/internal/variant/isam/recent"
	"ledgerline/internal/variant/isam/store"
	"ledgerline/meta"
)

// shared is what all of an engine's requests use.
type shared struct {
	live  *live.Tables
	atlas *atlas
}

// Engine is the part of a machine that needs no clock. Its methods follow the contract of variant.Machine.
type Engine struct {
	shared
	paged  *store.Tables
	recent *recent.Rows
	worker request
	// latest is the view of the last round that was applied.
	latest atomic.Pointer[view]

	plans    sync.Pool
	requests sync.Pool
}

// NewEngine returns one whose state is that of the tables. It is the live tables' writer from now on.
func NewEngine(paged *store.Tables, tables *live.Tables, memoryBytes int) (*Engine, error) {
	e := &Engine{shared: shared{tables, newAtlas(memoryBytes / 16)}, paged: paged, recent: recent.New()}
	e.plans.New = func() any { return &plan{engine: e, ways: ways{byNumber: map[uint64]*directory{}}} }
	e.requests.New = func() any { return &reader{request: request{shared: &e.shared}} }
	e.latest.Store(&view{engine: e, generation: e.recent.Current(), watched: tables.Watched, trashFrom: startOfTrash})
	e.worker = request{shared: &e.shared, writer: &writer{changes: e.recent}, moment: moment{watched: &tables.Watched, trashFrom: startOfTrash}}
	e.worker.written = e.recent

	p := e.newPlan(0)
	defer p.Release()
	e.worker.use(p, &p.query, live.Head)
	e.worker.hasJobs = e.worker.nextJob(0).inode != 0
	e.worker.rest()
	return e, p.query.Err
}

func epochOf(round uint64) live.Epoch { return live.Epoch(round + 1) }

// Execute is the machine's Apply, without the timers.
func (e *Engine) Execute(round *variant.Round, given variant.Plan, out *variant.Results) (variant.View, error) {
	p, planned := given.(*plan)
	if !planned {
		p = e.newPlan(len(round.Writes))
		defer p.Release()
		p.owe(len(round.Writes), round.Purge)
	}
	fetched := p.query.Fetches
	p.rules = round.Rules
	p.complete(round.Writes, 1)
	epoch := epochOf(round.Number)
	e.recent.BeginRound(epoch)
	e.live.BeginRound(epoch)
	e.worker.applying = epoch
	e.worker.use(p, &p.query, live.Head)
	e.worker.apply(round, p, out)
	e.worker.rest()
	out.Fetches = p.query.Fetches - fetched
	if p.query.Err != nil {
		return nil, p.query.Err
	}
	v := &view{engine: e, epoch: epoch, generation: e.recent.Current(), now: round.WallTime, leaseTime: round.LeaseTime, watched: e.live.Watched}
	v.rules = round.Rules
	v.leap = e.worker.leap
	v.hasJobs = e.worker.hasJobs
	v.trashFrom = e.worker.trashFrom
	v.auditMode = e.live.Audit.Get(struct{}{}).Mode
	e.latest.Store(v)
	return v, nil
}

// Stored implements variant.Machine.
func (e *Engine) Stored(round uint64) {
	e.recent.Forget(epochOf(round))
	e.live.Forget(epochOf(round))
}

// Backlog says how much a purge would find to do.
type Backlog int

// The rows of the purge's schedule (§13).
const (
	NoBacklog Backlog = iota
	ManyRetries
	WorkWaiting
)

// Backlog is called between rounds.
func (e *Engine) Backlog() Backlog {
	const manyRetryUnits = 50_000
	switch {
	case !e.live.EndedSessions.Empty() || !e.live.EndedFeedSet.Empty() || e.worker.hasJobs || e.worker.trashWaits:
		return WorkWaiting
	case e.live.Total[live.RetryQuota] > manyRetryUnits:
		return ManyRetries
	}
	return NoBacklog
}

// plan is a state of the store, with what some calls will want of it already read.
//
// It cannot go stale. It keeps every generation of recent rows that the store lacked then, and a row that is in none of those is as the store had it.
type plan struct {
	engine *Engine
	oldest *recent.Generation
	// begun is the latest view when the plan was begun. Its notes are at least as new.
	begun *view
	// rules is a guess at those of the calls.
	rules meta.Rules
	query store.Query
	notes notes
	ways  ways
	// calls has one for each call, and a last for the purge.
	calls []foresight
	// unfinished lists the calls that are worth another try, in order.
	unfinished []int
}

func (e *Engine) newPlan(calls int) *plan {
	p := e.plans.Get().(*plan)
	// In this order, nothing is forgotten that the query would miss.
	p.oldest = e.recent.Oldest()
	p.query.Begin(e.paged)
	p.begun = e.latest.Load()
	p.calls = slices.Grow(p.calls[:0], calls+1)[:calls+1]
	return p
}

// Release implements variant.Plan.
func (p *plan) Release() {
	p.query.End()
	p.oldest = nil
	p.begun = nil
	p.notes.reset()
	p.ways.reset()
	clear(p.calls)
	p.unfinished = p.unfinished[:0]
	p.engine.plans.Put(p)
}

// use has a request read a plan's state of the store, and the recent rows, as of an epoch.
func (r *request) use(p *plan, query *store.Query, epoch live.Epoch) {
	r.epoch = epoch
	r.recent = r.recent[:0].Append(p.oldest)
	r.sincePlan = r.recent[max(slices.Index(r.recent, p.begun.generation), 0):]
	r.gaps = &p.engine.recent.Gaps
	r.query = query
	r.notes = &p.notes
	r.noted = span{}
	r.ways = &p.ways
}

// Prepare implements variant.Machine.
func (e *Engine) Prepare(round *variant.Round) (variant.Plan, error) {
	return e.prepare(round.Rules, round.Writes, round.Purge)
}

// PrepareReads implements variant.Machine.
func (e *Engine) PrepareReads(calls []meta.Call) (variant.Plan, error) {
	return e.prepare(e.latest.Load().rules, calls, false)
}

func (e *Engine) prepare(rules meta.Rules, calls []meta.Call, purge bool) (variant.Plan, error) {
	p := e.newPlan(len(calls))
	p.rules = rules
	p.owe(len(calls), purge)
	// By the second pass, the plans of earlier rounds have probably said which directories will move.
	p.complete(calls, 2)
	err := p.query.Err
	if err != nil {
		p.Release()
		return nil, err
	}
	return p, nil
}

func (p *plan) owe(calls int, purge bool) {
	for i := range calls {
		p.unfinished = append(p.unfinished, i)
	}
	if purge {
		p.unfinished = append(p.unfinished, calls)
	}
}

// complete tries the unfinished calls, reads all the pages that they lacked in one batch, and tries them
// again until they lack none. Those that go astray are tried for at least so many passes, and stay unfinished.
func (p *plan) complete(calls []meta.Call, leastPasses int) {
	// Each pass starts a call afresh, so the few that need more passes wait for their pages one by one.
	const mostPasses = 12
	if len(p.unfinished) == 0 {
		return
	}
	r := p.engine.reader(p, &p.query, p.engine.latest.Load())
	defer p.engine.putBack(r)
	r.planning = true
	r.rules = p.rules
	isFresh := len(p.unfinished) >= len(calls)
	lacking := false
	for pass := 1; (pass <= leastPasses || lacking) && p.query.Err == nil; pass++ {
		lacks := p.query.Lacks
		p.query.Deferring = pass < mostPasses
		p.unfinished = slices.DeleteFunc(p.unfinished, func(i int) bool {
			if isFresh && pass == 1 && i%warmAtOnce == 0 {
				end := min(i+warmAtOnce, len(calls))
				r.ahead.over(&r.request, calls[i:end], p.calls[i:end])
			}
			return p.try(&r.request, calls, i)
		})
		p.query.Fetch()
		lacking = p.query.Lacks != lacks
	}
	p.query.Deferring = false
}

func (p *plan) try(r *request, calls []meta.Call, i int) (finished bool) {
	lacks := p.query.Lacks
	if i == len(calls) {
		r.begin(&meta.Call{}, p.calls[i])
		r.foreseePurge()
	} else {
		r.begin(&calls[i], p.calls[i])
		r.foresee()
	}
	p.calls[i] = foresight{r.trails, r.noted, max(r.subject.inode, r.handle.Inode)}
	return p.query.Lacks == lacks && !r.astray
}

// reader is a request that changes nothing.
type reader struct {
	request
	// branch is its query while it shares a plan with others.
	branch store.Query
	ahead  lookahead
}

func (e *Engine) reader(p *plan, query *store.Query, v *view) *reader {
	r := e.requests.Get().(*reader)
	if query == nil {
		query = &r.branch
		query.Branch(&p.query)
	}
	r.use(p, query, v.epoch)
	r.moment = moment{v.rules, v.now, v.leaseTime, &v.watched, v.leap, v.hasJobs, v.trashFrom, v.auditMode}
	r.planning = false
	r.sharesPlan = false
	return r
}

func (e *Engine) putBack(r *reader) {
	if r.query == &r.branch {
		r.branch.End()
	}
	r.rest()
	e.requests.Put(r)
}

// view is the state after a round. It needs no releasing, since history is kept until the round is stored.
type view struct {
	engine *Engine
	epoch  live.Epoch
	// generation is no later than that of any later round.
	generation *recent.Generation
	rules      meta.Rules
	now        int64
	leaseTime  uint64
	watched    live.Watched
	leap       uint64
	hasJobs    bool
	trashFrom  string
	auditMode  meta.AuditMode
}

// mostReadPasses is low because each pass starts the read afresh. The last waits for its pages one by one.
const mostReadPasses = 3

// Read implements variant.View.
func (v *view) Read(call *meta.Call, given variant.Plan, index int, dst []byte) ([]byte, error) {
	p, planned := given.(*plan)
	if !planned {
		index = 0
		p = v.engine.newPlan(0)
		defer p.Release()
	}
	r := v.engine.reader(p, nil, v)
	defer v.engine.putBack(r)
	r.sharesPlan = planned
	p.warmReadsAfter(index, r.sincePlan)
	own := r.out
	// What the plan has not fetched, the read fetches in batches of its own.
	for pass, lacks := 1, -1; r.query.Lacks != lacks && r.query.Err == nil; pass++ {
		lacks = r.query.Lacks
		r.query.Deferring = pass < mostReadPasses
		r.out = dst
		r.begin(call, p.calls[index])
		r.interpret(operationOf(call))
		r.query.Fetch()
	}
	dst = r.out
	r.out = own
	return dst, r.query.Err
}

// Release implements variant.View.
func (v *view) Release() {}

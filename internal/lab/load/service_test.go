package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// modelService serves the reference model in rounds of a millisecond. It
// reorders the requests of a round and the replies, as several gateways would.
type modelService struct {
	store   *model.Store
	machine *model.Machine
	began   time.Time
	round   uint64
	user    meta.User
	// random is for the goroutine that serves.
	random *rand.Rand
	// mostWaiting, unless it is 0, is how many requests may wait for a round before a session's next is held up.
	mostWaiting int

	mu      sync.Mutex
	waiting []*exchange
	defect  defect
	// expiries counts the timer decisions that were not void.
	expiries int
}

// An exchange is a request on its way through the service.
type exchange struct {
	call  meta.Call
	reply meta.Reply
	done  func(*meta.Reply, error)
	// skip keeps the request from running.
	skip bool
	// random is for a defect.
	random *rand.Rand
}

// A defect meddles with requests before they run and after. Either may be nil.
type defect struct{ before, after func(*exchange) }

func startService(t testing.TB) *modelService {
	return serveStore(t, model.New(), meta.User{UID: 7, GID: 7})
}

func serveStore(t testing.TB, store *model.Store, user meta.User) *modelService {
	s := &modelService{store: store, user: user, began: time.Now(), random: rand.New(rand.NewPCG(1, 0))}
	s.machine = s.store.NewMachine(0, 0)
	var serving sync.WaitGroup
	serving.Go(func() {
		for sleep(t.Context(), time.Millisecond) {
			s.serveRound()
		}
	})
	t.Cleanup(serving.Wait)
	return s
}

func (s *modelService) conns() []Conn { return []Conn{s} }

func (s *modelService) setDefect(d defect) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.defect = d
}

func (s *modelService) Go(request *meta.Request, done func(*meta.Reply, error)) {
	if err := request.Check(); err != nil {
		panic(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	caller := meta.Caller{Name: "lab", User: s.user}
	s.waiting = append(s.waiting, &exchange{call: meta.Call{Caller: caller, Request: *request}, done: done, random: s.random})
}

func (s *modelService) isFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mostWaiting > 0 && len(s.waiting) >= s.mostWaiting
}

func (s *modelService) serveRound() {
	s.mu.Lock()
	batch, defect := s.waiting, s.defect
	s.waiting = nil
	s.mu.Unlock()
	shuffle := func() { s.random.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] }) }
	shuffle()
	for _, e := range batch {
		if defect.before != nil {
			defect.before(e)
		}
	}
	s.execute(batch)
	shuffle()
	for _, e := range batch {
		if defect.after != nil && !e.skip {
			defect.after(e)
		}
		if e.reply.Code == meta.OK {
			e.done(&e.reply, nil)
		} else {
			e.done(nil, e.reply.Code)
		}
	}
}

func (s *modelService) execute(batch []*exchange) {
	now := time.Since(s.began)
	s.round++
	round := &variant.Round{Number: s.round, Rules: meta.NewestRules, WallTime: time.Now().UnixNano(), LeaseTime: uint64(now.Milliseconds()), Purge: s.machine.WantsPurge(now)}
	s.machine.Entropy(round.Seed[:])
	round.Decisions = s.machine.Fired(now, 10_000, nil)
	var writes []*exchange
	for _, e := range batch {
		if !e.skip && !e.call.Op.IsRead() {
			writes, round.Writes = append(writes, e), append(round.Writes, e.call)
		}
	}
	var results variant.Results
	view, err := s.machine.Apply(round, nil, now, &results)
	must(err)
	view.Release()
	for i, e := range writes {
		must(e.reply.Decode(string(results.Reply(i))))
	}
	for _, e := range batch {
		if !e.skip && e.call.Op.IsRead() {
			must(e.reply.Decode(string(s.machine.Ask(&e.call))))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.expiries += len(round.Decisions) - len(results.Void)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// do sends one request and waits for it.
func (s *modelService) do(request meta.Request) (reply meta.Reply, err error) {
	answered := make(chan struct{})
	s.Go(&request, func(r *meta.Reply, failure error) {
		if err = failure; err == nil {
			reply = *r
		}
		close(answered)
	})
	<-answered
	return reply, err
}

func (s *modelService) OpenSession(context.Context, time.Duration) (Session, error) {
	reply, err := s.do(meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis})
	if err != nil {
		return nil, err
	}
	return &modelSession{service: s, id: reply.Session}, nil
}

type modelSession struct {
	service *modelService
	id      uint64

	mu     sync.Mutex
	lastID uint64
	slots  [meta.RetrySlots]bool
}

func (s *modelSession) Go(request *meta.Request, done func(*meta.Reply, error)) {
	for s.service.isFull() {
		time.Sleep(time.Millisecond)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	numbered := *request
	numbered.Session = s.id
	if !request.Op.NeedsID() {
		s.service.Go(&numbered, done)
		return
	}
	slot := 0
	for slot < len(s.slots) && s.slots[slot] {
		slot++
	}
	if slot == len(s.slots) {
		go done(nil, meta.Overloaded)
		return
	}
	s.slots[slot] = true
	s.lastID += meta.RetrySlots
	numbered.ID = s.lastID + uint64(slot)
	s.service.Go(&numbered, func(reply *meta.Reply, err error) {
		s.mu.Lock()
		s.slots[slot] = false
		s.mu.Unlock()
		done(reply, err)
	})
}

func (s *modelSession) Close(context.Context) error {
	_, err := s.service.do(meta.Request{Op: meta.OpCloseSession, Session: s.id})
	return err
}

// Abandon ends the session at once, which is the earliest that it could expire.
func (s *modelSession) Abandon() {
	s.Go(&meta.Request{Op: meta.OpCloseSession}, func(*meta.Reply, error) {})
}

func (s *modelSession) Lost() <-chan struct{} { return nil }

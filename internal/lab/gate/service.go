package gate

import (
	"slices"
	"sync"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

const (
	roundEvery      = time.Millisecond
	checkpointEvery = 250 * time.Millisecond
	// readsInABundle is about what a gateway packs at the rated load.
	readsInABundle = 32
	maxDecisions   = 2048
	// uncertified is how many checkpoints may wait for the store before rounds must.
	uncertified = 8
)

// service offers a host to the load generator, and runs its rounds in the stages that the
// variant interface describes. Requests that come while it is paused wait.
type service struct {
	*host
	// watch, unless nil, is shown each reply. It changes only while the service is paused.
	watch func(*meta.Call, *meta.Reply)

	mu      sync.Mutex
	waiting []exchange
	// urgent requests pass the others, as in a cell, so that overload ends no session.
	urgent []exchange
	// room wakes the sequencer when inFlight, the calls that have a plan, has fallen.
	room     *sync.Cond
	inFlight int
	fired    []variant.Timer
	purge    bool
	sessions []*session

	stop    chan struct{}
	running sync.WaitGroup
	// serial describes the serial stage since resume. It may be read once the service is paused.
	serial serialStage
}

type serialStage struct {
	busy    time.Duration
	calls   int
	writes  int
	fetches int
}

type exchange struct {
	call meta.Call
	done func(*meta.Reply, error)
}

// step is a round on its way through the stages.
type step struct {
	round    *variant.Round
	writes   []exchange
	reads    []exchange
	plan     variant.Plan
	prepared chan struct{}
	view     variant.View
	results  variant.Results
	applied  chan struct{}
	released chan struct{}
}

func newService(h *host) *service {
	s := &service{host: h}
	s.room = sync.NewCond(&s.mu)
	return s
}

func (s *service) send(call meta.Call, done func(*meta.Reply, error)) {
	check(call.Check())
	s.mu.Lock()
	defer s.mu.Unlock()
	if call.Op == meta.OpKeepAlive {
		s.urgent = append(s.urgent, exchange{call, done})
	} else {
		s.waiting = append(s.waiting, exchange{call, done})
	}
}

func (s *service) resume() {
	s.cut()
	s.serial = serialStage{}
	s.stop = make(chan struct{})
	steps := make(chan *step, variant.MaxViews)
	checkpoints := make(chan []*step, uncertified)
	stored := make(chan uint64, 2*uncertified)
	s.running.Go(func() { s.sequence(steps) })
	s.running.Go(func() { s.applyAll(steps, checkpoints, stored) })
	s.running.Go(func() { s.storeAll(checkpoints, stored) })
	s.running.Go(s.keepAlive)
}

// pause returns once every round that was begun has been answered and stored. Lease time then stands still.
func (s *service) pause() {
	close(s.stop)
	s.running.Wait()
}

func (s *service) sequence(steps chan<- *step) {
	defer close(steps)
	origin := time.Now().Add(-time.Duration(s.LeaseTime) * time.Millisecond)
	views := make(chan struct{}, variant.MaxViews)
	for {
		select {
		case <-s.stop:
			return
		case views <- struct{}{}:
		}
		s.LeaseTime = uint64(time.Since(origin).Milliseconds())
		next, full := s.closeRound()
		s.running.Go(func() {
			s.accompany(next)
			<-views
		})
		steps <- next
		if !full {
			time.Sleep(roundEvery)
		}
	}
}

func (s *service) closeRound() (next *step, full bool) {
	next = &step{round: s.nextRound(), prepared: make(chan struct{}), applied: make(chan struct{}), released: make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.inFlight >= variant.MaxPreparedCalls {
		s.room.Wait()
	}
	next.writes = s.urgent
	s.inFlight += len(s.urgent)
	s.urgent = nil
	var weight meta.Weight
	for len(s.waiting) > 0 && weight < meta.RoundWeight {
		e := s.waiting[0]
		s.waiting = s.waiting[1:]
		s.inFlight++
		weight += e.call.Weight()
		if e.call.Op.IsRead() {
			next.reads = append(next.reads, e)
		} else {
			next.writes = append(next.writes, e)
		}
	}
	s.fired = slices.DeleteFunc(s.fired, func(timer variant.Timer) bool {
		due := timer.Deadline <= next.round.LeaseTime && len(next.round.Decisions) < maxDecisions
		if due {
			next.round.Decisions = append(next.round.Decisions, timer)
		}
		return due
	})
	next.round.Purge = s.purge
	s.purge = false
	return next, len(s.waiting) > 0
}

func callsOf(exchanges []exchange) []meta.Call {
	calls := make([]meta.Call, len(exchanges))
	for i := range exchanges {
		calls[i] = exchanges[i].call
	}
	return calls
}

// accompany does all of a round's work but for the serial stage.
func (s *service) accompany(next *step) {
	var readers sync.WaitGroup
	for bundle := range slices.Chunk(next.reads, readsInABundle) {
		readers.Go(func() { s.read(next, bundle) })
	}
	next.round.Writes = callsOf(next.writes)
	next.plan = must(s.machine.Prepare(next.round))
	close(next.prepared)
	<-next.applied
	release(next.plan)
	for i := range next.writes {
		s.answer(&next.writes[i], next.results.Reply(i))
	}
	readers.Wait()
	next.view.Release()
	close(next.released)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inFlight -= len(next.writes) + len(next.reads)
	s.room.Signal()
}

func (s *service) read(from *step, bundle []exchange) {
	calls := callsOf(bundle)
	plan := must(s.machine.PrepareReads(calls))
	defer release(plan)
	<-from.applied
	var encoded []byte
	for i := range calls {
		encoded = must(from.view.Read(&calls[i], plan, i, encoded[:0]))
		s.answer(&bundle[i], encoded)
	}
}

func (s *service) answer(e *exchange, encoded []byte) {
	var reply meta.Reply
	check(reply.Decode(string(encoded)))
	if s.watch != nil {
		s.watch(&e.call, &reply)
	}
	switch reply.Code {
	case meta.OK:
		e.done(&reply, nil)
	case meta.NeedsHeavy:
		e.call.Flags |= meta.Heavy
		s.send(e.call, e.done)
	default:
		e.done(nil, reply.Code)
	}
}

// applyAll is the serial stage. It closes checkpoints, and ends when the last has been stored.
func (s *service) applyAll(steps <-chan *step, checkpoints chan<- []*step, stored <-chan uint64) {
	var uncut []*step
	lastCut := time.Now()
	// A purge that was asked for is several rounds away, and is not asked for again meanwhile.
	asked := false
	for next := range steps {
		<-next.prepared
		asked = s.apply(next, stored, asked && !next.round.Purge)
		uncut = append(uncut, next)
		if time.Since(lastCut) >= checkpointEvery {
			checkpoints <- uncut
			uncut = nil
			lastCut = time.Now()
		}
	}
	if len(uncut) > 0 {
		checkpoints <- uncut
	}
	close(checkpoints)
	for round := range stored {
		s.machine.Stored(round)
	}
}

func (s *service) apply(next *step, stored <-chan uint64, asked bool) (asks bool) {
	began := time.Now()
	for len(stored) > 0 {
		s.machine.Stored(<-stored)
	}
	next.view = must(s.machine.Apply(next.round, next.plan, s.now(), &next.results))
	fired := s.machine.Fired(s.now(), maxDecisions, nil)
	wantsPurge := !asked && s.machine.WantsPurge(s.now())
	s.serial.busy += time.Since(began)
	s.serial.calls += len(next.writes) + len(next.reads)
	s.serial.writes += len(next.writes)
	s.serial.fetches += next.results.Fetches
	close(next.applied)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.fired = append(s.fired, fired...)
	s.purge = s.purge || wantsPurge
	return asked || wantsPurge
}

func (s *service) storeAll(checkpoints <-chan []*step, stored chan<- uint64) {
	defer close(stored)
	for steps := range checkpoints {
		var rounds []record.Batch
		for _, done := range steps {
			<-done.released
			rounds = append(rounds, done.results.Changes)
		}
		s.storeCheckpoint(rounds)
		stored <- steps[len(steps)-1].round.Number
	}
}

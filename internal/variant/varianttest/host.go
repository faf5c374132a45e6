package varianttest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// host drives one variant in every way that its contract allows, and checks all that it returns.
//
// A step is in queue until it is applied, and then in applied until the machine is told that it
// is stored. Its task is in viewing from when it is applied until its view has been released.
type host struct {
	*manager
	random  *rand.Rand
	machine variant.Machine // nil while stopped
	now     time.Duration

	// ahead is how many rounds are prepared before the first of them is applied,
	// and behind how many views are left alive while the next round is.
	ahead, behind int

	queue   []*task
	viewing []*task
	applied []*step
	storing chan error // not nil while the store is busy on another goroutine
}

// task is a step on its way through one machine.
type task struct {
	*step
	writes, reads *loan
	// decoy is another round of the same number, which is prepared and never applied. It may be nil.
	decoy *loan
	// readsAt says when the reads are prepared.
	readsAt moment
	// history says how the plans were made, for a failure's message.
	history string
	view    variant.View
	read    chan error // nil until reading has begun
}

type moment int

const (
	never moment = iota
	whenQueued
	whenApplied
	whenRead
)

var momentNames = []string{"never", "with the round", "after the round was applied", "just before they were read"}

func newHost(k *manager, now time.Duration) *host {
	h := &host{manager: k, random: rand.New(rand.NewPCG(1, 1)), now: now}
	h.start()
	k.t.Cleanup(h.abandon)
	return h
}

// start starts a machine from the store, and gives it the rounds since once more.
func (h *host) start() {
	machine, err := h.store.Start(h.last.leaseTime, h.now)
	h.must("Start", err)
	h.machine = machine
	steps := h.applied
	h.applied = nil
	for _, s := range steps {
		h.submit(s)
	}
}

// stop drops the machine. The rounds in the queue join those that the next will be given.
func (h *host) stop() {
	h.finishStoring()
	h.dropMachine()
}

// dropMachine is stop while the store may be busy.
func (h *host) dropMachine() {
	h.releaseViews(0)
	for len(h.queue) > 0 {
		t := h.queue[0]
		h.queue = h.queue[1:]
		h.applied = append(h.applied, t.step)
		h.must("Prepare", errors.Join(t.endWrites(), t.reads.end()))
	}
	h.machine.Stop()
	h.machine = nil
}

// unseat stops the machine as a lost seat does. It may have been outvoted, and need not hear of the
// store's last checkpoint. The store then goes on as a standby's, perhaps past the machine's last round.
func (h *host) unseat() {
	h.releaseViews(0)
	if h.random.IntN(2) == 0 {
		h.stray()
	}
	h.beginStoring(h.random.IntN(len(h.applied) + 1))
	if h.random.IntN(2) == 0 {
		h.awaitStore()
	}
	h.dropMachine()
	h.awaitStore()
	for range h.random.IntN(3) {
		h.beginStoring(h.random.IntN(len(h.applied) + 1))
		h.awaitStore()
	}
}

// stray applies rounds whose changes no checkpoint will hold: the queued ones, altered, or else the last once more.
func (h *host) stray() {
	var rounds []variant.Round
	for _, t := range h.queue {
		rounds = append(rounds, t.round)
	}
	if len(rounds) == 0 && len(h.applied) > 0 {
		rounds = append(rounds, h.applied[len(h.applied)-1].round)
		rounds[0].Number++
	}
	for _, round := range rounds {
		altered := lend(round)
		slices.Reverse(altered.round.Writes)
		altered.round.Purge = !round.Purge
		altered.round.Seed[0]++
		view, err := h.machine.Apply(&altered.round, nil, h.now, new(variant.Results))
		h.must("Apply of a round that will be outvoted", err)
		view.Release()
		h.must("Apply of a round that will be outvoted", altered.end())
	}
}

// abandon is stop for a test that may have failed, and so checks nothing.
func (h *host) abandon() {
	if h.storing != nil {
		<-h.storing
	}
	for _, t := range h.viewing {
		h.beginReading(t)
		<-t.read
	}
	for _, t := range h.queue {
		_ = errors.Join(t.endWrites(), t.reads.end())
	}
	if h.machine != nil {
		h.machine.Stop()
	}
}

// submit prepares a step, and applies those that have waited long enough.
func (h *host) submit(s *step) {
	h.t.Helper()
	for h.preparedCalls() >= variant.MaxPreparedCalls {
		h.releaseViews(0)
		h.applyQueued(len(h.queue) - 1)
	}
	h.queue = append(h.queue, h.prepare(s))
	h.applyQueued(h.ahead)
}

func (h *host) preparedCalls() (calls int) {
	for _, t := range h.queue {
		calls += 2*len(t.round.Writes) + len(t.step.reads) // there may be a decoy
	}
	for _, t := range h.viewing {
		calls += len(t.step.reads)
	}
	return calls
}

func (h *host) prepare(s *step) *task {
	t := &task{step: s, writes: lend(s.round), reads: lendReads(s.reads), history: "no plan"}
	machine := h.machine
	room := variant.MaxPreparedCalls - h.preparedCalls()
	if h.random.IntN(8) == 0 && len(s.round.Writes) < room {
		t.decoy = lend(s.round)
		slices.Reverse(t.decoy.round.Writes)
		t.decoy.round.Purge = !s.round.Purge
		t.decoy.prepare(func() (variant.Plan, error) { return machine.Prepare(&t.decoy.round) })
	}
	if h.random.IntN(6) != 0 {
		t.history = fmt.Sprintf("a plan begun %d rounds ahead", len(h.queue))
		t.writes.prepare(func() (variant.Plan, error) { return machine.Prepare(&t.writes.round) })
	}
	if 2*len(s.round.Writes) < room {
		t.readsAt = moment(h.random.IntN(len(momentNames)))
	}
	h.prepareReads(t, whenQueued)
	// A plan that is waited for is as stale as it can be. One that is not races with Apply.
	if h.random.IntN(2) == 0 {
		_ = errors.Join(t.writes.wait(), t.reads.wait()) // they keep their errors
	}
	return t
}

func (h *host) prepareReads(t *task, now moment) {
	machine := h.machine
	if t.readsAt == now && len(t.step.reads) > 0 {
		t.reads.prepare(func() (variant.Plan, error) { return machine.PrepareReads(t.reads.calls()) })
	}
}

func (t *task) endWrites() error {
	if t.decoy == nil {
		return t.writes.end()
	}
	return errors.Join(t.writes.end(), t.decoy.end())
}

// applyQueued applies rounds until only so many are left.
func (h *host) applyQueued(left int) {
	h.t.Helper()
	for len(h.queue) > max(left, 0) {
		t := h.queue[0]
		h.queue = h.queue[1:]
		err := h.execute(t)
		if err != nil {
			h.must(fmt.Sprintf("%v, with %s", t.step, t.history), err)
		}
		h.releaseViews(h.behind)
	}
}

func (h *host) execute(t *task) error {
	h.now = max(h.now, t.now)
	var got variant.Results
	err := t.writes.wait()
	if err == nil {
		t.view, err = h.machine.Apply(&t.writes.round, t.writes.plan, h.now, &got)
	}
	if err == nil && t.view == nil {
		err = errors.New("no view came from Apply")
	}
	if err != nil {
		return errors.Join(err, t.endWrites(), t.reads.end())
	}
	h.applied = append(h.applied, t.step)
	h.viewing = append(h.viewing, t)
	err = errors.Join(t.checkResults(&got), t.endWrites())
	// The results are not the variant's any more.
	clear(got.Replies)
	clear(got.Changes)
	h.prepareReads(t, whenApplied)
	// These reads run while the next round is applied.
	h.beginReading(h.viewing[h.random.IntN(len(h.viewing))])
	return err
}

// beginReading answers a task's reads on several goroutines, and then releases its view.
func (h *host) beginReading(t *task) {
	if t.read != nil {
		return
	}
	t.read = make(chan error, 1)
	h.prepareReads(t, whenRead)
	order := h.random.Perm(len(t.step.reads))
	go func() {
		err := t.reads.wait()
		if err == nil {
			err = t.checkReads(order)
		}
		t.view.Release()
		t.read <- errors.Join(err, t.reads.end())
	}()
}

func (t *task) checkReads(order []int) error {
	var readers sync.WaitGroup
	var errs [3]error
	for reader := range min(len(errs), len(order)) {
		readers.Go(func() {
			for at := reader; at < len(order) && errs[reader] == nil; at += len(errs) {
				errs[reader] = t.checkRead(t.view, &t.reads.calls()[order[at]], t.reads.plan, order[at])
			}
		})
	}
	readers.Wait()
	return errors.Join(errs[:]...)
}

// releaseViews finishes with the oldest views until only so many are left.
func (h *host) releaseViews(left int) {
	h.t.Helper()
	for len(h.viewing) > left {
		t := h.viewing[0]
		h.viewing = h.viewing[1:]
		h.beginReading(t)
		err := <-t.read
		if err != nil {
			h.must(fmt.Sprintf("the view of %v, with up to %d later rounds applied, and reads prepared %s",
				t.step, len(h.viewing), momentNames[t.readsAt]), err)
		}
	}
}

// storable is how many of the applied rounds a checkpoint may hold: none after the oldest view.
func (h *host) storable() int {
	rounds := len(h.applied)
	for len(h.viewing) > 0 && rounds > 0 && h.applied[rounds-1].round.Number > h.viewing[0].round.Number {
		rounds--
	}
	return rounds
}

// beginStoring hands the store a checkpoint of the oldest rounds while the
// machine goes on, and scans a little of what it changed.
func (h *host) beginStoring(rounds int) {
	if h.storing != nil || rounds == 0 {
		return
	}
	var changes []record.Batch
	for _, s := range h.applied[:rounds] {
		changes = append(changes, s.results.Changes)
	}
	last := &h.applied[rounds-1].round
	c := checkpoint{h.last.number + 1 + last.Number%2, record.Merge(changes...), last.Number, last.LeaseTime, last.Rules}
	done := make(chan error, 1)
	h.storing = done
	go func() {
		first, _, _ := c.changes.Next()
		done <- errors.Join(h.apply(c), h.checkScan(first.Key, nil, 200))
	}()
}

func (h *host) finishStoring() {
	if h.storing != nil {
		h.awaitStore()
		h.machine.Stored(h.last.round)
	}
}

// awaitStore is finishStoring with no word to the machine.
func (h *host) awaitStore() {
	if h.storing == nil {
		return
	}
	err := <-h.storing
	h.storing = nil
	h.must("Store.Apply", err)
	h.applied = slices.DeleteFunc(h.applied, func(s *step) bool { return s.round.Number <= h.last.round })
}

// storeAll applies every round, and brings the store up to the machine.
func (h *host) storeAll() {
	h.applyQueued(0)
	h.releaseViews(0)
	h.finishStoring()
	h.beginStoring(len(h.applied))
	h.finishStoring()
}

// bustle does at random what an executor does between rounds.
func (h *host) bustle() {
	h.machine.Fired(h.now, 64, nil)
	h.machine.WantsPurge(h.now)
	if h.random.IntN(40) == 0 {
		h.ahead = []int{0, 0, 1, 2, 5, 20, 100}[h.random.IntN(7)]
		h.behind = []int{0, 1, 1, 3, 10, variant.MaxViews - 1}[h.random.IntN(6)]
		h.releaseViews(h.behind)
	}
	if h.random.IntN(3) == 0 {
		h.finishStoring()
	}
	if h.random.IntN(6) == 0 {
		h.beginStoring(max(h.storable()-h.random.IntN(2)*h.random.IntN(8), 0))
	}
	switch draw := h.random.IntN(1000); {
	case draw < 6:
		h.stop()
		h.start()
	case draw < 9:
		h.finishStoring()
		h.flush()
	case draw < 12:
		h.stop()
		h.reopen()
		h.checkAll("after reopening")
		h.start()
	case draw < 20:
		h.unseat()
		h.start()
	}
}

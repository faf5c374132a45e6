package varianttest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// step is a round and the reads after it, with what the model made of them.
type step struct {
	round   variant.Round
	reads   []meta.Call
	results variant.Results // with sorted changes
	answers [][]byte        // to the reads
}

// host drives one variant as an executor does, and checks all that it returns.
// A round's changes go from uncut to waiting to the store; steps holds every
// round that the machine has not been told is stored.
type host struct {
	*keeper
	machine variant.Machine
	now     time.Duration
	steps   []*step

	uncut   []record.Batch
	waiting []checkpoint
	numbers uint64     // the last checkpoint number given out
	storing chan error // not nil while the store is busy on another goroutine
}

func newHost(t testing.TB, v Variant, now time.Duration) *host {
	h := &host{keeper: newKeeper(t, v), now: now}
	h.start()
	t.Cleanup(func() {
		if h.storing != nil {
			<-h.storing
		}
		if h.machine != nil {
			h.machine.Stop()
		}
	})
	return h
}

// start starts a machine from the store, and replays the rounds since.
func (h *host) start() {
	machine, err := h.store.Start(h.last.leaseTime, h.now)
	h.must("Start", err)
	h.machine = machine
	for _, s := range h.steps {
		h.must(fmt.Sprintf("round %d, replayed after Start", s.round.Number), h.execute(s))
	}
}

func (h *host) stop() {
	h.finishStoring()
	h.machine.Stop()
	h.machine = nil
}

func (h *host) run(s *step) {
	h.t.Helper()
	h.now, h.steps, h.uncut = s.round.Now, append(h.steps, s), append(h.uncut, s.results.Changes)
	h.must(fmt.Sprintf("round %d (rules %d, wall time %v, lease time %d)",
		s.round.Number, s.round.Rules, time.Duration(s.round.WallTime), s.round.LeaseTime), h.execute(s))
}

// execute applies a step and reads. In some rounds prefetching is done first,
// in some it races with the rest, and in some there is none.
func (h *host) execute(s *step) error {
	var prefetching sync.WaitGroup
	defer prefetching.Wait()
	machine := h.machine
	if s.round.Number%4 != 0 {
		prefetching.Go(func() { machine.Prefetch(s.round.Writes) })
		prefetching.Go(func() { machine.Prefetch(s.reads) })
	}
	if s.round.Number%4 == 1 {
		prefetching.Wait()
	}
	round := s.round
	round.Now, round.Writes, round.Decisions = h.now, slices.Clone(round.Writes), slices.Clone(round.Decisions)
	if s.round.Number%8 == 0 {
		own := *s
		own.reads, s = slices.Clone(s.reads), &own
		prefetchOthers(machine, round.Writes)
		prefetchOthers(machine, own.reads)
	}
	var got variant.Results
	if err := machine.Apply(&round, &got); err != nil {
		return err
	}
	err := s.checkResults(&got)
	// Neither the round nor the results are the variant's any more.
	clear(round.Writes)
	clear(round.Decisions)
	clear(got.Replies)
	clear(got.Changes)
	if err != nil {
		return err
	}
	return s.checkReads(machine)
}

// prefetchOthers fetches for other calls in the same places, as when a host reuses
// a buffer whose calls it refused, and does not fetch for the new ones.
func prefetchOthers(machine variant.Machine, calls []meta.Call) {
	slices.Reverse(calls)
	machine.Prefetch(calls)
	slices.Reverse(calls)
}

func (s *step) checkResults(got *variant.Results) error {
	if len(got.Ends) != len(s.round.Writes) {
		return fmt.Errorf("%d replies to %d writes", len(got.Ends), len(s.round.Writes))
	}
	if !slices.Equal(got.Void, s.results.Void) {
		return fmt.Errorf("of the decisions %v, got void %v, want %v", s.round.Decisions, got.Void, s.results.Void)
	}
	for i := range s.round.Writes {
		if !bytes.Equal(got.Reply(i), s.results.Reply(i)) {
			return fmt.Errorf("write %d: %s\n%s\n%s", i, describeCall(&s.round.Writes[i]),
				describeReplies(got.Reply(i), s.results.Reply(i)), s.describe(i))
		}
	}
	if changes := got.Changes.Sorted(); !bytes.Equal(changes, s.results.Changes) {
		return fmt.Errorf("changes differ:\n%s\n%s", describeBatches(changes, s.results.Changes), s.describe(len(s.round.Writes)))
	}
	return nil
}

// describe prints the round as far as a write.
func (s *step) describe(before int) string {
	const shown = 20
	var b strings.Builder
	fmt.Fprintf(&b, "the round had purge %t, decisions %v", s.round.Purge, s.round.Decisions[:min(shown, len(s.round.Decisions))])
	for i := max(before-shown, 0); i < before; i++ {
		fmt.Fprintf(&b, "\n\t%d: %s => %v", i, describeCall(&s.round.Writes[i]), meta.Code(s.results.Reply(i)[0]))
	}
	return b.String()
}

// earlierReplies is in the buffer before each read. It must stay, and must not
// count towards the size of a page.
var earlierReplies = bytes.Repeat([]byte{0xee}, 300)

func (s *step) checkReads(machine variant.Machine) error {
	var readers sync.WaitGroup
	var errs [3]error
	for reader := range min(len(errs), len(s.reads)) {
		readers.Go(func() {
			for i := reader; i < len(s.reads) && errs[reader] == nil; i += len(errs) {
				errs[reader] = s.checkRead(machine, i)
			}
		})
	}
	readers.Wait()
	return errors.Join(errs[:]...)
}

func (s *step) checkRead(machine variant.Machine, i int) error {
	buffer, err := machine.Read(&s.reads[i], slices.Clone(earlierReplies))
	got, appended := bytes.CutPrefix(buffer, earlierReplies)
	switch {
	case err != nil:
	case !appended:
		err = errors.New("the reply was not appended to dst")
	case !bytes.Equal(got, s.answers[i]):
		err = fmt.Errorf("%s\n%s", describeReplies(got, s.answers[i]), s.describe(len(s.round.Writes)))
	default:
		clear(buffer)
		return nil
	}
	return fmt.Errorf("read %s\n%w", describeCall(&s.reads[i]), err)
}

// cut makes a checkpoint of the rounds since the last.
func (h *host) cut() {
	if len(h.uncut) == 0 {
		return
	}
	round := &h.steps[len(h.steps)-1].round
	h.numbers += 1 + round.Number%2
	h.waiting = append(h.waiting, checkpoint{h.numbers, record.Merge(h.uncut...), round.Number, round.LeaseTime})
	h.uncut = nil
}

// beginStoring hands the oldest waiting checkpoint to the store while the
// machine goes on, and scans a little of what it changed.
func (h *host) beginStoring() {
	if h.storing != nil || len(h.waiting) == 0 {
		return
	}
	c, done := h.waiting[0], make(chan error, 1)
	h.waiting, h.storing = h.waiting[1:], done
	go func() {
		first, _, _ := c.changes.Next()
		done <- errors.Join(h.apply(c), h.checkScan(first.Key, nil, 200))
	}()
}

func (h *host) finishStoring() {
	if h.storing == nil {
		return
	}
	err := <-h.storing
	h.storing = nil
	h.must("Store.Apply", err)
	h.machine.Stored(h.last.round)
	h.steps = slices.DeleteFunc(h.steps, func(s *step) bool { return s.round.Number <= h.last.round })
}

// storeAll brings the store up to the machine.
func (h *host) storeAll() {
	h.cut()
	for h.finishStoring(); len(h.waiting) > 0; h.finishStoring() {
		h.beginStoring()
	}
}

// bustle does at random what an executor does between rounds.
func (h *host) bustle(random *rand.Rand) {
	h.machine.Fired(h.now, 64, nil)
	h.machine.WantsPurge(h.now)
	if random.IntN(8) == 0 {
		h.cut()
	}
	if random.IntN(3) == 0 {
		h.finishStoring()
	}
	if random.IntN(4) == 0 {
		h.beginStoring()
	}
	switch draw := random.IntN(1000); {
	case draw < 10:
		h.stop()
		h.start()
	case draw < 13:
		h.finishStoring()
		h.flush()
	case draw < 16:
		h.stop()
		h.reopen()
		h.checkAll("after reopening")
		h.start()
	}
}

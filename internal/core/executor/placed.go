package executor

import (
	"slices"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	// readLanes is how many batches of reads may be answered at once, so that one slow fetch holds up no others.
	readLanes = 3
	// batchWeight ends a batch, so that replies keep flowing while a seat catches up.
	batchWeight = meta.RoundWeight / 4
	// maxPlacedBytes bounds the reads that wait. The leader's window does so too, but only while rounds are committed.
	maxPlacedBytes = 64 << 20
)

// placedReads answers the reads that the leader places between rounds (journal/reads-outside-the-log.md).
// They wait for their round to be executed, and never for the journal.
type placedReads struct {
	// waiting are in the order of their rounds, and waitingBytes is the size of their calls.
	waiting      []*wire.Placement
	waitingBytes int
	// views are those of consecutive committed rounds. The newest is kept, since more reads may be placed after it.
	views    []*keptView
	laneBusy [readLanes]bool
}

type keptView struct {
	variant.View
	round uint64
	hash  []byte
	rules meta.Rules
	// readers counts its bundles that a lane has.
	readers int
}

// placedRead is a bundle that a lane has.
type placedRead struct {
	*wire.Bundle
	view  *keptView
	reply *wire.Reply
	// planned is false while the machine has as many plans as it may.
	planned bool
}

func (p *placedReads) busy() bool { return slices.Contains(p.laneBusy[:], true) }

// roomForPlans is how many prepared calls the rounds must leave to the reads: a batch for each lane, and the last round's
// excess. A read without a plan waits for the disk by itself, so a seat with a backlog would otherwise fall further behind.
func (p *placedReads) roomForPlans() int {
	if len(p.views) == 0 {
		return 0
	}
	return int(readLanes*batchWeight + meta.RoundWeight)
}

// holdsBefore reports whether reads that were placed before a round have yet to be answered.
func (p *placedReads) holdsBefore(round uint64) bool {
	return len(p.views) > 0 && p.views[0].round < round
}

// release is for a machine that stops. No lane is busy.
func (p *placedReads) release() {
	for _, view := range p.views {
		view.Release()
	}
}

// acceptPlacements follows the rounds of the same message. One that is out of order is a deposed leader's.
func (s *seat) acceptPlacements(placements []*wire.Placement) {
	p := &s.placed
	for _, placement := range placements {
		inOrder := len(p.waiting) == 0 || p.waiting[len(p.waiting)-1].Round <= placement.Round
		if inOrder && placement.Round < s.next && p.waitingBytes < maxPlacedBytes && s.replay == nil {
			p.waiting = append(p.waiting, placement)
			p.waitingBytes += len(placement.Bundle.Calls)
		}
	}
}

// keepView takes over the view of a round that is both executed and committed.
func (s *seat) keepView(step *step) {
	s.placed.views = append(s.placed.views, &keptView{View: step.view, round: step.round.Number, hash: step.entry.Hash, rules: step.round.Rules})
	step.view = nil
}

// releaseViews gives up those that no read needs, or ever will.
func (s *seat) releaseViews() {
	p := &s.placed
	for len(p.views) > 0 {
		oldest := p.views[0]
		mayBePlacedAt := len(p.views) == 1
		if mayBePlacedAt || oldest.readers > 0 || len(p.waiting) > 0 && p.waiting[0].Round <= oldest.round {
			return
		}
		oldest.Release()
		p.views = slices.Delete(p.views, 0, 1)
		s.views--
	}
}

// startPlacedReads gives a batch to every free lane.
func (s *seat) startPlacedReads() {
	p := &s.placed
	for lane := range p.laneBusy {
		if p.laneBusy[lane] {
			continue
		}
		batch := s.takePlaced()
		if len(batch) == 0 {
			break
		}
		p.laneBusy[lane] = true
		var messages []signedReplies
		s.readers[lane].Do(func() (err error) {
			messages, err = s.answerPlaced(batch)
			return checkpoint.Blame(err)
		}, func() {
			p.laneBusy[lane] = false
			for _, read := range batch {
				read.view.readers--
				if read.planned {
					s.plannedCalls -= int(read.Count)
				}
			}
			if s.next != 0 {
				s.sendReplies(messages)
			}
		})
	}
	s.releaseViews()
}

// takePlaced takes reads whose rounds have been executed. It drops those from before the machine began, which it does not owe.
func (s *seat) takePlaced() (batch []placedRead) {
	p := &s.placed
	if len(p.views) == 0 {
		return nil
	}
	first := p.views[0].round
	var weight meta.Weight
	for len(p.waiting) > 0 && p.waiting[0].Round < first+uint64(len(p.views)) && weight < batchWeight {
		placement := p.waiting[0]
		p.waiting[0] = nil
		p.waiting = p.waiting[1:]
		p.waitingBytes -= len(placement.Bundle.Calls)
		if placement.Round < first {
			continue
		}
		// To wait for room could be to wait for rounds that wait for these reads' view.
		read := placedRead{Bundle: placement.Bundle, view: p.views[placement.Round-first], planned: s.plannedCalls < variant.MaxPreparedCalls}
		read.view.readers++
		if read.planned {
			s.plannedCalls += int(read.Count)
		}
		weight += meta.Weight(read.Cost)
		batch = append(batch, read)
	}
	return batch
}

// answerPlaced runs on a lane.
func (s *seat) answerPlaced(batch []placedRead) ([]signedReplies, error) {
	tasks := make([]func() error, len(batch))
	calls := 0
	for i := range batch {
		calls += int(batch[i].Count)
		tasks[i] = func() error { return batch[i].answer(s.machine) }
	}
	err := inParallel(tasks, min(1+calls/readsPerThread, readThreads))
	if err != nil {
		return nil, err
	}
	answers := make([]answer, len(batch))
	for i, read := range batch {
		answers[i] = answer{read.Bundle, read.reply}
	}
	return s.signReplies(answers), nil
}

// answer reads just after it has planned, while the records are in this processor's caches.
func (r *placedRead) answer(machine variant.Machine) (err error) {
	calls := callBuffers.Get().(*[]meta.Call)
	defer recycle(calls)
	*calls = appendCalls(*calls, r.Calls, true, r.view.rules)
	var plan variant.Plan
	if r.planned {
		plan, err = machine.PrepareReads(*calls)
	}
	if err != nil {
		return err
	}
	if plan != nil {
		defer plan.Release()
	}
	digest := wire.Hash(r.Calls)
	r.reply = &wire.Reply{Bundle: r.Id, Round: r.view.round, RoundHash: r.view.hash, CallsDigest: digest[:]}
	r.reply.Replies, err = read(r.view.View, *calls, plan)
	return err
}

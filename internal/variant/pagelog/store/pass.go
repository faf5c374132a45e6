package store

import (
	"math"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/shelf"
)

const (
	// A pass is due after passPeriod, or after checkpoints of passBytes. The host applies up to twice that again after a crash.
	passPeriod = 15 * time.Second
	passBytes  = 160 << 20
	// tendEvery is how often an idle store looks at the clock.
	tendEvery = time.Second
	// passStepPages bound a step that finds little to save.
	passStepPages = 32 << 10
)

// stamp names the pass that will save a change. Stamps come round again, and an old change is then saved twice, which does no harm.
type stamp byte

// saved is the stamp of a change that needs no pass.
const saved stamp = 0

func (s stamp) next() stamp { return s%math.MaxUint8 + 1 }

// pass is one walk through the deltas, which journals the changes that came in the period before it and are still there. The others have
// reached a page, or were overwritten by a checkpoint that the host keeps. Its end moves the oldest mark to its beginning.
type pass struct {
	// It saves the changes with this stamp, which are those up to a checkpoint.
	stamp      stamp
	checkpoint uint64
	// It goes on in table, from the page that holds the key from. It has ended when there is no such table.
	table int
	from  string
	// savedBytes are behind it, of about wholeBytes.
	savedBytes, wholeBytes int64
	// head is how much of its period had gone when it began. These two change under mu too.
	head  float64
	began time.Time
}

func (s *Store) isPassing() bool { return s.pass.table < len(s.tables) }

// passDue returns the part of the pass's period that has gone. It needs mu, and all below need logMu.
func (s *Store) passDue() float64 {
	byTime := float64(time.Since(s.pass.began)) / float64(passPeriod)
	return s.pass.head + max(byTime, float64(s.periodBytes)/passBytes)
}

// beginPass is called only when the last has ended.
func (s *Store) beginPass() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pass = pass{stamp: s.builder.stamp, checkpoint: s.applied, wholeBytes: s.builder.addedBytes, began: time.Now()}
	s.builder.stamp = s.builder.stamp.next()
	s.builder.addedBytes = 0
	s.periodBytes = 0
}

// nextPass ends one pass and begins another, unless that would have nothing to do.
func (s *Store) nextPass() error {
	err := s.finishPass()
	if err != nil {
		return err
	}
	s.beginPass()
	if s.pass.checkpoint <= s.standing.oldest {
		s.pass.table = len(s.tables)
	}
	return nil
}

// advancePass writes about one frame, or ends the pass.
func (s *Store) advancePass() error {
	p := &s.pass
	changes := s.gathered[:0]
	for pages := 0; s.isPassing() && len(changes) < frameBytes && pages < passStepPages; {
		s.tables[p.table].index.Load().each(p.from, func(at slot) bool {
			pages++
			at.leaf.deltas[min(at.i+4, fanout-1)].Prefetch(deltaIndexBytes)
			changes = at.delta().appendStamped(changes, p.stamp)
			p.from = upperOf(at.leaf.item(at.i))
			return len(changes) < frameBytes && pages < passStepPages
		})
		if p.from == shelf.Top {
			p.table++
			p.from = ""
		}
	}
	s.gathered = changes
	p.savedBytes += int64(len(changes))
	err := s.journal(changes)
	if err != nil || s.isPassing() {
		return err
	}
	s.standing.oldest = max(s.standing.oldest, p.checkpoint)
	return s.log.seal()
}

func (s *Store) finishPass() (err error) {
	for err == nil && s.isPassing() {
		err = s.advancePass()
	}
	return err
}

// journal saves some changes for the first time, which brings the lap's next step nearer.
func (s *Store) journal(changes record.Batch) error {
	before := s.journals.openBytes()
	err := s.journals.write(changes)
	s.lap.owe(s, s.journals.openBytes()-before)
	return err
}

package store

import (
	"cmp"
	"slices"
	"strings"

	"ledgerline/internal/variant/pagelog/shelf"
)

const (
	// The journals may hold so many times the log, or else minJournalBytes, as far as Options.MemoryBytes allows.
	journalsPerLog  = 2
	minJournalBytes = 32 << 20
	// The lap rests while the deltas and the journals are within this part of their bounds, and does not rest at all beyond the second.
	easyShare    = 0.5
	pressedShare = 15.0 / 16
	// A page is not worth rewriting for a delta below this fraction of it.
	lightFraction = 4
	// A lap may carry this fraction of what the deltas and the journals may hold over to the next.
	carriedFraction = 3
	// wholeWeight is the weight of a delta that is as large as its page.
	wholeWeight = 256
	// One delta in sampleEvery is weighed to choose which a lap will carry.
	sampleEvery = 16
)

// lapPlace is how far the laps have come. They go on in table, from the page that holds the key from.
type lapPlace struct {
	number, table int
	from          string
}

func (p lapPlace) isBefore(other lapPlace) bool {
	return cmp.Or(cmp.Compare(p.number, other.number), cmp.Compare(p.table, other.table), cmp.Compare(p.from, other.from)) < 0
}

func (p lapPlace) oneLapOn() lapPlace { return lapPlace{p.number + 1, p.table, strings.Clone(p.from)} }

// lap goes round and round the keys, and rewrites each page that has a delta, or else gives it a supplement or carries its delta over to the open journal.
// A journal can be dropped once the lap has gone round since it was closed. The lap keeps pace with the journals, and the more briskly
// the fuller they or the deltas are. So the disk sees a steady load, and each page has gathered as many changes as memory allows.
type lap struct {
	lapPlace
	// owedBytes of pages should have been passed by now.
	owedBytes float64
	// carryBytes is how much it may still carry in this round, of the deltas that weigh less than heavy.
	carryBytes int64
	heavy      int
	// phase brings the first round forward.
	phase float64
}

// owe follows each write of new changes to the journal. It and all below need logMu.
func (l *lap) owe(s *Store, journalledBytes int64) {
	easy := easyShare
	if l.number == 0 {
		easy *= 1 - l.phase/2
	}
	fullness := min(s.fullness(), pressedShare)
	pace := max(fullness-easy, 0) / (1 - fullness)
	l.owedBytes += pace * float64(journalledBytes) / float64(s.roomBytes()) * float64(s.log.liveBytes.Load())
}

func (s *Store) journalRoomBytes() int64 {
	return min(max(s.log.liveBytes.Load()*journalsPerLog, minJournalBytes), s.maxJournalBytes)
}

func (s *Store) roomBytes() int64 { return min(s.maxDeltaBytes, s.journalRoomBytes()) }

func (s *Store) memoryShare() float64 { return float64(s.deltaBytes.Load()) / float64(s.maxDeltaBytes) }

// fullness is how near the deltas or the journals are to their bounds.
func (s *Store) fullness() float64 {
	return max(s.memoryShare(), float64(s.journals.neededBytes())/float64(s.journalRoomBytes()))
}

// tend does one piece of each kind of work that is due, and reports whether there was any.
func (s *Store) tend() (worked bool, err error) {
	if s.journals.openBytes() > s.journalRoomBytes()/journalFraction {
		err = s.journals.close()
	}
	if err != nil {
		return false, err
	}
	fullness := s.fullness()
	s.mu.Lock()
	bloated := s.bloated
	s.bloated = nil
	due := s.passDue()
	s.lastFullness = fullness
	s.press()
	s.mu.Unlock()

	err = s.rewriteAt(bloated)
	if err != nil {
		return false, err
	}
	switch {
	case due >= 1:
		worked = true
		err = s.nextPass()
	case s.isPassing() && float64(s.pass.savedBytes) <= due*float64(s.pass.wholeBytes):
		worked = true
		err = s.advancePass()
	}
	if err == nil && !s.log.isClean {
		err = s.log.clean()
	}
	if err == nil && (s.lap.owedBytes > 0 || fullness > pressedShare) {
		return true, s.advance(true)
	}
	return worked, err
}

// sweep makes a whole lap at once, carries nothing, and drops the journals.
func (s *Store) sweep() error {
	err := s.journals.close()
	for end := s.lap.oneLapOn(); err == nil && s.lap.isBefore(end); {
		err = s.advance(false)
	}
	if err != nil {
		return err
	}
	return s.log.tidy()
}

func weightOf(deltaBytes int64, l label) int {
	return int(deltaBytes * wholeWeight / int64(max(l.bytes, 1)))
}

// heavyFor returns the weight below which deltas come to about so many bytes. Carrying the lightest spares the most pages.
func (s *Store) heavyFor(bytes int64) (heavy int) {
	var bytesByWeight [wholeWeight / lightFraction]int64
	deltas := 0
	for i := range s.tables {
		if s.tables[i].takesSupplements() {
			continue
		}
		s.tables[i].index.Load().each("", func(at slot) bool {
			if !at.cell().IsSet() {
				return true
			}
			deltas++
			if deltas%sampleEvery != 0 {
				return true
			}
			_, l := at.read()
			deltaBytes := int64(at.delta().size())
			weight := weightOf(deltaBytes, l)
			if weight < len(bytesByWeight) {
				bytesByWeight[weight] += deltaBytes * sampleEvery
			}
			return true
		})
	}
	for ; heavy < len(bytesByWeight) && bytes > 0; heavy++ {
		bytes -= bytesByWeight[heavy]
	}
	return heavy
}

// advance takes one step of the lap.
func (s *Store) advance(mayCarry bool) error {
	l := &s.lap
	if mayCarry && l.table == 0 && l.from == "" {
		l.carryBytes = s.roomBytes() / carriedFraction
		// The rest is for the deltas that will come before the lap reaches their pages.
		l.heavy = s.heavyFor(l.carryBytes / 4 * 3)
	}
	t := &s.tables[l.table]
	var next step
	var light []slot
	t.index.Load().each(l.from, func(at slot) bool {
		upper, passed := at.read()
		l.from = upper
		l.owedBytes = max(l.owedBytes-float64(passed.bytes+passed.supplement.bytes), -stepBytes)
		deltaBytes := int64(at.delta().size())
		switch {
		case deltaBytes == 0:
		case t.takesSupplements():
			next.addToSupplement(at, t.index.Load().lowerOf(at.delta().at(0).Key))
		case mayCarry && weightOf(deltaBytes, passed) < l.heavy && deltaBytes <= l.carryBytes:
			l.carryBytes -= deltaBytes
			light = append(light, at)
		default:
			next.add(at)
		}
		return !next.isFull() && len(light) < stepPages
	})
	err := s.carry(light)
	if err == nil {
		err = s.log.rewriter.rewrite(t, next)
	}
	if err != nil {
		return err
	}
	if l.from == shelf.Top {
		l.lapPlace = lapPlace{number: l.number, table: l.table + 1}
	}
	if l.table == len(s.tables) {
		l.lapPlace = lapPlace{number: l.number + 1}
	}
	return s.sealAndClean()
}

// carry writes some pages' deltas to the open journal.
func (s *Store) carry(light []slot) error {
	changes := s.gathered[:0]
	for _, at := range light {
		changes = at.delta().appendSince(changes, "")
	}
	s.gathered = changes
	return s.journals.write(changes)
}

// rewriteAt rewrites the pages that hold some keys, if they still have deltas.
func (s *Store) rewriteAt(keys []string) error {
	slices.Sort(keys)
	for len(keys) > 0 {
		t := &s.tables[keys[0][0]]
		var next step
		for ; len(keys) > 0 && keys[0][0] == t.name && !next.isFull(); keys = keys[1:] {
			at := t.find(keys[0])
			if at.cell().IsSet() {
				next.add(at)
			}
		}
		err := s.rewriteAndClean(t, next)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) rewriteAndClean(t *table, next step) error {
	err := s.log.rewriter.rewrite(t, next)
	if err != nil {
		return err
	}
	return s.sealAndClean()
}

func (s *Store) sealAndClean() error {
	if !s.log.isFull() {
		return nil
	}
	err := s.log.seal()
	if err != nil {
		return err
	}
	return s.log.clean()
}

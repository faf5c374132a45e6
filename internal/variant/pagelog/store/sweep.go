package store

import (
	"slices"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/shelf"
)

const (
	// A lap is due when the burden is this fraction of the log, which bounds how often a page is rewritten.
	lapFraction = 2
	minLapBytes = 16 << 20
	// A page is not worth rewriting for a delta below this fraction of it.
	lightFraction = 4
	// A lap may carry this fraction of what memory allows for deltas over to the next, but no more than its burden.
	carriedFraction = 3
	// wholeWeight is the weight of a delta that is as large as its page.
	wholeWeight = 256
	// One delta in sampleEvery is weighed to choose which a lap will carry.
	sampleEvery = 16
)

// lap is one pass through the keys, which rewrites each page that has a delta, or else carries a light delta over to the open journal.
// The journals that were closed at its start can then be dropped. It keeps pace with the checkpoints, to end when the next is due, so that
// the disk sees a steady load and each page has gathered as many changes as memory allows.
type lap struct {
	journals []extent
	// It goes on in table, from the page that holds the key from.
	table int
	from  string
	// passedBytes are the pages behind it, of about wholeBytes.
	passedBytes, wholeBytes int64
	// carryBytes is how much it may still carry, of the deltas that weigh less than heavy.
	carryBytes int64
	heavy      int
}

// lapBytes is the burden that calls for one lap.
func (s *Store) lapBytes() int64 {
	return min(max(s.log.liveBytes.Load()/lapFraction, minLapBytes), s.maxLapBytes)
}

// tend does one piece of the work that is due, and reports whether there was any. It and all below need logMu.
func (s *Store) tend() (worked bool, err error) {
	s.mu.Lock()
	bloated := s.bloated
	s.bloated = nil
	s.log.noteJournal()
	due := float64(s.burdenBytes) / float64(s.lapBytes())
	s.mu.Unlock()

	err = s.rewriteAt(bloated)
	pressed := s.deltaBytes.Load() > s.maxDeltaBytes/8*7
	switch {
	case err != nil:
		return false, err
	case s.lap == nil && (due >= 1 || pressed):
		return true, s.beginLap(min(s.lapBytes(), s.maxDeltaBytes/carriedFraction))
	case s.lap != nil && (due >= 1 || pressed || float64(s.lap.passedBytes) < due*float64(s.lap.wholeBytes)):
		return true, s.advance()
	}
	return false, nil
}

// sweep makes a whole lap at once.
func (s *Store) sweep() error {
	err := s.beginLap(0)
	for err == nil && s.lap != nil {
		err = s.advance()
	}
	return err
}

func weightOf(deltaBytes int64, l label) int {
	return int(deltaBytes * wholeWeight / int64(max(l.bytes, 1)))
}

// heavyFor returns the weight below which deltas come to about so many bytes. Carrying the lightest spares the most pages.
func (s *Store) heavyFor(bytes int64) (heavy int) {
	if bytes == 0 {
		return 0
	}
	var bytesByWeight [wholeWeight / lightFraction]int64
	deltas := 0
	for i := range s.tables {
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

// beginLap closes the open journal.
func (s *Store) beginLap(carryBytes int64) error {
	// The rest is for the deltas that will come before the lap reaches their pages.
	heavy := s.heavyFor(carryBytes / 4 * 3)
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	s.mu.Lock()
	open := s.journal
	s.journal = nil
	s.burdenBytes = 0
	if open != nil {
		s.standing.journals = append(slices.Clip(s.standing.journals), extent{file: open.number, end: open.bytes})
	}
	s.lap = &lap{journals: s.standing.journals, wholeBytes: s.log.liveBytes.Load(), carryBytes: carryBytes, heavy: heavy}
	s.mu.Unlock()
	if open == nil {
		return nil
	}
	err := open.close()
	if err != nil {
		return s.fail(err) // before a commit can list it
	}
	return nil
}

// advance takes one step of the lap.
func (s *Store) advance() error {
	l := s.lap
	if l.table == len(s.tables) {
		return s.endLap()
	}
	t := &s.tables[l.table]
	var next step
	var light []slot
	t.index.Load().each(l.from, func(at slot) bool {
		upper, passed := at.read()
		l.from = upper
		l.passedBytes += int64(passed.bytes)
		deltaBytes := int64(at.delta().size())
		switch {
		case deltaBytes == 0:
		case weightOf(deltaBytes, passed) < l.heavy && deltaBytes <= l.carryBytes:
			l.carryBytes -= deltaBytes
			light = append(light, at)
		default:
			next.add(at)
		}
		return !next.isFull() && len(light) < stepPages
	})
	if l.from == shelf.Top {
		l.table++
		l.from = ""
	}
	err := s.carry(light)
	if err != nil {
		return err
	}
	return s.rewriteAndClean(t, next)
}

// carry writes some pages' deltas to the open journal. It reads them under mu, so that no newer change can come before them there.
func (s *Store) carry(light []slot) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var changes record.Batch
	for _, at := range light {
		changes = at.delta().appendSince(changes, "")
	}
	if s.failure == nil {
		s.failure = s.writeJournal(changes)
	}
	return s.failure
}

func (s *Store) endLap() error {
	swept := s.lap.journals
	s.lap = nil
	err := s.log.tidy()
	if err != nil || len(swept) == 0 {
		return err
	}
	s.mu.Lock()
	s.standing.journals = nil
	s.mu.Unlock()
	err = s.commit()
	for _, e := range swept {
		if err == nil {
			err = s.drop(e.file)
		}
	}
	return err
}

// drop makes a journal the spare, and removes the one that was. No durable manifest lists either.
func (s *Store) drop(number fileNumber) error {
	s.mu.Lock()
	unused := s.spare
	s.spare = number
	s.mu.Unlock()
	if unused == 0 {
		return nil
	}
	return s.disk.Remove(unused.name(journalSuffix))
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
	if err != nil || !s.log.isFull() {
		return err
	}
	err = s.log.seal()
	if err != nil {
		return err
	}
	return s.log.clean()
}

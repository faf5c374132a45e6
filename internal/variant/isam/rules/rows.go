package rules

import (
	"bytes"
	"math"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/internal/variant/isam/recent"
	"ledgerline/internal/variant/isam/store"
)

// rows reads the paged tables as of one epoch. A row comes from the recent versions if they have
// it, or else from the store, and a plan may have noted the answer. Either way it is valid until the query ends.
type rows struct {
	epoch  live.Epoch
	recent recent.Stack
	// sincePlan is the end of recent. Only it can have a later version of a row than the plan's note.
	sincePlan recent.Stack
	// written is nil except for the worker, who alone sees what the present round has not yet published.
	written *recent.Rows
	gaps    *recent.Gaps
	query   *store.Query
	// notes are added to only while planning. noted is those of the present call.
	notes    *notes
	noted    span
	planning bool

	keyBuffer field.Writer
	scans     [2]scan
}

// present is the value of a backlink, and stands for any value that is replaced unread.
var present = []byte{}

// rest keeps a request that is not in use from keeping old generations and layouts alive.
func (r *rows) rest() {
	clear(r.recent)
	for i := range r.scans {
		r.scans[i].stored.Close()
	}
}

// key returns a key that is valid until the next is made.
func (r *rows) key(table byte, number uint64, name string) []byte {
	r.keyBuffer = append(r.keyBuffer[:0], table)
	r.keyBuffer.Be64(number)
	r.keyBuffer.Rest(name)
	return r.keyBuffer
}

// longKey is key for the tables that have two numbers.
func (r *rows) longKey(table byte, first, second uint64, name string) []byte {
	r.key(table, first, "")
	r.keyBuffer.Be64(second)
	r.keyBuffer.Rest(name)
	return r.keyBuffer
}

// get returns nil if there is no such row.
func (r *rows) get(key []byte) []byte {
	hash := recent.HashOf(key)
	if r.written != nil {
		value, known := r.written.Get(key, hash)
		if known {
			return value
		}
	}
	noted := r.notes.find(r.noted, hash, key)
	if noted != nil && noted.since <= r.epoch {
		value, _, known := r.sincePlan.Get(key, hash, r.epoch)
		if known {
			return value
		}
		return noted.value
	}
	lacks := r.query.Lacks
	value, since, known := r.recent.Get(key, hash, r.epoch)
	if !known {
		value = r.query.Get(key)
	}
	if r.planning && r.query.Lacks == lacks {
		r.noted = r.notes.add(r.noted, hash, answer{since, key, value})
	}
	return value
}

// scan visits a range of rows, through the recent versions and the store together.
type scan struct {
	// key is valid until the next row. It is nil once there is none.
	key, value []byte

	over         *rows
	expectedRows int
	recent       recent.Cursor
	stored       store.Cursor
	// inStore says that stored is at a row. A cursor that is spent is at the present row, and must move before the next.
	inStore, recentSpent, storedSpent bool
	start, end, firstDeleted          []byte
}

// scanFrom uses one of the two scans for the rows from a key on, of those that have its owner.
// With after, the key itself is left out.
func (r *rows) scanFrom(which int, key []byte, after bool, expectedRows int) *scan {
	s := &r.scans[which]
	s.bound(key, after)
	if r.written != nil {
		r.written.Publish()
	}
	s.over = r
	s.expectedRows = expectedRows
	s.open()
	s.advance()
	return s
}

func (s *scan) open() {
	s.over.recent.WarmOpen(s.start)
	s.over.query.Open(&s.stored, s.start, s.end, s.expectedRows)
	s.over.recent.Open(&s.recent, s.start, s.end, s.over.epoch)
	s.recentSpent = false
	s.storedSpent = true
}

func (s *scan) bound(key []byte, after bool) {
	s.start = append(s.start[:0], key...)
	if after {
		s.start = append(s.start, 0)
	}
	s.end = append(s.end[:0], field.OwnerOf(key)...)
	for s.end[len(s.end)-1] == 0xff {
		s.end = s.end[:len(s.end)-1]
	}
	s.end[len(s.end)-1]++
}

func (s *scan) advance() {
	s.step()
	if s.atDeletion() {
		s.passDeletions()
	}
}

func (s *scan) atDeletion() bool { return s.key != nil && s.value == nil }

// passDeletions leaps over the gaps that earlier scans have found. If that still takes long, it goes
// through to the end without keeping pages or stalling for them, and leaves a gap for all who follow.
func (s *scan) passDeletions() {
	const worthRemembering = 128
	s.firstDeleted = append(s.firstDeleted[:0], s.key...)
	s.passDeletionsFor(worthRemembering)
	if !s.atDeletion() {
		return
	}
	r := s.over
	r.query.BeginSkimming()
	s.passDeletionsFor(math.MaxInt)
	lostPages := r.query.EndSkimming()
	switch {
	case r.query.Err != nil:
		s.key = nil
	case s.key == nil:
		r.gaps.Add(s.firstDeleted, s.end, r.epoch)
	default:
		r.gaps.Add(s.firstDeleted, s.key, r.epoch)
		if lostPages {
			s.leapTo(string(s.key))
		}
	}
}

// passDeletionsFor stops once it has spent so many steps.
func (s *scan) passDeletionsFor(budget int) {
	const askEvery, costOfLeap = 16, 32
	r := s.over
	passed := 0
	for ; budget > 0 && s.atDeletion(); budget-- {
		passed++
		beyond := ""
		if passed%askEvery == 0 {
			beyond = r.gaps.Beyond(s.key, r.epoch)
			r.gaps.Passed.Add(askEvery)
		}
		if beyond == "" {
			s.step()
			continue
		}
		budget -= costOfLeap
		s.leapTo(beyond)
	}
}

func (s *scan) leapTo(key string) {
	s.key = nil
	if key < string(s.end) {
		s.start = append(s.start[:0], key...)
		s.open()
		s.step()
	}
}

// step moves to the next row or deletion.
func (s *scan) step() {
	if s.recentSpent {
		s.recent.Advance()
	}
	if s.storedSpent {
		s.inStore = s.stored.Next()
	}
	s.recentSpent = s.recent.Key != nil
	s.storedSpent = s.inStore
	if s.recentSpent && s.storedSpent {
		order := bytes.Compare(s.recent.Key, s.stored.Key)
		s.recentSpent = order <= 0
		s.storedSpent = order >= 0
	}
	switch {
	case s.stored.Stalled():
		s.key = nil
	case s.recentSpent:
		s.key = s.recent.Key
		s.value = s.recent.Value
	case s.storedSpent:
		s.key = s.stored.Key
		s.value = s.stored.Value
	default:
		s.key = nil
	}
}

// tail returns what follows the first number of the present row's key.
func (s *scan) tail() field.Reader { return s.key[field.OwnerBytes:] }

// place is a name in a directory.
type place struct {
	parent uint64
	name   string
}

// backlinkAfter returns a file's first backlink after a place, or the zero place.
func (r *rows) backlinkAfter(inode uint64, after place) place {
	s := r.scanFrom(0, r.longKey(field.Backlinks, inode, after.parent, after.name), true, 1)
	if s.key == nil {
		return place{}
	}
	tail := s.tail()
	return place{tail.Be64(), tail.Rest()}
}

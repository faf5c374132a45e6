package bolt

import "sync/atomic"

// A tick counts the rounds that a machine has finished. What is read from tick
// t on stays true until a change is stamped with a later tick.
type tick uint64

const stampCount = 512 << 10

// stamps say when records last changed. Records share stamps, so a record may
// seem to have changed when it has not, but never the reverse.
type stamps struct {
	finished atomic.Uint64
	_        [64]byte
	changed  [stampCount]atomic.Uint32 // by secretHash: the low half of a tick
}

func (s *stamps) now() tick { return tick(s.finished.Load()) }

// next is the tick of the changes that are being made.
func (s *stamps) next() tick { return s.now() + 1 }

func (s *stamps) finishRound() { s.finished.Add(1) }

func (s *stamps) note(hash uint64) { s.changed[hash%stampCount].Store(uint32(s.next())) }

func (s *stamps) warm(hash uint64) { warm(&s.changed[hash%stampCount]) }

// of returns the latest tick that a record's stamp can stand for.
func (s *stamps) of(hash uint64) tick {
	stamp := s.changed[hash%stampCount].Load()
	next := s.next()
	return next - tick(uint32(next)-stamp)
}

// ofInode also covers the inode's entries and xattrs, since a write that changes
// one of those puts the inode too.
func (s *stamps) ofInode(number uint64) tick { return s.of(number) }

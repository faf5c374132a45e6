package bolt

import "sync/atomic"

// A tick counts the rounds that a machine has finished. What is read from tick
// t on stays true until a change is stamped with a later tick.
type tick uint64

const (
	keyStamps   = 16 << 10  // for hints, which last milliseconds: few, so they stay near the processor
	inodeStamps = 512 << 10 // for pages, which last many seconds
)

// stamps say when records last changed. Records share stamps, so a record may
// seem to have changed when it has not, but never the reverse.
type stamps struct {
	finished atomic.Uint64
	_        [64]byte
	keys     [keyStamps]uint32 // by hash; Prefetch may not use these
	inodes   [inodeStamps]atomic.Uint32
}

func (s *stamps) now() tick { return tick(s.finished.Load()) }

// next is the tick of the changes that are being made.
func (s *stamps) next() tick { return s.now() + 1 }

func (s *stamps) finishRound() { s.finished.Add(1) }

func (s *stamps) note(key []byte, hash uint64) {
	s.keys[hash%keyStamps] = uint32(s.next())
	if key[0] == tableInode {
		s.inodes[keyNumber(key)%inodeStamps].Store(uint32(s.next()))
	}
}

func (s *stamps) keyChanged(hash uint32, since tick) bool {
	return s.isLater(s.keys[hash%keyStamps], since)
}

func (s *stamps) inodeChanged(number uint64, since tick) bool {
	return s.isLater(s.inodes[number%inodeStamps].Load(), since)
}

// isLater reports whether a stamp, which is the low half of a tick, can stand
// for one after since.
func (s *stamps) isLater(stamp uint32, since tick) bool {
	return tick(stamp-uint32(since)-1) < s.next()-since
}

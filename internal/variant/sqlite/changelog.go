package sqlite

import "sync/atomic"

// coarseCells is few enough to stay in the processor's cache.
const coarseCells = 1 << 12

// changeLog remembers when inodes last changed, as pins, so that what is derived
// from them can be checked when it is used rather than hunted down when they
// change. Inodes share cells by their low bits, so it errs towards saying that one
// has changed. A question about the last few rounds seldom gets as far as fine.
type changeLog struct {
	coarse, fine []atomic.Uint64 // their lengths are powers of two
	_            [64]byte        // keeps latest off the cache line of the slices
	latest       atomic.Uint64
	_            [64]byte
}

func (l *changeLog) take(r *region, fineCells int) {
	l.coarse, l.fine = takeValues[atomic.Uint64](r, coarseCells), takeValues[atomic.Uint64](r, fineCells)
}

func (l *changeLog) fineCell(inode uint64) *atomic.Uint64 {
	return &l.fine[inode&uint64(len(l.fine)-1)]
}

func (l *changeLog) note(inode, pin uint64) {
	l.fineCell(inode).Store(pin)
	l.coarse[inode%coarseCells].Store(pin)
	if l.latest.Load() != pin {
		l.latest.Store(pin)
	}
}

func (l *changeLog) quietSince(pin uint64) bool { return l.latest.Load() <= pin }

func (l *changeLog) changedSince(inode, pin uint64) bool {
	return l.coarse[inode%coarseCells].Load() > pin && l.fineCell(inode).Load() > pin
}

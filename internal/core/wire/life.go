package wire

import "time"

const (
	// LeastLife is below the number of every life that `begin` starts, and above every term that a cell reaches by elections.
	LeastLife = 1 << 32
	// lifeTerms is more terms than a life goes through. A log gains at most one a millisecond, so a right clock needs no such step.
	lifeTerms = 1 << 22
)

// LifeAfter returns the number of a new life that follows the latest known one, whatever the clocks said then or say now.
// The time only serves to pass the lives that nobody at hand knows of.
func LifeAfter(latest uint64, now time.Time) uint64 {
	millis := uint64(max(now.UnixMilli(), 0))
	if millis > latest {
		return millis
	}
	return latest + lifeTerms
}

// Life returns that of the log which the state is from.
func (s *State) Life() *Life {
	return &Life{At: max(s.GetBeganAt(), s.GetRecoveredAt()), BeganAt: s.GetBeganAt(), RecoveredThrough: s.GetRecoveredThrough()}
}

// Disowns reports whether a store of another life is no ancestor of this one's, since the cell has begun empty between them.
func (l *Life) Disowns(store *Life) bool {
	return store != nil && store.At < l.GetAt() && store.BeganAt != l.GetBeganAt()
}

// GaveUp reports whether a checkpoint is from before the recovery that started this life, and beyond what that took over.
func (l *Life) GaveUp(c *Certificate) bool {
	isRecovered := l.GetAt() > l.GetBeganAt()
	return isRecovered && c.GetRound() > l.RecoveredThrough && time.Unix(0, c.WallTime).Before(time.UnixMilli(int64(l.At)))
}

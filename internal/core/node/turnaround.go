package node

import "time"

const (
	// A turnaround follows about the last turnaroundBatches.
	turnaroundBatches = 64
	// No batch counts for more than longestTurnaround, so that a stall is soon forgotten.
	longestTurnaround = 50 * time.Millisecond
)

// Turnaround is how long batches have lately taken to be answered. To wait for a fuller batch saves processor time,
// which a cell that answers quickly does not lack. So a gap is only a part of that. See journal/a-beat-that-follows-the-cell.md.
type Turnaround struct {
	// spare is how far it is below the longest, at which it begins.
	spare time.Duration
}

// Note takes the time of one batch.
func (t *Turnaround) Note(took time.Duration) {
	t.spare += (longestTurnaround - min(max(took, 0), longestTurnaround) - t.spare) / turnaroundBatches
}

// Part returns one of so many equal parts.
func (t Turnaround) Part(parts int) time.Duration {
	return (longestTurnaround - t.spare) / time.Duration(parts)
}

package report

import "time"

// Moments has a bit for each millisecond of a second in which something happened.
type Moments [16]uint64

func (m *Moments) mark(at time.Duration) {
	ms := at.Milliseconds() % 1000
	m[ms/64] |= 1 << (ms % 64)
}

func (m *Moments) has(ms int) bool { return m[ms/64]&(1<<(ms%64)) != 0 }

func (m *Moments) add(other *Moments) {
	for i := range m {
		m[i] |= other[i]
	}
}

// longestGapMillis is the longest time from an arrival to the next answer of any
// kind, among those that lie within the first so many milliseconds. A pause in
// the load is thus no gap.
func (t Timeline) longestGapMillis(millis int) int {
	longest, gap := 0, 0
	for ms := range min(millis, 1000*len(t)) {
		switch s := &t[ms/1000]; {
		case s.Answers.has(ms % 1000):
			gap = 0
		case gap > 0 || s.Arrivals.has(ms%1000):
			gap++
			longest = max(longest, gap)
		}
	}
	return longest
}

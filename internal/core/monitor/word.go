package monitor

import (
	"slices"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/monitor/rejoin"
)

// wordDir holds a file from when a monitor takes an operator's word until a leader has answered for that.
const wordDir = "word"

// words says which monitors vote on an operator's word. A leader that one of them helps to elect must leap. The
// terms that they skip do not tell a leader so whose stale log ends within the gap or after it.
type words [rejoin.MaxMonitors + 1]bool

func (w *words) any() bool { return slices.Contains(w[:], true) }

func (m *Monitor) readWord() error {
	marks, err := m.env.Disk().List(wordDir)
	m.words[m.self()] = len(marks) > 0
	return err
}

// noteWord reaches the disk before the term in which this monitor can vote does.
func (m *Monitor) noteWord() {
	m.words[m.self()] = true
	m.replica.disk.Do(func() error { return disk.Touch(m.env.Disk(), wordDir+"/taken") }, nil)
}

// forgetWords follows a committed round of a term. If that is the present one, its leader has leapt, or needed no such vote.
func (m *Monitor) forgetWords(term uint64) {
	if !m.words.any() || term != m.replica.term() {
		return
	}
	if m.words[m.self()] {
		m.replica.disk.Do(func() error { return m.env.Disk().Remove(wordDir) }, nil)
	}
	m.words = words{}
}

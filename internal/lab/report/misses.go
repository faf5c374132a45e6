package report

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"ledgerline/meta"
)

// maxMisses bounds the list: the first few tell how the trouble began.
const maxMisses = 10

// Misses describes the first requests that got no voted answer, since a count
// cannot explain a rare one. It is safe for concurrent use.
type Misses struct {
	mu   sync.Mutex
	list []string
}

// Add notes a request that has just ended.
func (m *Misses) Add(op meta.Op, waited time.Duration, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.list) < maxMisses {
		m.list = append(m.list, fmt.Sprintf("%s %s, after %v: %v", time.Now().Format("15:04:05.000"), op, waited.Round(time.Millisecond), err))
	}
}

// List returns the descriptions, oldest first.
func (m *Misses) List() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.list)
}

package orders

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/confine"
)

// Announcer says once that the cluster is ready, when every cell is whole,
// and once each what confinement its executors lack.
type Announcer struct {
	To, Warnings io.Writer
	Line         string
	// Prepare, if not nil, is run on the whole cluster before the line is printed.
	Prepare func() error

	cells     int
	mu        sync.Mutex
	whole     map[string]bool
	once      sync.Once
	mentioned []string
}

func (a *Announcer) observe(cell *cluster.Cell, view *wire.View) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, member := range view.Members {
		needed, further := confine.Classify(member.Process.GetUnconfined())
		a.mentionOnce("warning: confinement that could not be applied:", needed)
		a.mentionOnce("further hardening not in use:", further)
	}
	if a.whole[cell.Name] = true; !view.Whole() || view.UnmendedLeap != 0 {
		delete(a.whole, cell.Name)
	}
	if len(a.whole) >= a.cells {
		a.once.Do(func() { go a.announce() })
	}
}

func (a *Announcer) mentionOnce(heading string, measures []string) {
	for _, measure := range measures {
		if !slices.Contains(a.mentioned, measure) {
			a.mentioned = append(a.mentioned, measure)
			fmt.Fprintln(a.Warnings, heading, measure)
		}
	}
}

func (a *Announcer) announce() {
	if a.Prepare != nil {
		err := a.Prepare()
		if err != nil {
			fmt.Fprintln(a.Warnings, "warning:", err)
		}
	}
	fmt.Fprintln(a.To, a.Line)
}

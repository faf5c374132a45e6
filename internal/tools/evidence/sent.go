package evidence

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"ledgerline/client/archive"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// ErrNotAsSent says that a receipt would not prove a deposit.
var ErrNotAsSent = errors.New("somebody has changed or removed it since it was deposited")

// Sent is what a deposit has put in place, by path below its top. Its receipt must show all of that.
type Sent struct {
	mu      sync.Mutex
	entries map[string]essence
}

// essence leaves out what a vault changes when it locks a file.
type essence struct {
	kind, digest, target string
	size                 uint64
}

func essenceOf(d *Deposited) essence {
	if d.Type == archive.TypeNames[meta.TypeDirectory] {
		return essence{kind: d.Type}
	}
	return essence{d.Type, d.Digest, d.Target, d.Size}
}

// Add is for archive.Deposit.Placed.
func (s *Sent) Add(below string, made *meta.Attr) {
	e := essenceOf(new(depositedOf(below, made)))
	e.target = strings.Clone(e.target) // it would keep its whole reply
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries == nil {
		s.entries = map[string]essence{}
	}
	s.entries[below] = e
}

// Compare returns a visitor for a receipt of the path top, and a function that then names each entry which that did not show as it was sent.
func (s *Sent) Compare(top string) (visit func(*Deposited), unproven func() error) {
	left := maps.Clone(s.entries)
	visit = func(d *Deposited) {
		rest, isWithin := strings.CutPrefix(d.Path, top)
		below := strings.TrimPrefix(rest, "/")
		if isWithin && left[below] == essenceOf(d) {
			delete(left, below)
		}
	}
	return visit, func() error {
		var all []error
		for _, below := range slices.Sorted(maps.Keys(left)) {
			all = append(all, walk.About(path.Join(top, below), ErrNotAsSent))
		}
		return errors.Join(all...)
	}
}

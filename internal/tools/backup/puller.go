package backup

import (
	"errors"
	"iter"

	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup/spill"
)

var errUnwanted = errors.New("no more changes are wanted")

// puller gives a sorter's changes one at a time. It must be stopped.
type puller struct {
	// If more is set, next is the first that has not been passed.
	next    record.Change
	more    bool
	failure error

	pull func() (record.Change, bool)
	stop func()
}

func newPuller(s *spill.Sorter) *puller {
	p := new(puller)
	p.pull, p.stop = iter.Pull(func(yield func(record.Change) bool) {
		p.failure = s.Each(func(c record.Change) error {
			if !yield(c) {
				return errUnwanted
			}
			return nil
		})
	})
	p.pass()
	return p
}

func (p *puller) pass() { p.next, p.more = p.pull() }

package client

import (
	"context"
	"errors"
	"fmt"

	"ledgerline/meta"
)

// partlyDone is the error of a write in several steps, of which some may have taken effect and another has failed.
// That failure's own code would say that nothing has happened, so only its text is kept.
func partlyDone(failure error) error {
	if failure == nil {
		return nil
	}
	if errors.Is(failure, errRival) { // no repetition gets past that, so the caller must be able to tell
		return fmt.Errorf("%w: it was done in part: %w", meta.OutcomeUnknown, failure)
	}
	return fmt.Errorf("%w: it may have been done in part: %v", meta.OutcomeUnknown, failure)
}

// progress gathers the outcomes of the steps of a write to several cells.
type progress struct {
	failures []error
	// mayHaveActed says that a step has taken effect, or may have.
	mayHaveActed bool
}

func (p *progress) note(in *cell, err error) {
	p.mayHaveActed = p.mayHaveActed || err == nil || errors.Is(err, meta.OutcomeUnknown)
	if err != nil {
		p.failures = append(p.failures, fmt.Errorf("%w (in %s)", err, in.gateways.cell))
	}
}

// err tells the truth about the write as a whole.
func (p *progress) err() error {
	if p.mayHaveActed {
		return partlyDone(errors.Join(p.failures...))
	}
	return errors.Join(p.failures...)
}

// everyCell yields the cells in order, with those that a gateway tells of meanwhile.
func (c *Client) everyCell(yield func(*cell) bool) {
	for i := 0; i < len(c.cells()); i++ {
		if !yield(c.cells()[i]) {
			return
		}
	}
}

// tellEveryCell sends each cell a write that does no harm if it is repeated. It needs
// no session, so it works when there are none to be had. A cell that fails stops no other.
func (c *Client) tellEveryCell(ctx context.Context, request *meta.Request) error {
	var steps progress
	for cell := range c.everyCell {
		for more := true; more; {
			reply, err := cell.do(ctx, nil, request)
			steps.note(cell, err)
			more = err == nil && reply.More
		}
	}
	return steps.err()
}

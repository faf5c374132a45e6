package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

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

const (
	// turnXattr is the attribute of the first root by which those who change a setting notice each other.
	turnXattr = "trusted.ledgerline.turn"
	// One who was disturbed rests for a random time, whose bound doubles between these.
	shortestSettingRest = 10 * time.Millisecond
	longestSettingRest  = 2 * time.Second
)

// setInEveryCell is tellEveryCell for a setting that must be alike everywhere. Another client's change may overtake this one
// on its way. So it writes to all cells again, until a whole pass has been made in which it was the last to begin.
func (c *Client) setInEveryCell(ctx context.Context, request *meta.Request) error {
	if len(c.cells()) == 1 {
		return c.tellEveryCell(ctx, request)
	}
	isUndisturbed, err := c.passSetting(ctx, request)
	for rest := shortestSettingRest; err == nil && !isUndisturbed; rest = min(2*rest, longestSettingRest) {
		if !sleep(ctx, rand.N(rest)) {
			return partlyDone(ctx.Err())
		}
		isUndisturbed, err = c.passSetting(ctx, request)
		err = partlyDone(err)
	}
	return err
}

// passSetting makes one such pass.
func (c *Client) passSetting(ctx context.Context, request *meta.Request) (isUndisturbed bool, _ error) {
	first := c.cells()[0]
	if request.Op == meta.OpSetGauge {
		// The first cell shows this setting, so even a writer that takes no turn is noticed.
		err := c.tellEveryCell(ctx, request)
		if err != nil {
			return false, err
		}
		gauges, err := c.Gauges(ctx, first.index)
		return err == nil && gauges.Span == request.Size, partlyDone(err)
	}
	turn := fmt.Sprintf("%016x", rand.Uint64())
	_, unnoticed := first.do(ctx, nil, &meta.Request{Op: meta.OpSetXattr, Name: turnXattr, Value: turn})
	err := cmp.Or(c.tellEveryCell(ctx, request), partlyDone(unnoticed))
	if err != nil {
		return false, err
	}
	last, err := valueOf(first.do(ctx, nil, &meta.Request{Op: meta.OpGetXattr, Name: turnXattr}))
	return last == turn, partlyDone(err)
}

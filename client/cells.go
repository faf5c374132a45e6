package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/meta"
)

// cells returns the client's cells, in the order of their indexes.
func (c *Client) cells() []*cell { return *c.known.Load() }

func (c *Client) cell(index int) (*cell, error) {
	if cells := c.cells(); index < len(cells) {
		return cells[index], nil
	}
	return nil, fmt.Errorf("%w: this client knows of only %d cells", ErrUnreachable, len(c.cells()))
}

func (c *Client) cellNamed(name string) (*cell, error) {
	for _, cell := range c.cells() {
		if cell.gateways.cell == name {
			return cell, nil
		}
	}
	return nil, fmt.Errorf("%w: there is no cell %q", meta.Invalid, name)
}

// learn connects to the cells of a list that the client does not have yet.
// Cells are only ever added, and at the end.
func (c *Client) learn(listed []CellConfig) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cells := slices.Clone(c.cells())
	if c.closed || len(listed) <= len(cells) {
		return
	}
	old := len(cells)
	for _, config := range listed[old:] {
		cells = append(cells, newCell(c, len(cells), config.gateways(c.identity, c.preferred)))
	}
	c.known.Store(&cells)
	for _, cell := range cells[old:] {
		go cell.run()
	}
}

// cellsIn reads the list that a gateway sends as api.KindCells.
func cellsIn(list string) (cells []CellConfig) {
	for line := range strings.Lines(list) {
		name, addresses, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		cells = append(cells, CellConfig{Name: name, Gateways: strings.Split(addresses, " ")})
	}
	return cells
}

// answer is what one cell said.
type answer struct {
	cell  *cell
	reply *meta.Reply
	err   error
}

// askAll sends a read to every cell. The channel yields each one's answer, and is then closed.
func (c *Client) askAll(ctx context.Context, request *meta.Request) <-chan answer {
	cells := c.cells()
	answers, relayed := make(chan answer, len(cells)), make(chan answer, len(cells))
	for _, cell := range cells {
		go func() {
			reply, err := cell.do(ctx, nil, request)
			answers <- answer{cell, reply, err}
		}()
	}
	go func() {
		defer close(relayed)
		for range cells {
			relayed <- <-answers
		}
	}()
	return relayed
}

// hedgeAfter is how long a cell has to answer before the others are asked too.
const hedgeAfter = 250 * time.Millisecond

// headStart is hedgeAfter, or next to nothing for a cell that is known to be in trouble.
func (c *cell) headStart() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link == nil && c.dialError != nil || c.trouble >= lastingTrouble {
		return time.Millisecond
	}
	return hedgeAfter
}

// untilDown is how much longer a cell may leave calls unanswered before it counts as down.
// That leaves a call a quarter of its patience for another cell.
func (c *cell) untilDown() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	unserved, least := c.trouble, time.Duration(0)
	if c.link == nil {
		unserved = now() - c.unlinkedAt
	} else if !c.link.isSilent() {
		least = hedgeAfter // it may be back
	}
	return max(min(c.patience, defaultPatience)*3/4-unserved, least)
}

// hedge returns the answer of first. But if that is slow or refused, it settles
// for the first answer to a read, from any cell, that suffices.
func (c *Client) hedge(ctx context.Context, first func(context.Context) answer, read *meta.Request, suffices func(answer) bool) answer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	awaited := make(chan answer, 1)
	go func() { awaited <- first(ctx) }()
	var best answer
	select {
	case best = <-awaited:
		if awaited = nil; !isRefusal(best.err) {
			return best
		}
	case <-time.After(c.cells()[0].headStart()):
	}
	for others := c.askAll(ctx, read); others != nil || awaited != nil; {
		select {
		case best = <-awaited:
			if awaited = nil; !isRefusal(best.err) {
				return best
			}
		case other, more := <-others:
			if !more {
				others = nil
			} else if suffices(other) {
				return other
			}
		}
	}
	return answer{err: cmp.Or(ctx.Err(), best.err)}
}

package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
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

// learn adds the cells of a list that the client does not have yet. None is dialled until it is used.
// Cells are only ever added, and at the end.
func (c *Client) learn(listed []CellConfig) {
	c.mu.Lock()
	defer c.mu.Unlock()
	cells := slices.Clone(c.cells())
	if c.closed || len(listed) <= len(cells) {
		return
	}
	for _, config := range listed[len(cells):] {
		cells = append(cells, newCell(c, len(cells), config.gateways(c.identity, c.preferred)))
	}
	c.known.Store(&cells)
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
	return c.askSome(ctx, request, allCells)
}

// cellChooser picks the cells to ask. It may wait.
type cellChooser func(context.Context, []*cell) []*cell

func allCells(_ context.Context, cells []*cell) []*cell { return cells }

// askSome is askAll for the cells that are chosen.
func (c *Client) askSome(ctx context.Context, request *meta.Request, choose cellChooser) <-chan answer {
	cells := c.cells()
	answers := make(chan answer, len(cells))
	go func() {
		defer close(answers)
		var asking sync.WaitGroup
		for _, cell := range choose(ctx, cells) {
			asking.Go(func() {
				reply, err := cell.do(ctx, nil, request)
				answers <- answer{cell, reply, err}
			})
		}
		asking.Wait()
	}()
	return answers
}

// hedgeAfter is how long a cell has to answer before the others are asked too.
const hedgeAfter = 250 * time.Millisecond

// headStart is hedgeAfter, or next to nothing for a cell that is known to be in trouble.
func (c *cell) headStart() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	usual := c.client.siblings.headStart
	if c.link == nil && (c.dialError != nil || c.awake && now()-c.unlinkedAt >= usual) || c.trouble >= lastingTrouble {
		return time.Millisecond
	}
	return usual
}

// untilDown is how much longer a cell may leave calls unanswered before it counts as down.
// That leaves a call a quarter of its patience for another cell.
func (c *cell) untilDown() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	unserved, least := c.trouble, time.Duration(0)
	switch {
	case !c.awake:
	case c.link == nil:
		unserved = now() - c.unlinkedAt
	case !c.link.isSilent():
		least = hedgeAfter // it may be back
	}
	return max(min(c.patience, defaultPatience)*3/4-unserved, least)
}

// hedge returns the answer of first, which begins in the given cell. But if that is slow or refused,
// it settles for the first answer to a read, from any cell that is chosen, that suffices.
func (c *Client) hedge(ctx context.Context, begins *cell, first func(context.Context) answer, read *meta.Request, choose cellChooser, suffices func(answer) bool) answer {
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
	case <-time.After(begins.headStart()):
	}
	for others := c.askSome(ctx, read, choose); others != nil || awaited != nil; {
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

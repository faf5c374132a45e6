package client

import (
	"context"
	"iter"
	"slices"

	"ledgerline/meta"
)

// ListRootOf yields all that one cell's own root holds above a name, forwards and strays included. It needs no other cell, and ends after an error.
func (c *Client) ListRootOf(ctx context.Context, cell int, above string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		k, err := c.cell(cell)
		for after := above; err == nil; {
			var reply *meta.Reply
			reply, err = k.do(ctx, nil, &meta.Request{Op: meta.OpList, Name: after})
			if err != nil {
				break
			}
			if !yieldPage(reply, yield) {
				return
			}
			after = reply.Page.Last
		}
		yield(Entry{}, err)
	}
}

// HomeOf returns the cell that has a top-level name, or in which it would be made.
func (b *Bulk) HomeOf(ctx context.Context, name string) (cell int, err error) {
	err = b.amongCells(ctx, func(ctx context.Context, t *trip) error {
		h, err := t.find(ctx, name)
		if err == nil {
			cell = h.cell.index
		}
		return err
	})
	return cell, err
}

// MakeVolumeTogether is DoTogether for the Mkdir of a top-level name, and writes to what it makes.
// That is made in the given cell, unless the caller may not bring the name there.
func (b *Bulk) MakeVolumeTogether(ctx context.Context, cell int, requests ...*meta.Request) []Outcome {
	home, err := b.client.cell(cell)
	if err == nil {
		err = b.amongCells(ctx, func(ctx context.Context, t *trip) error {
			from, err := t.vacancy(ctx, requests[0].Path)
			if err == nil {
				err = t.move(ctx, requests[0].Path, from, home)
			}
			if err == errKept {
				home, err = from, nil
			}
			return err
		})
	}
	var session *cellSession
	if err == nil {
		session, err = b.session.enter(ctx, home, requests[0])
	}
	if err != nil {
		return slices.Repeat([]Outcome{{Err: preliminary(err)}}, len(requests))
	}
	start := func(request *meta.Request, done func(*meta.Reply, error)) { home.start(session, request, done) }
	return b.together(ctx, start, requests...)
}

// amongCells takes a step about top-level names until no other client foils it. With one cell there is none to take.
func (b *Bulk) amongCells(ctx context.Context, step func(context.Context, *trip) error) error {
	if len(b.client.cells()) == 1 {
		return nil
	}
	return b.persist(ctx, 1, func() error {
		t := newTrip(b.client, b.session, new(meta.Request))
		_, err := t.inTime(ctx, func(ctx context.Context) (*meta.Reply, error) {
			for ctx.Err() == nil {
				err := step(ctx, t)
				if err != errAgain {
					return nil, err
				}
			}
			return nil, ctx.Err()
		})
		return err
	})
}

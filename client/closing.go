package client

import (
	"context"

	"ledgerline/meta"
)

// isPlainClose reports whether a request gives up its lease without being fenced by it.
func isPlainClose(r *meta.Request) bool { return r.Op == meta.OpClose && r.Flags&meta.AndSet == 0 }

// closesInTwoCells reports whether a request closes a handle in one cell, and gives up a lease in another. The session may be nil.
func (s *Session) closesInTwoCells(r *meta.Request) bool {
	return s != nil && isPlainClose(r) && r.Lease != 0 && meta.CellOf(r.Lease) != s.client.cellByNumber(s, r)
}

// closeAndRelease sends such a request. Like one cell, it ignores a lease that is not the session's.
func (t *trip) closeAndRelease(ctx context.Context, in *cell) (*meta.Reply, error) {
	reply, err := t.send(ctx, in, t.Request)
	holder := t.session.sessionAt(meta.CellOf(t.Lease))
	if err != nil || holder == nil {
		return reply, err
	}
	_, err = holder.cell.doWith(ctx, nil, holder, &meta.Request{Op: meta.OpRelease, Lease: t.Lease, As: t.As})
	if err != nil && err != meta.LeaseLost && err != meta.SessionEnded {
		return nil, partlyDone(err)
	}
	return reply, nil
}

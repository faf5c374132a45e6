package gateway

import (
	"errors"
	"fmt"
	"slices"

	"ledgerline/api"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

var errAmbiguousCursor = fmt.Errorf("%w: a cursor from before the switch to rules 6 does not say which directory it is of; "+
	"give the watched directory's inode as at, and no path", meta.CursorExpired)

// withLoss tells a reader who has a cursor that a feed has taken its unread events with it. The code stays as it is.
func withLoss(err error, cursor uint64) error {
	cause := api.CodeError(err)
	hasEnded := errors.Is(cause, meta.NotFound) || errors.Is(cause, meta.Invalid)
	if cursor == 0 || !hasEnded {
		return err
	}
	return api.StatusError(meta.FeedEnded(cause, cursor))
}

func requestIn(who *identity, r voter.Request) *meta.Request {
	request := new(meta.Request)
	_ = request.Decode(string(r.Call[len(who.encoded):])) // it has passed check
	return request
}

// withLocalCursors translates a request's cursor, and those of its reply. No executor knows which cell it is in,
// so a cursor would otherwise name events in another cell too, whose volume may be renamed to the watched path.
func (g *gateway) withLocalCursors(who *identity, r voter.Request) voter.Request {
	if g.cellIndex == 0 || r.Op != meta.OpWatch && r.Op != meta.OpChanges {
		return r
	}
	request := requestIn(who, r)
	request.Cursor = meta.LocalCursor(g.cellIndex, request.Cursor)
	r.Call = request.Append(slices.Clone(who.encoded))
	r.To = cursorsInCell{g.cellIndex, r.To}
	return r
}

type cursorsInCell struct {
	cell int
	to   voter.Recipient
}

// Deliver implements voter.Recipient.
func (c cursorsInCell) Deliver(tag uint64, reply []byte) {
	c.to.Deliver(tag, meta.WithCursorsInCell(c.cell, reply))
}

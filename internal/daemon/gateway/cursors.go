package gateway

import (
	"errors"
	"fmt"
	"strings"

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

var errCursorOfAnotherCell = fmt.Errorf("%w: the cursor may be of a directory in another cell; "+
	"give the watched directory's inode as at, and no path", meta.CursorExpired)

// mayMistakeCursor reports whether a request has a path, and a cursor that may be from a time when that led to another cell.
func (g *gateway) mayMistakeCursor(request *meta.Request) bool {
	return len(g.cells()) > 1 && strings.Trim(request.Path, "/") != "" && meta.MayBeOfAnotherCell(g.cellIndex, request.Cursor)
}

// WithLocalCursors implements intake.Client. No executor knows which cell it is in,
// so a cursor would otherwise name events in another cell too, whose volume may be renamed to the watched path.
func (who *identity) WithLocalCursors(r voter.Request) voter.Request {
	g := who.gateway
	if len(g.cells()) < 2 {
		return r
	}
	request := who.conn.RequestIn(r)
	if g.mayMistakeCursor(request) {
		request.Cursor = meta.NoCursor // the cell is still asked, since the path may lead on to another
	} else {
		request.Cursor = meta.LocalCursor(g.cellIndex, request.Cursor)
	}
	r.Call = who.conn.CallFor(request, nil).Call
	r.To = cursorsInCell{g.cellIndex, r.To}
	return r
}

type cursorsInCell struct {
	cell int
	to   voter.Recipient
}

// Deliver implements voter.Recipient.
func (c cursorsInCell) Deliver(tag uint64, reply []byte) {
	c.to.Deliver(tag, meta.WithCursors(reply, func(cursor uint64) uint64 { return meta.CursorInCell(c.cell, cursor) }))
}

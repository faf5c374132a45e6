package gateway

import (
	"fmt"
	"slices"

	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

var errAmbiguousCursor = fmt.Errorf("%w: a cursor from before the switch to rules 6 does not say which directory it is of; "+
	"give the watched directory's inode as at, and no path", meta.CursorExpired)

// refusesCursor waits for the switch, since under rules 5 no cursor says more.
func (g *gateway) refusesCursor(request *meta.Request) bool {
	return g.cursorsHaveSlots.Load() && request.HasAmbiguousCursor()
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

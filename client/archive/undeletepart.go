package archive

import (
	"context"
	"errors"
	"fmt"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// What was only a part of a deposit comes back as one, and is named. See journal/undelete-and-parts.md.

var (
	errStillAPart = fmt.Errorf("%w; it is back as a part, which its vault does not lock", ErrPart)
	errOnlyAPart  = fmt.Errorf("%w; it is back, but outside a vault nothing shows that it is unfinished", ErrPart)
)

// WasPart reports whether a record is of a deposit that its writer had not finished.
// One that was removed while it was open may have been kept from settling by that alone.
func WasPart(t *meta.Trashed) bool {
	return t.IsPart || t.InVault && t.MakesOrphan() && !t.IsFinished
}

// isPart is WasPart for a state that may be that of a live file.
func (u *undeleter) isPart(state *trashed, e *walk.Entry) (bool, error) {
	if !state.isMadeUp {
		return WasPart(state.Trashed), nil
	}
	return IsPart(u.ctx, u.bulk, liveEntry(e))
}

// aboutPart says what has become of a part that is back.
func aboutPart(inVault bool) error {
	if inVault {
		return errStillAPart
	}
	return errOnlyAPart
}

// nameEarlierPart has a part named that an earlier run has brought back, since that may have been killed before it could say so.
// One that has been finished since, or another file with the same contents, is passed over.
func (u *undeleter) nameEarlierPart(ctx context.Context, e *walk.Entry) error {
	p := pastOf(e)
	if !u.inPlace || !p.isBack || !WasPart(p.bearer.Trashed) || p.live.Atime != p.bearer.Attr.Atime || p.live.Mtime != p.bearer.Attr.Mtime {
		return nil
	}
	d, err := depositOf(ctx, u.bulk, liveEntry(e))
	switch {
	case client.IsOutage(err):
		return err
	case errors.Is(err, meta.NotFound):
	case d.isPart || d.vault.Inode == 0:
		p.passedOver = aboutPart(d.isPart)
	}
	return nil
}

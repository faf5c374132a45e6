package gateway

import (
	"fmt"

	"ledgerline/meta"
)

// localized returns a typed request in its cell's own numbers. Typed replies have the cluster's, as the Go client's do,
// so that all programs agree on inodes and fencing tokens. A number with no index passes, since an older gateway may have given it.
func (g *gateway) localized(request meta.Request) (*meta.Request, error) {
	for _, number := range [...]uint64{request.Session, request.At, request.ToAt, request.IfInode, request.IfVersion, request.IfTarget, request.IfTargetVersion, request.Lease} {
		if cell := meta.CellOf(number); cell != 0 && cell != g.cellIndex {
			return nil, fmt.Errorf("%w: %d is a number of another cell", meta.CrossVolume, number)
		}
	}
	request.Localize()
	return &request, nil
}

package gateway

import (
	"fmt"

	"ledgerline/meta"
)

// localized returns a request of gRPC in its cell's own numbers. The replies have the cluster's, as the Go client's do,
// so that all programs agree on inodes and fencing tokens. A number with no index passes, since an older gateway may have given it.
func (g *gateway) localized(request meta.Request) (*meta.Request, error) {
	numbers := []uint64{request.Session, request.At, request.ToAt, request.IfInode, request.IfVersion, request.IfTarget, request.IfTargetVersion, request.Lease, request.Cached}
	if request.Op.IsCaching() && request.Op != meta.OpCache && request.Check() == nil {
		leases := meta.NumbersIn(request.Value)
		numbers = append(numbers, leases...)
		for i := range leases {
			leases[i] &= meta.MaxNumber
		}
		request.Value = meta.NumberList(leases...)
	}
	for _, number := range numbers {
		if cell := meta.CellOf(number); cell != 0 && cell != g.cellIndex {
			return nil, fmt.Errorf("%w: %d is a number of another cell", meta.CrossVolume, number)
		}
	}
	request.Localize()
	return &request, nil
}

// hasClusterNumbers is false for a bare pipeline, whose client translates the numbers itself.
func (p *pipeline) hasClusterNumbers() bool { return p.bare == nil && len(p.gateway.cells()) > 1 }

// localized is gateway.localized for a request's bytes.
func (p *pipeline) localized(encoded []byte) ([]byte, error) {
	if !p.hasClusterNumbers() {
		return encoded, nil
	}
	var request meta.Request
	if request.Decode(string(encoded)) != nil {
		return encoded, nil // the check refuses it
	}
	local, err := p.gateway.localized(request)
	if err != nil {
		return nil, err
	}
	return local.Append(nil), nil
}

// numbersCell is the index that the numbers of its replies get.
func (p *pipeline) numbersCell() int {
	if p.hasClusterNumbers() {
		return p.gateway.cellIndex
	}
	return 0
}

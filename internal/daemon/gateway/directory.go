package gateway

import (
	"context"
	"slices"

	"ledgerline/api"
)

// cells returns the latest values of api.CellsHeader. Their number never changes: a gateway restarts for a new cell.
func (g *gateway) cells() []string {
	cells := g.directory.Load()
	if cells == nil {
		return nil
	}
	return *cells
}

// followDirectory passes each change of the gateways' addresses on to the clients that are connected.
// One that heard of it only at its next handshake might by then know of no gateway that runs.
func (g *gateway) followDirectory(ctx context.Context, updates <-chan []string) {
	for {
		var cells []string
		select {
		case cells = <-updates:
		case <-ctx.Done():
			return
		}
		old := g.cells()
		if len(cells) < len(old) || slices.Equal(cells[:len(old)], old) {
			continue
		}
		g.directory.Store(new(cells[:len(old)]))
		for _, lane := range g.lanes.all {
			for _, b := range lane.everyone() {
				b.retellCells()
			}
		}
	}
}

func (b *bare) tellCells(cells []string) {
	var list []byte
	for _, cell := range cells {
		list = append(append(list, cell...), '\n')
	}
	b.write(api.KindCells, list)
}

func (b *bare) retellCells() {
	b.tellCells(b.gateway.cells())
	b.wake()
}

package planner

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/meta"
)

// Shape is the nodes of a cluster. The counts are for each cell.
type Shape struct {
	Cells    int `toml:"cells"`
	Gateways int `toml:"gateways"`
	Standbys int `toml:"standbys"`
	// Variants are dealt to the executors in turn.
	Variants []string `toml:"variants"`
}

// maxOfAKind makes a mistyped count an error, before it exhausts the memory.
const maxOfAKind = 256

// Local lays a cluster out on one machine. It still needs its cells' settings,
// and ChoosePorts.
func Local(shape Shape) (*cluster.Layout, error) {
	return unplaced(shape.namedAsIn(nil), func(int) int { return cluster.MinMonitors })
}

// unplaced makes a layout of one machine, with so many monitors in each cell, by its index.
func unplaced(shape Shape, monitorsOf func(cell int) int) (*cluster.Layout, error) {
	if len(shape.Variants) == 0 {
		return nil, errors.New("a cell needs variants")
	}
	if shape.Cells > meta.MaxCells || max(shape.Gateways, shape.Standbys) > maxOfAKind {
		return nil, fmt.Errorf("a cluster has at most %d cells, each with at most %d gateways and as many standbys", meta.MaxCells, maxOfAKind)
	}
	machine := cluster.Machine{Name: "local", Warden: "w1"}
	l := &cluster.Layout{Version: cluster.Versions.Oldest, Secret: cryptorand.Text(), Machines: []cluster.Machine{machine}}
	for i := range shape.Cells {
		c := cluster.Cell{Name: cellName(i)}
		add := func(kind node.Kind, index int, variant string) {
			c.Nodes = append(c.Nodes, cluster.Node{ID: fmt.Sprintf("%c%d", kind[0], index+1), Kind: kind, Variant: variant, Machine: machine.Name})
		}
		for i := range monitorsOf(i) {
			add(node.Monitor, i, "")
		}
		for i := range shape.Gateways {
			add(node.Gateway, i, "")
		}
		for i := range wire.SeatCount + shape.Standbys {
			add(node.Executor, i, shape.Variants[i%len(shape.Variants)])
		}
		l.Cells = append(l.Cells, c)
	}
	return l, nil
}

func cellName(index int) string { return fmt.Sprint("cell-", index) }

// Grow adds cells like the first to a local layout, until it has so many. It
// then needs ChoosePorts.
func Grow(l *cluster.Layout, cells int) {
	for len(l.Cells) < cells {
		c := l.Cells[0]
		c.Name, c.Nodes, c.Imported = cellName(len(l.Cells)), slices.Clone(c.Nodes), false
		c.FirstLeaseMillis = 0
		c.Added = true
		for i := range c.Nodes {
			c.Nodes[i].Links, c.Nodes[i].Clients, c.Nodes[i].Metrics = "", "", ""
		}
		l.Cells = append(l.Cells, c)
	}
}

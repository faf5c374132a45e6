package warden

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"ledgerline/internal/cluster"
	"ledgerline/internal/link"
	"ledgerline/internal/node"
	"ledgerline/internal/pki"
	"ledgerline/internal/wire"
)

const reportEvery = 100 * time.Millisecond

// ward is the nodes of one cell on this machine, and the links to its monitors.
type ward struct {
	cell        *cluster.Cell
	described   node.Cell
	addresses   []link.Address
	directory   []string
	credentials *pki.Credentials
	log         *slog.Logger
	keepers     []*keeper
	observe     func(*cluster.Cell, *wire.View)
	// changed holds a value when the monitors should hear of a process at once.
	changed chan struct{}
	view    *wire.View
}

func (w *Warden) newWard(layout *cluster.Layout, cell *cluster.Cell, machine cluster.Machine, programs Programs, observe func(*cluster.Cell, *wire.View)) (*ward, error) {
	credentials, _, err := w.keyOf(machine.Identity(cell.Name))
	if err != nil {
		return nil, err
	}
	d := &ward{
		cell: cell, described: cell.Describe(), addresses: layout.Addresses(cell), directory: layout.Directory(), credentials: credentials,
		log: w.log.With("cell", cell.Name), observe: observe, changed: make(chan struct{}, 1),
	}
	for _, n := range cell.Nodes {
		if n.Machine != machine.Name {
			continue
		}
		k, err := newKeeper(w, d, n, programs)
		if err != nil {
			return nil, err
		}
		d.keepers = append(d.keepers, k)
	}
	return d, nil
}

func (d *ward) run(ctx context.Context) error {
	mesh, err := link.Start(ctx, d.credentials, nil, d.addresses, d.log)
	if err != nil {
		return err
	}
	defer mesh.Wait()
	var keeping sync.WaitGroup
	defer keeping.Wait()
	for _, k := range d.keepers {
		keeping.Go(func() { k.run(ctx) })
	}
	ticker := time.NewTicker(reportEvery)
	defer ticker.Stop()
	for {
		select {
		case <-mesh.Ready():
			mesh.Deliver(d)
		case <-ticker.C:
			d.report(mesh)
		case <-d.changed:
			d.report(mesh)
		case <-ctx.Done():
			return nil
		}
	}
}

func (d *ward) report(mesh *link.Mesh) {
	processes := new(wire.Processes)
	for _, k := range d.keepers {
		processes.Processes = append(processes.Processes, k.describe())
	}
	for _, monitor := range d.described.Monitors {
		mesh.Send(monitor, &wire.Message{Body: &wire.Message_Processes{Processes: processes}})
	}
}

// Link implements link.Receiver.
func (d *ward) Link(_ *node.Peer, up bool) {
	if up {
		signal(d.changed)
	}
}

// Receive implements link.Receiver. Sentences are committed and only ever
// rise, so even a deposed leader's are safe to carry out.
func (d *ward) Receive(_ *node.Peer, m *wire.Message) {
	view := m.GetView()
	for _, member := range view.GetMembers() {
		for _, k := range d.keepers {
			if k.node.ID == member.Id {
				k.sentence(member.Condemned, member.Dismissed)
			}
		}
	}
	if view != nil && view.Supersedes(d.view) {
		d.view = view
		d.observe(d.cell, view)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

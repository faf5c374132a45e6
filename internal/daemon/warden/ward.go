package warden

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/link"
	"ledgerline/internal/daemon/pki"
)

const reportEvery = 100 * time.Millisecond

// terms are what a layout says of one cell and one machine. They never change.
type terms struct {
	layout    *cluster.Layout
	cell      *cluster.Cell
	machine   cluster.Machine
	authority *pki.Authority
	described node.Cell
	linkPorts []uint16
	directory []string
	// superseded is closed once the ward has newer terms.
	superseded chan struct{}
}

func (o orders) termsOf(cell *cluster.Cell) *terms {
	return &terms{
		layout: o.layout, cell: cell, machine: o.machine, authority: o.authority, described: cell.Describe(),
		linkPorts: o.layout.LinkPorts(cell), directory: o.layout.Directory(), superseded: make(chan struct{}),
	}
}

func (t *terms) addressesFor(id string) []link.Address { return t.layout.Addresses(t.cell, id) }

// ward is the nodes of one cell on this machine, and the links to its monitors.
type ward struct {
	warden   *Warden
	name     string
	programs Programs
	log      *slog.Logger
	observe  func(*cluster.Cell, *wire.View)
	terms    atomic.Pointer[terms]
	// offers takes newer terms.
	offers chan *terms
	// changed holds a value when the monitors should hear of a process at once.
	changed chan struct{}

	// These belong to run.
	keepers []*keeper
	view    *wire.View
	// silence counts the ticks since a view came.
	silence int
}

func (w *Warden) newWard(t *terms, programs Programs, observe func(*cluster.Cell, *wire.View)) *ward {
	d := &ward{
		warden: w, name: t.cell.Name, programs: programs, log: w.log.With("cell", t.cell.Name),
		observe: observe, offers: make(chan *terms), changed: make(chan struct{}, 1),
	}
	d.terms.Store(t)
	return d
}

func (d *ward) run(ctx context.Context) error {
	defer d.release(func(*keeper) bool { return true })
	err := d.staff(ctx)
	for err == nil && ctx.Err() == nil {
		err = d.attend(ctx)
	}
	return err
}

// attend keeps links to the monitors until ctx ends or a rotation takes a step.
// Their key is on no disk, since a warden has no incarnation to remember.
func (d *ward) attend(ctx context.Context) error {
	first := d.terms.Load()
	credentials, err := first.authority.IssueNode(first.machine.Identity(d.name))
	if err != nil {
		return err
	}
	linked, unlink := context.WithCancel(ctx)
	defer unlink()
	mesh, err := link.Start(linked, credentials, nil, first.addressesFor(first.machine.Warden), d.log)
	if err != nil {
		return err
	}
	defer func() {
		unlink()
		mesh.Wait()
	}()
	ticker := time.NewTicker(reportEvery)
	defer ticker.Stop()
	for {
		select {
		case <-mesh.Ready():
			mesh.Deliver(d)
		case <-ticker.C:
			d.review()
			d.report(mesh)
		case <-d.changed:
			d.report(mesh)
		case t := <-d.offers:
			close(d.terms.Swap(t).superseded)
			mesh.Update(t.addressesFor(t.machine.Warden))
			if err := d.staff(ctx); err != nil {
				d.log.Error("cannot take a node on", "error", err) // no reason to stop the others
			}
			if t.authority.Trust().Series != credentials.Trust.Series {
				return nil
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// staff stops the nodes that have left the machine, and starts those that have
// come. It leaves the data of the former for the operator to remove.
func (d *ward) staff(ctx context.Context) (err error) {
	t := d.terms.Load()
	d.release(func(k *keeper) bool { return !slices.Contains(t.cell.Nodes, k.node) })
	for _, n := range t.cell.Nodes {
		if n.Machine != t.machine.Name || slices.ContainsFunc(d.keepers, func(k *keeper) bool { return k.node == n }) {
			continue
		}
		k, failure := newKeeper(d.warden, d, n, d.programs)
		if err = errors.Join(err, failure); failure == nil {
			k.begin(ctx)
			d.keepers = append(d.keepers, k)
		}
	}
	return err
}

// release ends the keepers that are not wanted, and their nodes.
func (d *ward) release(unwanted func(*keeper) bool) {
	d.keepers = slices.DeleteFunc(d.keepers, func(k *keeper) bool {
		if unwanted(k) {
			k.end()
		}
		return unwanted(k)
	})
}

// review goes by the view only while that is fresh.
func (d *ward) review() {
	view := d.view
	if d.silence++; d.silence >= turnTicks/2 {
		view = nil
	}
	for _, k := range d.keepers {
		k.review(view)
	}
}

func (d *ward) report(mesh *link.Mesh) {
	processes := new(wire.Processes)
	for _, k := range d.keepers {
		processes.Processes = append(processes.Processes, k.describe())
	}
	for _, monitor := range d.terms.Load().described.Monitors {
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
		d.view, d.silence = view, 0
		d.observe(d.terms.Load().cell, view)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

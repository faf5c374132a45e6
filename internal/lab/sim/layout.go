package sim

import (
	"slices"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Wardens go by layouts once a plot has given them folders (layout_test.go). Until then every node runs.

// authority signs the layouts.
var authority = key("authority:")

// cellFor returns what a site's warden tells it of the cell. A monitor keeps that up to date, so each gets a copy.
func (w *world) cellFor(s *site) *node.Cell {
	if !w.hasLayouts {
		return &w.cell
	}
	cell := w.cell
	cell.Authority = authority
	choice := s.machine.warden.choice
	if choice != nil {
		inForce := choice.InForce()
		cell.LayoutSerial = inForce.Serial
		cell.Gateways = slices.DeleteFunc(slices.Clone(cell.Gateways), func(id string) bool { return inForce.Node(id) == nil })
		cell.Executors = slices.DeleteFunc(slices.Clone(cell.Executors), func(e node.Member) bool { return inForce.Node(e.ID) == nil })
	}
	return &cell
}

func (s *site) generation() uint64 { return s.Incarnation / incarnation.Generation }

// places reports whether the layout in force has a node run here.
func (d *warden) places(s *site) bool {
	choice := d.site.choice
	if choice == nil {
		return true
	}
	n := choice.InForce().Node(s.ID)
	return n.GetMachine() == d.site.ID && n.Moves == s.generation() && (s.instance > 0 || choice.MayBegin(s.ID))
}

func (d *warden) hearLayout(monitor string) {
	if d.site.choice == nil {
		return
	}
	d.site.choice.Hear(d.site.reports, monitor, len(d.w.cell.Monitors))
	for _, s := range d.nodes {
		if !d.places(s) {
			d.w.storm.stop(s)
		}
	}
}

func (d *warden) withLayouts(p *wire.Processes, monitor string) *wire.Processes {
	if d.site.choice == nil {
		return p
	}
	for i, s := range d.nodes {
		if s.running != nil {
			p.Processes[i].Pid = 1 // without one, no node is ready for another to move
		}
	}
	p = &wire.Processes{AskedAt: p.AskedAt, Processes: p.Processes}
	d.site.choice.Tell(p, d.site.reports[monitor], nil)
	return p
}

// checkSingle is called as a site starts.
func (w *world) checkSingle(s *site) {
	for _, other := range w.sites {
		if other != s && other.ID == s.ID && other.generation() == s.generation() && other.instance > 0 && !w.replaces {
			w.violate(Single, "generation %d of %s has run on %s and on %s", s.generation(), s.ID, other.machine.warden.ID, s.machine.warden.ID)
		}
	}
}

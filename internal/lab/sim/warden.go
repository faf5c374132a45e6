package sim

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"time"

	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// As in package warden, whose rules this file follows.
const (
	reportEvery           = 100 * time.Millisecond
	infancy               = 5 * time.Second
	crashesForDamage      = 3
	diskFailuresForDamage = 35
	firstBackoff          = 50 * time.Millisecond
	lastBackoff           = 2 * time.Second
	leaderSilence         = 300 * time.Millisecond
	successorCheck        = 20 * time.Millisecond
)

// ward is what a warden knows of a node. It is lost with the machine's power.
type ward struct {
	exited, decommissioned, terminated uint64
	damaged                            bool
	crashes                            int
	waiting                            string
	note                               note
}

// note implements monitor.Note.
type note struct{ content []byte }

func (n *note) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(n.content).ReadAt(p, offset)
}

func (n *note) WriteAt(p []byte, offset int64) (int, error) {
	n.content = append(n.content[:offset], p...)
	return len(p), nil
}

// warden is the actor that keeps one machine's nodes running.
type warden struct {
	*process
	nodes []*site
}

func (w *world) boot(m *machine) {
	if m.warden.running == nil {
		w.spawn(m.warden)
	}
}

func newWarden(p *process) *warden {
	d := &warden{p, p.site.machine.nodes}
	p.site.reports = disposal.Reports{}
	for _, s := range d.nodes {
		s.ward = ward{}
		if s.aside != nil {
			s.decommissioned = s.aside.incarnation
		}
		d.startSoon(s, 0)
	}
	return d
}

func (d *warden) startSoon(s *site, backoff time.Duration) {
	d.after(backoff+d.w.between(time.Millisecond, 80*time.Millisecond), func() { d.start(s) })
}

func (d *warden) start(s *site) {
	if s.outages > 0 || !d.places(s) {
		d.startSoon(s, 0)
		return
	}
	if s.decommissioned >= s.Incarnation {
		vacated := d.vacate(s)
		if !vacated {
			d.startSoon(s, reportEvery)
			return
		}
		s.rekey(s.decommissioned + 1)
		s.rebuilding = true
		s.rebuilt = true
		s.damaged = false
		s.crashes = 0
	}
	s.instance = max(s.instance+1, s.terminated+1, uint64(max(d.w.now+s.machine.clockStep, 0).Milliseconds()))
	d.w.note(s.ID, "starts instance %d of incarnation %d", s.instance, s.Incarnation)
	d.w.checkSingle(s)
	d.w.spawn(s)
	p := s.running
	d.after(infancy, func() {
		if p != nil && !p.dead {
			s.damaged, s.crashes = false, 0
		}
	})
	d.report()
}

// mourn has a process's warden see it exit, and start the next.
func (w *world) mourn(p *process, err error) {
	s := p.site
	d := &warden{s.machine.warden.running, s.machine.nodes}
	d.after(w.about(time.Millisecond), func() {
		var backoff time.Duration
		if err != nil {
			s.crashes++
		}
		if s.crashes > 1 {
			backoff = min(firstBackoff<<min(s.crashes-2, 16), lastBackoff)
		}
		damaged := errors.Is(err, node.ErrDamaged)
		s.exited = p.instance
		s.damaged = s.damaged || s.Kind == node.Executor && (damaged || s.crashes >= w.crashesAllowed(s, err))
		if damaged && s.Kind == node.Monitor {
			s.disk = newDisk()
		}
		d.report()
		d.restart(s, backoff, w.now+wire.SuccessorsSecond)
	})
}

// restart lets a successor come first, up to a deadline.
func (d *warden) restart(s *site, backoff, deadline time.Duration) {
	isFresh := d.w.now-d.site.viewAt <= leaderSilence
	if s.Kind == node.Executor && isFresh && d.w.now < deadline && d.site.view.DelaysRestart(s.ID, s.instance) {
		d.after(successorCheck, func() { d.restart(s, backoff, deadline) })
		return
	}
	d.startSoon(s, backoff)
}

// crashesAllowed gives a full or failing disk as long to heal as a real warden does, which is longer than a storm.
// To decommission its store sooner is to lose that disk, so the storm does that only to those that it may lose.
func (w *world) crashesAllowed(s *site, err error) int {
	diskFailed := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EIO)
	mayBeLost := w.storm == nil || slices.Contains(w.storm.badDisks, s) || slices.Contains(w.storm.liars, s)
	if diskFailed && !mayBeLost {
		return diskFailuresForDamage
	}
	return crashesForDamage
}

func (d *warden) report() { d.reportAsOf(d.Now()) }

func (d *warden) reportAsOf(due time.Duration) {
	processes := &wire.Processes{AskedAt: int64(due)}
	for _, s := range d.nodes {
		process := &wire.Process{
			Id: s.ID, Machine: d.site.ID, Instance: s.instance, Exited: s.exited, Incarnation: s.Incarnation, Damaged: s.damaged, Waiting: s.waiting,
		}
		if s.aside != nil {
			process.SetAside = "aside"
		}
		processes.Processes = append(processes.Processes, process)
	}
	for _, monitor := range d.w.cell.Monitors {
		d.Send(monitor, &wire.Message{Body: &wire.Message_Processes{Processes: d.withLayouts(processes, monitor)}})
	}
}

// Receive carries out the directives that a majority of the monitors report.
func (d *warden) Receive(from *node.Peer, m *wire.Message) {
	if view := m.GetView(); view != nil {
		d.site.view, d.site.viewAt = view, d.w.now
	}
	report := m.GetDisposalReport()
	if report == nil {
		return
	}
	d.site.reports[from.ID] = report
	d.hearLayout(from.ID)
	cell := &disposal.Cell{Monitors: d.w.cell.Monitors}
	for _, s := range d.nodes {
		decommissioned, terminated := d.site.reports.Directive(cell, s.ID)
		if layout.HasLeft(s.Incarnation, decommissioned) {
			continue
		}
		s.decommissioned = max(s.decommissioned, decommissioned)
		s.terminated = max(s.terminated, terminated)
		if s.running != nil && (s.decommissioned >= s.Incarnation || s.terminated >= s.instance) {
			s.running.kill(nil)
		}
	}
}

func (d *warden) Tick() {
	d.deleteOldStores()
	d.reportAsOf(d.Now() - d.late)
}

func (d *warden) Link(*node.Peer, bool) { d.report() }
func (d *warden) Flush()                {}

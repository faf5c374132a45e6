package monitor

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// The log holds the cell's layouts as one chain, and wardens move nodes only by those. So two
// copies of the administrator's folder cannot start twins of a node (journal/committed-layouts.md).

// lostTicks is how long a machine may be silent before an alarm names it.
const lostTicks = 3 * node.Second

// offerTicks is how long an offer waits for the monitors that are to stay.
const offerTicks = 5 * node.Second

// moving is what a leader keeps of the layouts that have yet to take effect.
type moving struct {
	// refusal is why the cell would not survive the last that was offered, or nil.
	refusal   error
	refusedAt node.Ticks
	// proof is the first index of the log after the leader took its offer, and lapsesAt when it gives that offer up.
	proof    uint64
	lapsesAt node.Ticks
	// noticedAt is the index at which it found that a monitor's move lacks its succession, or 0.
	noticedAt uint64
}

// considerOffers has the next round carry the first layout that may follow the committed one, and that the cell would survive.
func (l *leader) considerOffers(offers []*wire.CellLayout) {
	if l.offer != nil || l.offeredIn > l.state.Round || l.cell.Authority == nil || !l.check.Passed() {
		return
	}
	for _, offer := range offers {
		// Anything follows a recovered log, which has no layout. A warden that was long away must not be the first.
		isOutdated := l.state.Layout == nil && offer.Serial < l.cell.LayoutSerial
		if offer.Cell != l.cell.Name || isOutdated || !layout.Succeeds(offer, l.state.Layout) {
			continue
		}
		if !l.cell.Authority.Verify(offer.Signed(), offer.Signature) {
			continue
		}
		if l.survives(offer) {
			l.offer = offer
			l.roundDue = true
			l.moving.proof, l.moving.lapsesAt = uint64(l.replica.tail.last.Index)+1, l.ticks+offerTicks
			return
		}
	}
}

// isInForce reports whether this monitor was started from a layout, which the log may lack.
func (l *leader) isInForce(offer *wire.CellLayout) bool { return offer.Serial <= l.cell.LayoutSerial }

// survives reports whether the cell would still serve, and lose no store that it may need. It keeps the reason of a refusal for the alarm.
func (l *leader) survives(offer *wire.CellLayout) bool {
	l.moving.refusal, l.moving.refusedAt = l.checkKeepsEvidence(offer), l.ticks
	if l.moving.refusal == nil && !l.isInForce(offer) {
		err := layout.CheckSurvives(l.state.Layout, offer, append(l.monitors(), l.control.View().Members...))
		if err != nil {
			l.moving.refusal = fmt.Errorf("%w: bring the others back, or run `ledgerline deploy --apply`", err)
		}
	}
	return l.moving.refusal == nil
}

// ripeOffer holds a monitor's move back until those that stay have taken an entry since it was offered. A machine that has
// lost its power looks ready for a while. A move committed then would get no succession, and no later layout could follow it.
func (l *leader) ripeOffer() *wire.CellLayout {
	leaving := l.unsucceededIn(l.offer)
	switch {
	case leaving == nil, l.state.Layout == nil, l.isInForce(l.offer):
	case l.ticks > l.moving.lapsesAt, !l.survives(l.offer):
		l.offer = nil
	case l.replica.stayingMajority(leaving, l.moving.proof) == nil:
		return nil
	}
	return l.offer
}

// layoutAlarms tells of a layout that is still being offered in vain, and of lost machines.
func (l *leader) layoutAlarms() []string {
	alarms := l.lostMachineAlarms()
	if l.moving.refusal != nil && l.ticks-l.moving.refusedAt < node.Second {
		alarms = append(alarms, fmt.Sprintf("a new layout waits, because %v", l.moving.refusal))
	}
	return alarms
}

// checkKeepsEvidence refuses a layout that takes away a store which may hold records that the others have lost,
// whether that is in use or was set aside. One on a lost machine may move, or the machine's other nodes could not.
func (l *leader) checkKeepsEvidence(offer *wire.CellLayout) error {
	for _, e := range l.cell.Executors {
		next := offer.Node(e.ID)
		goes := next == nil || l.census.HearsWardenOf(e.ID) && next.Machine != l.machineOf(e.ID)
		if goes && (l.state.Frozen(e.ID) || l.state.KeepsForDissent(e.ID) || l.state.HasTie()) {
			return fmt.Errorf("%s has a store that may be the only sound one: wait for the replays, "+
				"and if an alarm then asks you to choose a side, do so as docs/operating/ALERTS.md says", e.ID)
		}
	}
	return nil
}

// takeOffer returns the layout for the round that is being proposed, or nil.
func (l *leader) takeOffer() *wire.CellLayout {
	offer := l.ripeOffer()
	if offer == nil && !l.repeatedLayout && l.offeredIn <= l.state.Round {
		// A monitor's snapshots lack the layouts that it applied while it ran release 0.4.0.
		l.repeatedLayout = true
		return l.state.Layout
	}
	if offer != nil {
		l.env.Log().Info("recording a layout", "serial", offer.Serial)
		l.offer = nil
		l.offeredIn = l.nextRound()
	}
	return offer
}

// followLayout takes the cell's gateways, executors and machines from the committed layout.
func (m *Monitor) followLayout() {
	layout := m.state.Layout
	if layout == m.layout || layout == nil || layout.Serial < m.cell.LayoutSerial {
		return
	}
	// An executor that was removed stays a member until the judge has emptied its place.
	if slices.ContainsFunc(m.state.Seats, func(s *wire.Seat) bool { return !s.Empty() && layout.Node(s.Executor) == nil }) {
		return
	}
	next := *m.cell
	next.Gateways, next.Executors, next.MonitorMachines = nil, nil, map[string]string{}
	for _, n := range layout.Nodes {
		switch node.Kind(n.Kind) {
		case node.Monitor:
			next.MonitorMachines[n.Id] = n.Machine
		case node.Gateway:
			next.Gateways = append(next.Gateways, n.Id)
		case node.Executor:
			next.Executors = append(next.Executors, node.Member{ID: n.Id, Variant: n.Variant, Machine: n.Machine})
		}
		if m.layout.Node(n.Id).GetLinks() != n.Links {
			m.census.Expect(n.Id)
		}
	}
	sameID := func(a, b node.Member) bool { return a.ID == b.ID }
	if m.leader != nil && !(slices.Equal(next.Gateways, m.cell.Gateways) && slices.EqualFunc(next.Executors, m.cell.Executors, sameID)) {
		// A leader's soft state is made for one set of nodes.
		m.replica.startOver()
		m.stepDown()
	}
	m.layout = layout
	*m.cell = next
}

// describeLayout tells a warden of the committed layout, and of the nodes whose wardens are silent.
func (m *Monitor) describeLayout(report *wire.DisposalReport, asked *wire.Processes) {
	report.KeepsLayouts = m.state.Round > 0 || m.cell.Founded
	report.LayoutSerial = m.state.Layout.GetSerial()
	if !bytes.Equal(asked.LayoutSignature, m.state.Layout.GetSignature()) && m.unsucceeded() == nil {
		report.Layout = m.state.Layout
	}
	for _, n := range m.layout.GetNodes() {
		silence := m.census.Unwatched(n.Id)
		if silence >= node.Second {
			report.Silences = append(report.Silences, &wire.Silence{Node: n.Id, Machine: n.Machine, Millis: uint64(silence.Duration().Milliseconds())})
		}
	}
}

// lostMachineAlarms names each machine of which neither the warden nor any node is heard.
func (l *leader) lostMachineAlarms() (alarms []string) {
	ids := l.nodeIDs()
	heard := func(id string) bool {
		return id == l.env.Self().ID || l.census.Of(id).Linked || l.census.Unwatched(id) < lostTicks
	}
	silent := map[string][]string{}
	for _, id := range ids {
		if !heard(id) {
			silent[l.machineOf(id)] = append(silent[l.machineOf(id)], id)
		}
	}
	for _, machine := range slices.Sorted(maps.Keys(silent)) {
		if machine != "" && !slices.ContainsFunc(ids, func(id string) bool { return heard(id) && l.machineOf(id) == machine }) {
			alarms = append(alarms, fmt.Sprintf("machine %s is lost or cut off, with %s: start its warden, or remove it from the cluster file and run `ledgerline deploy --apply`",
				machine, strings.Join(silent[machine], ", ")))
		}
	}
	return alarms
}

// machineOf returns "" if a node's machine is not known.
func (m *Monitor) machineOf(id string) string {
	return cmp.Or(m.layout.Node(id).GetMachine(), m.census.Of(id).Process.GetMachine())
}

// Package fitness compares the monitors as leaders. Followers replace a leader that
// commits nothing. They keep one whose machine or disk is slow, or that no gateway
// reaches, and the cell then answers late or not at all.
//
// Every monitor pings the other nodes, and tells its peers whom it reaches, how slow
// it is and how long its disk takes. A defect is always relative to another monitor, since a
// fault that all share is no reason to move the lead. All rank the same reports in
// the same way, so the lead moves only to a better monitor and does not go round.
package fitness

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// reviewTicks is the time between two comparisons, and between pings of the other monitors. It includes
	// missed ticks, or the report of a slow monitor would be too old for its peers most of the time.
	reviewTicks = node.Tenth / 2
	// pingTicks is the time between pings of the gateways and executors.
	pingTicks = 2 * reviewTicks
	// reachTicks is how long an echo shows that a node is reached. How late it came does
	// not matter, or the leader's own load would make it look cut off.
	reachTicks = 2*pingTicks + reviewTicks
	// patienceTicks is how long another monitor must be better. It outlasts the
	// difference between the moments at which two monitors notice one event.
	patienceTicks = 2 * node.Tenth
	// alarmTicks is how long a defect lasts before an operator is told.
	alarmTicks = node.Second

	// SlowTicks is the wait from which a disk is slow, if a majority's are slowFactor times as fast.
	SlowTicks  = node.Tenth
	slowFactor = 4
	// HungTicks is the wait from which a disk is of no use, whatever the others do.
	HungTicks = node.Second
)

// Defects are a monitor's, as a set. A lower value makes a better leader.
type Defects uint8

// The defects, from the least to the worst.
const (
	SlowMachine Defects = 1 << iota
	SlowDisk
	NoGateways
	NoExecutors
)

// Table is one monitor's knowledge of them all. It is a state machine without I/O.
type Table struct {
	cell   *node.Cell
	self   string
	ticks  node.Ticks
	stalls stalls
	record record
	// echoedAt has the time of each gateway's and executor's last echo.
	echoedAt map[string]node.Ticks
	// monitors has an entry for each, this one too, in the cell's order.
	monitors []monitor
	// outdoneFor is how long some other monitor has had fewer defects, without a break.
	outdoneFor node.Ticks
	distance   Distance
}

type monitor struct {
	id string
	// report is nil unless it came within reachTicks, at reportedAt.
	report     *wire.Fitness
	reportedAt node.Ticks
	counts     bool
	// defects are those of the last review, and have been the same for defectsFor.
	defects    Defects
	defectsFor node.Ticks
	trips      trips
	// echoedTo is when the latest ping that it has answered on its present link was sent, or 0.
	echoedTo node.Ticks
}

// votes reports whether an election can count on a monitor.
func (m *monitor) votes() bool { return m.report != nil && m.counts && !m.report.Abstains }

// hangs reports whether a monitor's disk is of no use, while a majority's are.
func (m *monitor) hangs() bool {
	return m.defects&SlowDisk != 0 && node.Ticks(m.report.GetDiskWait()) >= HungTicks
}

// New returns a table that has heard nothing.
func New(cell *node.Cell, self string) *Table {
	t := &Table{cell: cell, self: self, echoedAt: map[string]node.Ticks{}}
	for _, id := range cell.Monitors {
		t.monitors = append(t.monitors, monitor{id: id})
	}
	return t
}

// of returns nil for a node that is no monitor.
func (t *Table) of(id string) *monitor {
	i := slices.Index(t.cell.Monitors, id)
	if i < 0 {
		return nil
	}
	return &t.monitors[i]
}

// Condition is this monitor's own, at a tick.
type Condition struct {
	// Missed is as in node.Env, and Delay as in wire.Fitness.
	Missed, Delay, DiskWait node.Ticks
	// Abstains says that it has no vote.
	Abstains, Leads bool
}

// Tick also takes the places of holders and challengers. It returns the nodes to ping.
func (t *Table) Tick(c Condition, seats []*wire.Seat) (due []string) {
	t.ticks++
	before := t.stalls.now
	t.stalls.tick(t.ticks, c.Missed)
	isTimeFor := func(period node.Ticks) bool { return t.stalls.now/period > before/period }
	if !isTimeFor(reviewTicks) {
		return nil
	}
	others := t.gatewaysAndExecutors()
	slowness := t.record.expect(t.slowness(), t.stalls.now, c.Leads)
	if !c.Leads {
		slowness = max(slowness, t.sharedSlowness())
	}
	own := &wire.Fitness{DiskWait: int64(c.DiskWait), Abstains: c.Abstains, Slowness: int64(slowness), Delay: int64(c.Delay)}
	for _, id := range others {
		echoedAt, echoed := t.echoedAt[id]
		if echoed && t.ticks-echoedAt <= reachTicks {
			own.Reaches = append(own.Reaches, id)
		}
	}
	t.Hear(t.self, own, true)
	t.review(seats)
	t.record.ongoing = 0
	if c.Leads && t.IsSlow(t.self) {
		t.record.ongoing = slowness
	}
	t.distance = t.DistanceAmong(func(string) bool { return true })
	due = slices.DeleteFunc(slices.Clone(t.cell.Monitors), func(id string) bool { return id == t.self })
	if isTimeFor(pingTicks) {
		due = append(due, others...)
	}
	return due
}

func (t *Table) gatewaysAndExecutors() []string {
	ids := slices.Clone(t.cell.Gateways)
	for _, executor := range t.cell.Executors {
		ids = append(ids, executor.ID)
	}
	return ids
}

// Ping returns the ping for a node. A monitor is also told whether this one is unserved, and its headway if it leads.
func (t *Table) Ping(to string, unserved bool, headway *wire.Headway) *wire.Ping {
	ping := &wire.Ping{SentAt: int64(t.ticks)}
	if own := t.of(t.self).report; own != nil && t.of(to) != nil {
		ping.Fitness = proto.CloneOf(own)
		ping.Fitness.Unserved, ping.Fitness.Headway = unserved, headway
	}
	return ping
}

// Hear takes a monitor's report, and whether its vote would be counted here.
func (t *Table) Hear(from string, report *wire.Fitness, counts bool) {
	m := t.of(from)
	m.counts = counts
	m.report = report
	m.reportedAt = t.ticks
}

// Echoed takes a node's answer to a ping. Only a monitor is believed on when that was sent.
func (t *Table) Echoed(from string, echo *wire.Echo) {
	m := t.of(from)
	if m == nil {
		t.echoedAt[from] = t.ticks
		return
	}
	if echo.SentAt >= 0 {
		m.trips.add(t.ticks - node.Ticks(echo.SentAt))
		m.echoedTo = node.Ticks(echo.SentAt)
	}
}

func (t *Table) review(seats []*wire.Seat) {
	for i := range t.monitors {
		if t.ticks-t.monitors[i].reportedAt > reachTicks {
			t.monitors[i].report = nil
		}
	}
	for i := range t.monitors {
		m := &t.monitors[i]
		defects := t.defectsOf(m.report, seats)
		m.defectsFor += reviewTicks
		if defects != m.defects {
			m.defects = defects
			m.defectsFor = 0
		}
	}
	t.outdoneFor += reviewTicks
	if len(t.better()) == 0 {
		t.outdoneFor = 0
	}
}

func (t *Table) defectsOf(report *wire.Fitness, seats []*wire.Seat) (defects Defects) {
	if report == nil {
		return 0
	}
	holders := 0
	for _, seat := range seats[:wire.SeatCount] {
		if slices.Contains(report.Reaches, seat.Executor) {
			holders++
		}
	}
	// With two holders in reach it needs no standby. It would still find late the holders and challengers that it misses.
	needed := t.cell.Executors
	if holders >= 2 {
		needed = nil
		for _, seat := range seats {
			needed = append(needed, node.Member{ID: seat.Executor, Variant: seat.Variant})
		}
	}
	fasterDisks := 0
	for _, other := range t.monitors {
		if other.report == nil {
			continue
		}
		if other.votes() && slowFactor*other.report.DiskWait < report.DiskWait {
			fasterDisks++
		}
		if other.votes() && node.Ticks(report.Slowness-other.report.Slowness) >= slowMargin {
			defects |= SlowMachine
		}
		if 2*t.gatewaysIn(report) < t.gatewaysIn(other.report) {
			defects |= NoGateways
		}
		// One variant is not enough, since a liar chooses whom it answers.
		if variantsOnlyIn(other.report, report, needed) >= 2 {
			defects |= NoExecutors
		}
	}
	if node.Ticks(report.DiskWait) >= SlowTicks && 2*fasterDisks > len(t.monitors) {
		defects |= SlowDisk
	}
	return defects
}

func (t *Table) gatewaysIn(report *wire.Fitness) (n int) {
	for _, id := range t.cell.Gateways {
		if slices.Contains(report.Reaches, id) {
			n++
		}
	}
	return n
}

// variantsOnlyIn counts the variants of the executors that one monitor reaches and another does not.
func variantsOnlyIn(report, other *wire.Fitness, among []node.Member) int {
	variants := map[string]bool{}
	for _, executor := range among {
		if slices.Contains(report.Reaches, executor.ID) && !slices.Contains(other.Reaches, executor.ID) {
			variants[executor.Variant] = true
		}
	}
	return len(variants)
}

// Ranking returns the peers that could lead, the best first.
func (t *Table) Ranking() (ids []string) {
	for _, m := range t.monitors {
		if m.id != t.self && m.votes() && !m.hangs() {
			ids = append(ids, m.id)
		}
	}
	slices.SortStableFunc(ids, func(a, b string) int {
		return cmp.Or(cmp.Compare(t.of(a).defects, t.of(b).defects), cmp.Compare(t.of(a).report.Slowness, t.of(b).report.Slowness))
	})
	return ids
}

// IsSounder reports whether a monitor has fewer defects than this one, however slow their machines are.
func (t *Table) IsSounder(id string) bool {
	return t.of(id).defects&^SlowMachine < t.of(t.self).defects&^SlowMachine
}

func (t *Table) better() []string {
	return slices.DeleteFunc(t.Ranking(), func(id string) bool { return t.of(id).defects >= t.of(t.self).defects })
}

// Successors returns the monitors that should lead in place of this one, the best first.
func (t *Table) Successors() []string {
	if t.outdoneFor <= patienceTicks+t.distance.Furthest/2 {
		return nil
	}
	return t.better()
}

// MostAreUnserved reports whether the peers that say so make a majority with this monitor.
func (t *Table) MostAreUnserved() bool {
	unserved := 1
	for _, m := range t.monitors {
		if m.id != t.self && m.votes() && m.report.Unserved {
			unserved++
		}
	}
	return 2*unserved > len(t.monitors)
}

// MajorityDiskWait is the wait of the slowest disk in the fastest majority that can vote, or 0 if there is none.
func (t *Table) MajorityDiskWait() node.Ticks {
	var waits []node.Ticks
	for _, m := range t.monitors {
		if m.votes() {
			waits = append(waits, node.Ticks(m.report.DiskWait))
		}
	}
	if 2*len(waits) <= len(t.monitors) {
		return 0
	}
	slices.Sort(waits)
	return waits[len(t.monitors)/2]
}

// PeerIsFaster reports whether this monitor's disk is slow beside that of some other.
func (t *Table) PeerIsFaster() bool {
	own := t.of(t.self).report.GetDiskWait()
	faster := func(m monitor) bool { return m.votes() && slowFactor*m.report.DiskWait < own }
	return node.Ticks(own) >= SlowTicks && slices.ContainsFunc(t.monitors, faster)
}

// SomeDiskIsSlow reports whether any monitor says that its disk is slow, whatever the others' are.
func (t *Table) SomeDiskIsSlow() bool {
	return slices.ContainsFunc(t.monitors, func(m monitor) bool { return node.Ticks(m.report.GetDiskWait()) >= SlowTicks })
}

// HasSlowDisk reports whether a monitor's disk has been slow for long enough to tell an operator.
func (t *Table) HasSlowDisk(id string) bool {
	m := t.of(id)
	return m.defects&SlowDisk != 0 && m.defectsFor >= alarmTicks || node.Ticks(m.report.GetDiskWait()) >= HungTicks
}

// Complaints says what is wrong with a monitor, for an operator.
func (t *Table) Complaints(id string) (complaints []string) {
	m := t.of(id)
	var lasting Defects
	if m.defectsFor >= alarmTicks {
		lasting = m.defects
	}
	if t.HasSlowDisk(id) {
		complaints = append(complaints, "has a slow disk")
	}
	if lasting&NoGateways != 0 {
		complaints = append(complaints, "is cut off from the gateways")
	}
	if lasting&NoExecutors != 0 {
		complaints = append(complaints, "is cut off from the executors")
	}
	return complaints
}

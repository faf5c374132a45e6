package monitor

import (
	"slices"
	"time"

	"ledgerline/internal/core/wire"
)

// probeClocks advances lease time by the last readings, and asks for the next.
func (l *leader) probeClocks() {
	var witnesses []int64
	for _, seat := range l.state.Seats[:wire.SeatCount] {
		if !seat.Empty() && l.census.Hears(seat.Executor) {
			witnesses = append(witnesses, l.census.Of(seat.Executor).Status.WallTime)
		}
	}
	serial := l.clock.Tick(l.acceptsRenewals(), witnesses)
	l.clock.Read(0, serial, l.env.Now(), l.env.Wall().UnixNano())
	probe := &wire.Message{Body: &wire.Message_ClockProbe{ClockProbe: &wire.ClockProbe{Serial: serial}}}
	for _, peer := range l.peers() {
		l.env.Send(peer, probe)
	}
}

// acceptsRenewals reports whether a holder could renew its lease now. While
// none can, lease time stands still.
func (l *leader) acceptsRenewals() bool {
	reachable := slices.ContainsFunc(l.cell.Gateways, func(id string) bool { return l.census.Of(id).Linked })
	_, refused := l.refusal(&wire.Bundle{Urgent: true})
	return reachable && !refused && !l.stalled()
}

// takeReading takes a follower's clock, and hands over to it if it hears the seats and
// this monitor does not, or if this one must restart and it need not.
func (l *leader) takeReading(follower string, reading *wire.Reading) {
	l.heardAt[follower] = l.ticks
	l.clock.Read(1+slices.Index(l.peers(), follower), reading.Serial, time.Duration(reading.Monotonic), reading.WallTime)
	if l.judge.CutOff(reading.Hears) || l.relievedBy(follower) {
		l.replica.raft.TransferLeader(l.raftID(follower))
	}
}

// relievedBy lets a leader that is outdated go last, once both followers are up to date.
func (l *leader) relievedBy(follower string) bool {
	if !l.census.Of(l.env.Self().ID).Process.GetOutdated() {
		return false
	}
	for _, m := range l.monitors() {
		if m.Role != wire.Member_LEADER && (m.Role != wire.Member_FOLLOWER || m.Process.GetOutdated()) {
			return false
		}
	}
	return follower == l.peers()[0]
}

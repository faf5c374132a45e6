package monitor

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/core/monitor/clock"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// sleepLimit is how long a leader may be suspended before it no longer knows the time of day.
	sleepLimit = time.Minute
	// discordLimit is how far apart the only two clocks may be before an operator is told.
	discordLimit = 5 * time.Second
)

// answerProbe follows a leader's probe, which may be this monitor's own.
func (m *Monitor) answerProbe(probe *wire.ClockProbe) *wire.Reading {
	m.joiner.hearProbe(probe)
	elapsed := m.env.Now() + m.env.Slept()
	m.witness.Hear(probe.OnTime, elapsed)
	return &wire.Reading{
		Serial: probe.Serial, Monotonic: int64(m.env.Now()), WallTime: m.env.Wall().UnixNano(),
		Proven: m.proof.Proven(), Vouched: m.proof.Vouched(), Witness: m.witness.Vouches(elapsed),
	}
}

func (l *leader) readClock(monitor int, reading *wire.Reading) {
	l.clock.Read(monitor, reading.Serial, clock.Reading{
		Monotonic: time.Duration(reading.Monotonic), Wall: reading.WallTime, Witness: reading.Witness,
	})
}

// noticeSleep must come before the clock is used. A step of the clocks across a suspension is time that
// has truly passed. A leap of the monotonic clock shows no such thing, since a bad clock leaps too.
func (l *leader) noticeSleep() {
	slept := l.env.Slept()
	if slept-l.slept > sleepLimit {
		l.clock.Wake()
	}
	l.slept = slept
}

// probeClocks advances lease time by the last readings, and asks for the next.
func (l *leader) probeClocks() {
	l.noticeSleep()
	doubted := l.clock.MayBeBehind()
	l.clock.Miss(l.env.Missed())
	serial := l.clock.Tick(l.acceptsRenewals(), l.fitness.Distance().Furthest.Duration())
	if !doubted && l.clock.MayBeBehind() {
		// These were admitted before the clocks were read.
		l.refuse(wire.Refusal_NO_MAJORITY, l.gate.Drain())
	}
	question := &wire.ClockProbe{Serial: serial, Refuted: l.check.Refuted(), OnTime: l.clock.Ready() && !l.clock.MayBeBehind()}
	if l.check.Passed() {
		question.CheckedRound = l.state.Round
	}
	l.readClock(0, l.answerProbe(question))
	probe := &wire.Message{Body: &wire.Message_ClockProbe{ClockProbe: question}}
	for _, peer := range l.peers() {
		l.env.Send(peer, probe)
	}
}

// acceptClocks is an operator's word that the monitors' clocks are right.
func (l *leader) acceptClocks() error {
	if l.clock.WithheldStep() == 0 {
		return errors.New("the cell's time already follows the monitors' clocks")
	}
	l.env.Log().Warn("accepting a step of the clocks", "step", l.clock.WithheldStep())
	l.clock.AcceptStep()
	return nil
}

func (l *leader) clockAlarms() (alarms []string) {
	switch step := l.clock.WithheldStep(); {
	case step == 0 && l.clock.MayBeBehind():
		alarms = append(alarms, "one monitor's clock is days ahead of the cell's time, and no third clock says whether it is right: set the wrong one, or bring back the absent monitor")
	case step == 0 && l.clock.Discord() > discordLimit:
		alarms = append(alarms, "only two monitors' clocks answer, and they disagree. If one runs slow, so does the cell's time, and leases last too long: mend it, or bring back the absent monitor")
	case step == 0:
	case l.state.WallTime == 0:
		alarms = append(alarms, "no two monitors' clocks agree within a day, so this new cell does not know the time: set them")
	default:
		alarms = append(alarms, fmt.Sprintf("two monitors' clocks say %s, which is %d days ahead of the cell's time: set them right, or if they are right run `ledgerline accept-clocks`",
			time.Unix(0, l.state.WallTime).Add(step).UTC().Format(time.DateOnly), step/(24*time.Hour)))
	}
	if l.clock.MayBeBehind() {
		alarms = append(alarms, "the cell may have been switched off for days, and would date retention wrongly: writes are refused until its time follows the monitors' clocks")
	}
	return alarms
}

// acceptsRenewals reports whether a holder could renew its lease now. While
// none can, lease time stands still.
func (l *leader) acceptsRenewals() bool {
	// A link can stay up while nothing passes.
	reachable := slices.ContainsFunc(l.cell.Gateways, func(id string) bool { return l.census.Of(id).Linked && l.fitness.Answers(id) })
	admitted := !l.lacksMajority() && l.gate.AdmitsRenewals(l.backlogs())
	return reachable && admitted && (!l.stalled() || l.plods()) && l.check.Passed()
}

// plods reports whether rounds go on being committed at the pace of a slow disk. They overlap, so
// the oldest is then always old. If that disk hangs, the time of one more commit is charged to leases.
func (l *leader) plods() bool {
	return l.fitness.SomeDiskIsSlow() && l.ticks-l.committedAt <= stallTicks+min(l.commitTook, node.Second)
}

// takeReading takes a follower's clock, and hands over to it if this monitor must restart and it need not.
func (l *leader) takeReading(follower string, reading *wire.Reading) {
	l.heardAt[follower] = l.ticks
	l.readClock(1+slices.Index(l.peers(), follower), reading)
	l.check.HearMonitor(follower, reading.Proven)
	if reading.Vouched {
		l.check.Vouch()
	}
	if l.relievedBy(follower) {
		l.replica.handOver(follower)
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

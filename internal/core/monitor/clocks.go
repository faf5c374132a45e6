package monitor

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/monitor/clock"
	"ledgerline/internal/core/wire"
)

// answerProbe follows a leader's probe, which may be this monitor's own.
func (m *Monitor) answerProbe(probe *wire.ClockProbe) *wire.Reading {
	m.joiner.hearProbe(probe)
	elapsed := m.elapsed()
	confirmed := clock.Confirmation{Wall: probe.ConfirmedWallTime, Elapsed: time.Duration(probe.ConfirmedElapsed), Gained: time.Duration(probe.ConfirmedGained)}
	reckoned := m.reckoner.Reckon(confirmed, elapsed)
	m.reckoner.save(m.env)
	return &wire.Reading{
		Serial: probe.Serial, Monotonic: int64(m.env.Now()), WallTime: m.env.Wall().UnixNano(),
		Proven: m.proof.Proven(), Vouched: m.proof.Vouched(),
		Elapsed: int64(elapsed), Reckoned: reckoned, Gained: int64(m.reckoner.Gained),
	}
}

// elapsed is the time since this monitor started, suspensions included.
func (m *Monitor) elapsed() time.Duration { return m.env.Now() + m.env.Slept() }

func (l *leader) readClock(monitor int, reading *wire.Reading) {
	l.clock.Read(monitor, reading.Serial, clock.Reading{
		Monotonic: time.Duration(reading.Monotonic), Wall: reading.WallTime,
		Elapsed: time.Duration(reading.Elapsed), Reckoned: reading.Reckoned, Gained: time.Duration(reading.Gained),
	})
}

// hurryClocks is probeClocks between two ticks, and so moves no lease time. A new leader can order nothing until
// it has asked and been answered, and all of the cell's requests would wait two ticks for that.
func (l *leader) hurryClocks() { l.askClocks(false) }

func (l *leader) askClocks(leaseTimeRuns bool) {
	serial := l.clock.Tick(leaseTimeRuns, l.probeTrip())
	l.readClock(0, l.answerProbe(l.probeFor(0, serial)))
	for i, peer := range l.peers() {
		l.env.Send(peer, &wire.Message{Body: &wire.Message_ClockProbe{ClockProbe: l.probeFor(1+i, serial)}})
	}
	l.admitDated()
}

func (l *leader) probeFor(monitor int, serial uint64) *wire.ClockProbe {
	question := &wire.ClockProbe{Serial: serial, Refuted: l.check.Refuted(), Headway: l.headway()}
	// Monitors that hear this skip the next check, so any leap that the check calls for must be committed first.
	if l.check.Passed() && l.copied {
		question.CheckedRound = l.state.Round
	}
	confirmed := l.clock.Confirmation(monitor)
	question.ConfirmedWallTime = confirmed.Wall
	question.ConfirmedElapsed = int64(confirmed.Elapsed)
	question.ConfirmedGained = int64(confirmed.Gained)
	return question
}

// clockOwners returns the monitors in the order in which the clock numbers them.
func (l *leader) clockOwners() []string { return append([]string{l.env.Self().ID}, l.peers()...) }

var errOnTime = errors.New("the cell's time already follows the monitors' clocks")

// acceptClocks is an operator's word that the monitors' clocks are right.
func (l *leader) acceptClocks() error {
	switch {
	case l.clock.WithheldStep() > 0, l.clock.WereSetBack():
	case l.clock.MayBeBehind():
		return fmt.Errorf("the clocks disagree, so name the monitor whose clock is right: %s", l.describeClocks())
	default:
		return errOnTime
	}
	l.env.Log().Warn("accepting a step of the clocks", "step", l.clock.WithheldStep())
	l.clock.AcceptStep()
	return nil
}

// followClock is an operator's word that one monitor's clock is right.
func (l *leader) followClock(id string) error {
	monitor := slices.Index(l.clockOwners(), id)
	if monitor < 0 {
		return fmt.Errorf("the cell has no monitor %q", id)
	}
	read, answers := l.clock.TimeOfDay(monitor)
	switch {
	case !answers:
		return fmt.Errorf("%s does not answer, so its clock cannot be followed", id)
	case !l.clock.MayBeBehind() && l.clock.WithheldStep() == 0 && !l.clock.WereSetBack() && !l.awaitsClocks():
		return errOnTime
	}
	l.env.Log().Warn("following one clock", "monitor", id, "reads", read)
	l.clock.Follow(monitor)
	l.dating.name(id)
	return nil
}

func toTheMinute(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 UTC") }

func (l *leader) describeClocks() string {
	var parts []string
	for monitor, id := range l.clockOwners() {
		if read, answers := l.clock.TimeOfDay(monitor); answers {
			parts = append(parts, id+" says "+toTheMinute(read))
		} else {
			parts = append(parts, id+" does not answer")
		}
	}
	slices.Sort(parts)
	return strings.Join(parts, ", ")
}

func (l *leader) clockAlarms() []string {
	for monitor, id := range l.clockOwners() {
		if l.clock.Follows(monitor) {
			return []string{"the cell's time follows the clock of " + id + " alone, on an operator's word: set the others right, or bring back the absent monitor"}
		}
	}
	remedy := "Set the wrong clock, bring back the absent monitor, or name the one whose clock is right with `ledgerline accept-clocks MONITOR`"
	switch step := l.clock.WithheldStep(); {
	case step > 0 && l.state.WallTime == 0:
		return []string{"no two monitors' clocks agree within a day, so this new cell does not know the time: set them"}
	case step > 0, l.clock.MayBeBehind() && l.clock.WereSetBack():
		remedy = "Set the clocks right, or if they are right run `ledgerline accept-clocks`, with a monitor's name if only that one's is"
	case l.clock.MayBeBehind():
	case l.clock.WereSetBack() && l.clock.IsAhead():
		return []string{"the cell's time stands still until the clocks reach " + toTheMinute(time.Unix(0, l.state.WallTime)) + ", on an operator's word that they are right"}
	case l.clock.WereSetBack():
		return []string{fmt.Sprintf("the clocks were set back, and the cell's time runs on without them: the cell says %s, %s. Set them right, or if they are right run `ledgerline accept-clocks`",
			toTheMinute(time.Unix(0, l.state.WallTime)), l.describeClocks())}
	case l.clock.Discord() > clock.Accord:
		return []string{"only two monitors' clocks answer, and they disagree. If one runs slow, so does the cell's time, and leases last too long: mend it, or bring back the absent monitor"}
	default:
		return nil
	}
	return []string{fmt.Sprintf("writes are refused, since the cell's time may be behind and would cut retention short: the cell says %s, %s. %s",
		toTheMinute(time.Unix(0, l.state.WallTime)), l.describeClocks(), remedy)}
}

// takeReading takes a follower's clock.
func (l *leader) takeReading(follower string, reading *wire.Reading) {
	isFirst := len(l.heardAt) == 0
	l.heardAt[follower] = l.ticks
	l.readClock(1+slices.Index(l.peers(), follower), reading)
	l.check.HearMonitor(follower, reading.Proven)
	if reading.Vouched {
		l.check.Vouch()
	}
	if isFirst {
		l.hurryClocks()
	}
}

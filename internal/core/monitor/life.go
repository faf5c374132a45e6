package monitor

import (
	"fmt"

	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// `begin` and `recover` each start a life of the cell (journal/lives.md). A life ends the earlier ones by committing a round.
// Monitors and wardens pass that news on, and a monitor that has it takes no part with the log of an earlier life.
// Before that, a recovered log takes no part until it is on a majority, so that one which was given up disturbs nobody.

// ErrOutlived ends a monitor whose log is of a former life, once a peer could refill it. Its warden then sets that log aside.
var ErrOutlived = fmt.Errorf("%w: the log is of a former life of the cell", node.ErrDamaged)

// withLife adds what must go with each inquiry and each answer.
func (m *Monitor) withLife(message *wire.Message) *wire.Message {
	message.Life = max(m.life, m.state.CommittedLife().GetAt())
	message.LastEra = m.state.Era()
	return message
}

// isOutlived reports whether a later life than this log's has committed. A log without rounds may yet become any life's.
func (m *Monitor) isOutlived() bool {
	own := max(m.state.BeganAt, m.state.RecoveredAt)
	if own != 0 {
		return own < m.life
	}
	// An earlier release may have applied round 1, and recorded no life.
	return m.state.Round > 0 && m.applied.Term < m.life
}

// hearLife must see each message first. It reports whether that may be heeded.
func (m *Monitor) hearLife(from *node.Peer, message *wire.Message) (heeds bool) {
	isTrusted := from.Kind == node.Monitor || from.Kind == node.Warden
	if isTrusted && message.Life > m.life {
		m.life = message.Life
		m.leaveIfOutlived()
		m.joiner.forgetFormerLives()
	}
	if !m.isOutlived() {
		return from.Kind != node.Monitor || m.hearEra(m.idOf(from.ID), message)
	}
	if max(message.GetInquiry().GetLast().GetTerm(), message.GetStanding().GetLast().GetTerm()) >= m.life && message.Life >= m.life {
		m.env.Fail(ErrOutlived)
	}
	// These are refused, with the reason.
	return message.GetSubmission() != nil || message.GetCommand() != nil
}

func (m *Monitor) leaveIfOutlived() {
	if !m.isOutlived() {
		return
	}
	m.env.Log().Error("this log is of a former life of the cell, and takes no part", "latest_life", m.life)
	m.replica.raft = nil
	m.stepDown()
}

// hearEra shuts out a peer whose log is of a former life that has no number. Only clocks order those, so neither side gives its log up.
func (m *Monitor) hearEra(id rejoin.ID, message *wire.Message) (heeds bool) {
	if message.GetInquiry() != nil || message.GetStanding() != nil {
		m.isFormer[id] = m.state.Postdates(message.LastEra)
	}
	if m.isFormer[id] {
		m.joiner.gate.Forget(id)
	}
	return !m.isFormer[id]
}

// forgetFormerLives has a monitor that waits for its admission ask again those peers that may have answered for a former life.
func (j *joiner) forgetFormerLives() {
	if j.gate.Admitted() {
		return
	}
	for id, peer := range j.peers {
		if peer.standing.GetLast().GetTerm() < j.m.life {
			j.gate.Forget(rejoin.ID(id))
		}
	}
}

// isUntried reports whether the monitor waits for its admission with a log that a recovery wrote, and no leader has added to.
func (j *joiner) isUntried() bool {
	s := j.m.state
	return !j.gate.Admitted() && s.EndsWithRecovery() && s.RecoveredAt > j.m.life && uint64(j.m.replica.tail.last.Term) == recoveredTerm(s.State)
}

// awaitsFellows reports whether an untried log is not known to be on a majority. One that names other monitors is of
// another life. Empty disks count for it only where no other log answers, since they may be waiting for that.
func (j *joiner) awaitsFellows() bool {
	if !j.isUntried() {
		return false
	}
	own := j.m.replica.standing()
	fellows, empty, others := 1, 0, 0
	for id, peer := range j.peers {
		last := positionOf(peer.standing.GetLast())
		switch {
		case !j.gate.Heard(rejoin.ID(id)):
		case last.Index == rejoin.GenesisIndex:
			empty++
		case last.Term >= own.Last.Term && decodeChange(peer.standing.Change).Generations == own.Roster.Last.Generations:
			fellows++
		default:
			others++
		}
	}
	if others == 0 {
		fellows += empty
	}
	return 2*fellows <= len(j.m.cell.Monitors)
}

// hidesFrom reports whether an inquiry must wait. The term and the end of an untried log would stop the life that it was to replace,
// and so would an empty monitor that took them for its floor.
func (j *joiner) hidesFrom(inquiry *wire.Inquiry) bool {
	last := positionOf(inquiry.Last)
	if last.Index == rejoin.GenesisIndex {
		return j.m.isOutlived() || j.awaitsFellows()
	}
	return j.m.isOutlived() || j.isUntried() && uint64(last.Term) < j.m.state.RecoveredAt
}

// otherLife says why this monitor must not be admitted among the logs of its peers, after its name, or is empty.
func (j *joiner) otherLife() string {
	_, differing := j.newLife()
	switch {
	case j.m.isOutlived():
		return " has the log of a former life of the cell, which `begin` or `recover` has since replaced, and takes no part: " +
			"bring back a monitor with the later log, or run `ledgerline recover` if none is left"
	case j.awaitsFellows():
		return " has a recovered log that it finds on no majority of the monitors: install the same one on the others, with the same layout, and start them. " +
			"If that recovery was given up, remove this monitor's data folder"
	case differing != nil:
		return " cannot begin the cell with " + j.m.describe(differing...) + ", whose layout differs or whose release is older: " +
			"install this release on every machine, copy each its folder again, and run `ledgerline begin` on each"
	}
	return ""
}

// formerLifeAlarms names the logs and the stores of other lives that have come back.
func (l *leader) formerLifeAlarms() (alarms []string) {
	for id, isFormer := range l.isFormer {
		if isFormer {
			alarms = append(alarms, l.describe(rejoin.ID(id))+" has a log from before the cell began again, and takes no part: "+
				"stop its warden, move the cell's data away from that machine, and start the warden again")
		}
	}
	for _, executor := range l.cell.Executors {
		if process := l.census.Of(executor.ID).Process; process.GetFormerStore() != "" {
			alarms = append(alarms, fmt.Sprintf("%s came back with a store of a former life of the cell, which is kept as %s on machine %s: move or delete it",
				executor.ID, process.FormerStore, process.Machine))
		}
	}
	return alarms
}

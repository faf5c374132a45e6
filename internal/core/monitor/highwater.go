package monitor

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"

	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// marked is a monitor that copies its warden's note to a high-water mark, which outlasts the warden. A mark admits
// nobody. It decides whether an operator's admission must accept a loss.
type marked struct {
	*Monitor
	// note is nil if the warden keeps none.
	note Note
	keep func(mark []byte)
	// intact says that the folder is known to hold all that this monitor has acknowledged.
	intact bool
}

// NewMarked is New for a monitor with a high-water mark. That of its earlier instance is nil if there is none to believe.
func NewMarked(env node.Env, cell *node.Cell, note Note, earlier []byte, keep func(mark []byte)) (node.Actor, error) {
	m := &marked{note: note, keep: keep}
	actor, err := New(env, cell, m)
	if err != nil {
		return nil, err
	}
	m.Monitor = actor.(*Monitor)
	var mark noted
	_, err = binary.Decode(earlier, binary.BigEndian, &mark)
	m.intact = err == nil && !m.joiner.refilling && new(rejoin.Gate).Vouch(mark.Note, m.replica.folder)
	return m, nil
}

// isIntact is true again once the monitor has caught up with a log that the executors have confirmed.
func (m *marked) isIntact() bool {
	m.intact = m.intact || m.joiner.gate.Settled() && m.proof.Proven()
	return m.intact
}

// ReadAt implements Note.
func (m *marked) ReadAt(p []byte, offset int64) (int, error) {
	if m.note == nil {
		return 0, io.EOF
	}
	return m.note.ReadAt(p, offset)
}

// WriteAt implements Note, which is always written whole.
func (m *marked) WriteAt(p []byte, offset int64) (int, error) {
	if m.Monitor != nil && m.isIntact() {
		m.keep(p)
	}
	if m.note == nil {
		return len(p), nil
	}
	return m.note.WriteAt(p, offset)
}

// Receive implements node.Actor.
func (m *marked) Receive(from *node.Peer, message *wire.Message) {
	command := message.GetCommand()
	// A gateway of an older release has not asked for the authority's word.
	acceptsLoss := command.GetAcceptLoss() && !lacksRules(from, wire.RulesOf(m.state))
	if command.GetKind() == wire.Command_ADMIT && !acceptsLoss && !m.bars(command) {
		if doubt := m.doubt(); doubt != "" {
			m.conclude(from.ID, command, fmt.Errorf("%s, so confirmed writes may be lost: bring back what is away, or go on with `ledgerline admit --accept-loss`", doubt))
			return
		}
		if m.leader == nil && m.proof.Vouched() {
			// A gateway reports the first acceptance, so a repeated one would hide another monitor's doubt.
			m.conclude(from.ID, command, cmp.Or(m.takeWord(command), fmt.Errorf("%s has already taken the command", m.describe(m.self()))))
			return
		}
	}
	m.Monitor.Receive(from, message)
}

// doubt says why an admission that this monitor would take could lose writes, or is empty.
func (m *marked) doubt() string {
	switch {
	case m.leader != nil && m.leader.check.TakesAWord():
		return "the executors that are away may hold rounds that the monitors' log lacks"
	case m.joiner.mayWaive() && m.joiner.waits() && !m.isIntact():
		return m.describe(m.self()) + " cannot show that its disk was not rolled back, since its machine has booted or its folder was replaced"
	}
	return ""
}

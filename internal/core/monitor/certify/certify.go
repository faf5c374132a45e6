// Package certify is the part of the monitor's leader that cuts checkpoints, certifies
// them, has them audited and replayed, and lets the log and the old ones go. Challengers'
// statements count as holders' do.
//
// It is a state machine without I/O or clock, and starts afresh with a new leader.
package certify

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Certifier looks after one leader's checkpoints.
type Certifier struct {
	cell   *node.Cell
	state  *state.State
	census *census.Census
	judge  *judge.Judge
	draw   func() uint64

	cutAt node.Ticks
	// polls holds the statements on recent checkpoints that came before their certificates.
	polls map[uint64]*judge.Statements
	// attested has the last checkpoint that each executor has attested to this leader.
	attested map[string]uint64
	// inherited is the last that an earlier leader certified. No digest is owed through it.
	inherited uint64
	// oldestInherited is the oldest that earlier leaders had kept.
	oldestInherited uint64
	audits          audits
	// covered is by executor, and counts only while that is a suspect.
	covered map[string]*coverage
	// waits are by serial.
	waits map[uint64]replayWait
	// asked is the checkpoint through which this leader has asked for the replay of all rounds that lack a third vote.
	asked uint64
	// uncut are the dissents that ended unchecked before their last checkpoint was cut.
	uncut []*wire.Dissent
	// settled are the dissents that the proposed entry ends because the certified history is known to be right.
	settled  []*wire.Dissent
	logBytes uint64

	straggler      string
	stragglerUntil node.Ticks
}

// New returns a certifier for the state as it is now. Draw gives the seeds of the audits.
func New(cell *node.Cell, s *state.State, heard *census.Census, j *judge.Judge, draw func() uint64) *Certifier {
	return &Certifier{
		cell: cell, state: s, census: heard, judge: j, draw: draw,
		polls: map[uint64]*judge.Statements{}, attested: map[string]uint64{}, inherited: s.Certified, oldestInherited: s.Forgotten(),
		audits: audits{cursor: s.AuditCursor, missed: map[string]int{}}, covered: inheritCoverage(s.Suspects),
		waits: map[uint64]replayWait{},
	}
}

// Committed follows a control entry, which may be nil, that the state has just applied.
func (c *Certifier) Committed(entry *wire.Control) {
	c.noteOutvotes(entry)
	if entry != nil {
		c.findRefuted()
	}
	if entry.GetCut() {
		c.cutAt = c.judge.Now()
		for _, open := range c.audits.open {
			c.weigh(open) // its time may be up
		}
	}
	if entry.GetAudit() != nil {
		c.openAudit(entry.Audit)
	}
}

// Decide adds the next certificate to an entry whose seatings are decided, and a cut if one is due.
func (c *Certifier) Decide(entry *wire.Control) {
	entry.Certify = c.certificate()
	c.decideDissents(entry)
	if entry.Cut || c.cutIsDue() {
		entry.Cut = true
		entry.Audit = c.nextAudit()
		c.trim(entry)
		c.decideTies(entry)
		c.clearSuspects(entry)
	}
}

// Statement counts an executor's digest of a checkpoint or of an audit.
func (c *Certifier) Statement(from *node.Peer, s *wire.Statement) {
	switch s.Kind {
	case wire.Statement_CHECKPOINT:
		c.attest(from, s)
	case wire.Statement_AUDIT:
		c.audited(from, s)
	}
}

func (c *Certifier) attest(from *node.Peer, s *wire.Statement) {
	wellFormed := len(s.Digests) == 2*sha256.Size && len(s.Subject) == len(wire.Number(0))
	if c.judge.SeatOf(from) < 0 || c.state.Checkpoint(s.Number) == nil || !wellFormed {
		return
	}
	c.attested[from.ID] = max(c.attested[from.ID], s.Number)
	if s.Number <= c.state.Certified {
		c.judge.CheckAgainstCertificate(s, c.agreed(s.Number)...)
		return
	}
	if c.polls[s.Number] == nil {
		c.polls[s.Number] = new(judge.Statements)
	}
	c.judge.Weigh(c.polls[s.Number], from, s, "digest")
}

// agreed returns two variants' equal statements on a checkpoint, or none.
func (c *Certifier) agreed(checkpoint uint64) []*wire.Statement {
	poll := c.polls[checkpoint]
	if poll == nil {
		return nil
	}
	first, second, found := poll.Majority()
	if !found {
		return nil
	}
	return []*wire.Statement{first.Evidence, second.Evidence}
}

// certificate returns the next checkpoint's, if two variants have attested it alike.
func (c *Certifier) certificate() *wire.Certificate {
	agreed := c.agreed(c.state.Certified + 1)
	if agreed == nil {
		return nil
	}
	maps.DeleteFunc(c.polls, func(number uint64, _ *judge.Statements) bool { return number+wire.MinKept < c.state.Certified })
	certificate := proto.CloneOf(c.state.Checkpoint(agreed[0].Number))
	certificate.Chain = agreed[0].Digests[:sha256.Size]
	certificate.Digest = agreed[0].Digests[sha256.Size:]
	certificate.Size = binary.BigEndian.Uint64(agreed[0].Subject)
	return certificate
}

// Digests is part of judge.Obligations.
func (c *Certifier) Digests(seat *wire.Seat) (delivered, due uint64) {
	return max(c.attested[seat.Executor], seat.Base, c.inherited), c.state.Certified
}

// Alarms names the executors that lack kept checkpoints, answer no audits, or answer them differently.
func (c *Certifier) Alarms() (alarms []string) {
	if c.judge.Now() < c.stragglerUntil {
		alarms = append(alarms, c.straggler+" fell behind the kept checkpoints and must resync")
	}
	for _, member := range c.cell.Executors {
		if c.audits.missed[member.ID] >= alarmingMisses && c.judge.Current(member.ID) {
			alarms = append(alarms, fmt.Sprintf("%s answers no audits, so its copy is unchecked: `ledgerline rebuild %[1]s` replaces it", member.ID))
		}
	}
	return slices.Concat(alarms, c.tieAlarms(), c.dissentAlarms(), c.suspectAlarms())
}

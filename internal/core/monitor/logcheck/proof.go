package logcheck

import "ledgerline/internal/core/wire"

// Proof is one monitor's knowledge that its own disk has not forgotten anything.
// It is kept in memory alone, its own or its warden's, since no disk can vouch for itself.
type Proof struct {
	// target is the last round of the first checked log that this monitor heard
	// of, or 0. All that it acknowledged in earlier instances was committed by then, or never.
	target uint64
	proven bool
	// vouched is an operator's word that no disk was rolled back. It holds until a log has been checked.
	vouched bool
}

// Hear follows a leader's probe, given the last round that this monitor has applied.
func (p *Proof) Hear(probe *wire.ClockProbe, applied uint64) {
	if probe.Refuted {
		*p = Proof{}
		return
	}
	if p.target == 0 {
		p.target = probe.CheckedRound
	}
	p.proven = p.target != 0 && applied >= p.target
	p.vouched = p.vouched && p.target == 0
}

// Vouch takes the word with which an operator has admitted this monitor.
func (p *Proof) Vouch() { p.vouched = true }

// Vouched reports whether that word still holds.
func (p *Proof) Vouched() bool { return p.vouched }

// Inherit is for a monitor whose last instance was proven, and whose folder holds all that it acknowledged.
func (p *Proof) Inherit() { *p = Proof{target: 1, proven: true} }

// Proven reports whether this monitor has caught up with a checked log since it could last have forgotten anything.
func (p *Proof) Proven() bool { return p.proven }

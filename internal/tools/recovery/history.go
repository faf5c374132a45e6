package recovery

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/clock"
	"ledgerline/internal/core/wire"
)

// maxCertificates is as many as a running cell keeps for a straggler.
const maxCertificates = 2400

// history is the end of the cell's past, as far as the folders prove it.
type history struct {
	// certificates are consecutive, and end with the base. There is at least one. A store that is
	// ahead of the base cannot start until two variants have certified its checkpoint again.
	certificates []*wire.Certificate
	// rounds are consecutive, and follow the base.
	rounds []provenRound
}

type provenRound struct {
	*wire.JournalEntry
	decoded *wire.Round
}

func (h *history) base() *wire.Certificate { return h.certificates[len(h.certificates)-1] }
func (h *history) lastRound() uint64       { return h.base().Round + uint64(len(h.rounds)) }

func (h *history) lastHash() []byte {
	if len(h.rounds) == 0 {
		return h.base().Hash
	}
	return h.rounds[len(h.rounds)-1].Hash
}

func (h *history) lastWallTime() int64 {
	if len(h.rounds) == 0 {
		return h.base().WallTime
	}
	return h.rounds[len(h.rounds)-1].decoded.WallTime
}

// leap returns the round that takes the numbers past those of any rounds that were lost. Every
// recovery has one, since folders that are all old copies look just like the true ones.
func (h *history) leap(recoveredAt uint64, lostNothing bool) *wire.Round {
	last := &wire.Round{WallTime: h.base().WallTime, LeaseTime: h.base().LeaseTime, Rules: h.base().Rules, UnprovenMs: clock.MaxUnprovenMillis}
	if len(h.rounds) > 0 {
		last = h.rounds[len(h.rounds)-1].decoded
	}
	return &wire.Round{
		WallTime: last.WallTime, LeaseTime: last.LeaseTime, Rules: last.Rules, UnprovenMs: last.UnprovenMs,
		LeapAt: int64(recoveredAt), LostNothing: lostNothing, Control: &wire.Control{Cut: true},
	}
}

// contradicts reports whether a certificate is beyond the history, or differs from its own.
func (h *history) contradicts(c *wire.Certificate) bool {
	oldest := h.certificates[0].Number
	return c.Number > h.base().Number || c.Number >= oldest && certificateClaim(c) != certificateClaim(h.certificates[c.Number-oldest])
}

// lacks reports whether a round comes after the base, and is not the history's own.
func (h *history) lacks(r *wire.JournalEntry) bool {
	first := h.base().Round + 1
	return r.Number > h.lastRound() || r.Number >= first && !bytes.Equal(r.Hash, h.rounds[r.Number-first].Hash)
}

// fork is two folders whose contents are proven, and cannot both be the cell's past. The
// monitors began anew, or an earlier recovery went on without one of them.
type fork struct{ one, other *Folder }

// held is a certificate or a round, and the folder that it is in.
type held[T any] struct {
	item   T
	folder *Folder
}

// provenCertificates returns the executors' in order, with repeats.
func provenCertificates(executors []*Folder, p *prover) (proven []held[*wire.Certificate]) {
	for _, f := range executors {
		for _, c := range f.Certificates {
			if p.provesCertificate(f, c) {
				p.noteSignature(f, c)
				proven = append(proven, held[*wire.Certificate]{proto.CloneOf(c), f})
			}
		}
	}
	// A claim leaves out the signature, so a liar may have put anything there.
	for _, c := range proven {
		c.item.Signature = p.signatures[certificateClaim(c.item)]
	}
	slices.SortStableFunc(proven, func(a, b held[*wire.Certificate]) int { return cmp.Compare(a.item.Number, b.item.Number) })
	return proven
}

// findFork looks among certificates that are in order.
func findFork(proven []held[*wire.Certificate]) *fork {
	for i := 1; i < len(proven); i++ {
		if !mayFollow(proven[i-1].item, proven[i].item) {
			return &fork{proven[i-1].folder, proven[i].folder}
		}
	}
	return nil
}

// mayFollow reports whether two certificates can be of one chain of rounds. Where
// the certificates between them are missing, only their rounds and times can tell.
func mayFollow(earlier, later *wire.Certificate) bool {
	switch {
	case later.Number == earlier.Number:
		return bytes.Equal(earlier.Hash, later.Hash)
	case later.Number == earlier.Number+1 && len(later.PreviousHash) > 0:
		return bytes.Equal(earlier.Hash, later.PreviousHash)
	}
	return earlier.Round < later.Round && earlier.WallTime <= later.WallTime
}

// newHistory begins with the cell's first checkpoint, which needs no proof.
func newHistory(first *wire.Certificate, proven []held[*wire.Certificate]) *history {
	run := []*wire.Certificate{first}
	for _, c := range proven {
		last := run[len(run)-1].Number
		switch {
		case c.item.Number == last+1:
			run = append(run, c.item)
		case c.item.Number > last:
			run = []*wire.Certificate{c.item}
		}
	}
	return &history{certificates: run[max(len(run)-maxCertificates, 0):]}
}

// extend adds every proven round that follows. A monitor's log may have gone on
// while it was stale, so its rounds only fill in where no executor has one.
func (h *history) extend(executors, monitors []*Folder, p *prover) *fork {
	candidates := map[uint64][]held[*wire.JournalEntry]{}
	for _, f := range slices.Concat(executors, monitors) {
		for _, r := range f.Rounds {
			if r.Number > h.base().Round {
				candidates[r.Number] = append(candidates[r.Number], held[*wire.JournalEntry]{r, f})
			}
		}
	}
	for {
		next, forked := h.next(candidates[h.lastRound()+1], p)
		if next == nil || forked != nil {
			return forked
		}
		decoded := new(wire.Round)
		err := proto.Unmarshal(next.Round, decoded)
		if err != nil {
			return nil // no monitor's, so its folder is reported for holding it
		}
		h.rounds = append(h.rounds, provenRound{next, decoded})
	}
}

// next picks the round that follows the last from candidates, among which the executors' come first.
func (h *history) next(candidates []held[*wire.JournalEntry], p *prover) (*wire.JournalEntry, *fork) {
	var found held[*wire.JournalEntry]
	for _, c := range candidates {
		r := c.item
		switch {
		case !bytes.Equal(r.Hash, wire.RoundHash(h.lastHash(), r.Number, r.Round)):
		case c.folder.isMonitors():
			return cmp.Or(found.item, r), nil
		case !p.provesRound(c.folder, r):
		case found.item == nil:
			found = c
		case !bytes.Equal(found.item.Hash, r.Hash):
			return nil, &fork{found.folder, c.folder}
		}
	}
	return found.item, nil
}

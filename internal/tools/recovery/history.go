package recovery

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

// history is the end of the cell's past, as far as the folders prove it.
type history struct {
	// certificates are consecutive, and end with the base. There is at least one. A store that is
	// ahead of the base cannot start until two variants have certified its checkpoint again.
	certificates []*wire.Certificate
	// rounds are consecutive, and follow the base.
	rounds []provenRound
	// accepted follow those. A monitor had saved them, and no folder shows whether they were committed.
	// If they were, clients may have been answered from them. If not, no client was told that they had no
	// effect. So the new log takes them, but they prove nothing about the seats or about other folders.
	accepted []provenRound
}

type provenRound struct {
	*wire.JournalEntry
	decoded *wire.Round
}

func (h *history) base() *wire.Certificate { return h.certificates[len(h.certificates)-1] }
func (h *history) lastRound() uint64       { return h.base().Round + uint64(len(h.rounds)) }

// replayed returns every round of the new log.
func (h *history) replayed() []provenRound { return slices.Concat(h.rounds, h.accepted) }

// end returns the number and the hash of the new log's last round.
func (h *history) end() (number uint64, hash []byte) {
	number = h.lastRound() + uint64(len(h.accepted))
	return number, h.hashOf(number)
}

// hashOf returns that of a round of the new log, from the base's on, and nil past its end.
func (h *history) hashOf(round uint64) []byte {
	switch {
	case round == h.base().Round:
		return h.base().Hash
	case round <= h.lastRound():
		return h.rounds[round-h.base().Round-1].Hash
	case round-h.lastRound() <= uint64(len(h.accepted)):
		return h.accepted[round-h.lastRound()-1].Hash
	}
	return nil
}

func (h *history) lastHash() []byte { return h.hashOf(h.lastRound()) }

func (h *history) lastWallTime() int64 {
	if len(h.rounds) == 0 {
		return h.base().WallTime
	}
	return h.rounds[len(h.rounds)-1].decoded.WallTime
}

// contradicts reports whether a certificate is beyond the history, or differs from its own.
func (h *history) contradicts(c *wire.Certificate) bool {
	oldest := h.certificates[0].Number
	return c.Number > h.base().Number || c.Number >= oldest && certificateClaim(c) != certificateClaim(h.certificates[c.Number-oldest])
}

// lacks reports whether a round comes after the base, and is not the history's own.
func (h *history) lacks(r *wire.JournalEntry) bool {
	end, _ := h.end()
	return r.Number > end || r.Number > h.base().Round && !bytes.Equal(r.Hash, h.hashOf(r.Number))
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
	return &history{certificates: run[max(len(run)-wire.MaxKept, 0):]}
}

// byNumber has the rounds of some folders, each number's in the order of those.
type byNumber map[uint64][]held[*wire.JournalEntry]

func (b byNumber) add(f *Folder, rounds []*wire.JournalEntry) {
	for _, r := range rounds {
		b[r.Number] = append(b[r.Number], held[*wire.JournalEntry]{r, f})
	}
}

// extend adds every round that follows. A monitor's log may have gone on while it was stale, so its rounds
// only fill in where no executor has one. Those that it had only accepted come last, and of those the
// newest log's first: as in an election, that one holds all that was committed with the others' help.
func (h *history) extend(executors, monitors []*Folder, p *prover) *fork {
	committed, accepted := byNumber{}, byNumber{}
	for _, f := range slices.Concat(executors, monitors) {
		committed.add(f, f.Rounds)
	}
	for _, f := range slices.SortedStableFunc(slices.Values(monitors), newestFirst) {
		accepted.add(f, f.Accepted)
	}
	for {
		end, _ := h.end()
		next, forked := h.next(committed[end+1], p)
		certain := next != nil
		if !certain {
			next, _ = h.next(accepted[end+1], p)
		}
		if next == nil || forked != nil {
			return forked
		}
		decoded := new(wire.Round)
		err := proto.Unmarshal(next.Round, decoded)
		if err != nil {
			return nil // no monitor's, so its folder is reported for holding it
		}
		h.accepted = append(h.accepted, provenRound{next, decoded})
		if certain { // and so is every round that leads to it
			h.rounds = append(h.rounds, h.accepted...)
			h.accepted = nil
		}
	}
}

func newestFirst(a, b *Folder) int {
	return cmp.Or(cmp.Compare(b.Last.Term, a.Last.Term), cmp.Compare(b.Last.Index, a.Last.Index))
}

// next picks the round that follows the last from candidates, among which the executors' come first.
func (h *history) next(candidates []held[*wire.JournalEntry], p *prover) (*wire.JournalEntry, *fork) {
	var found held[*wire.JournalEntry]
	_, previous := h.end()
	for _, c := range candidates {
		r := c.item
		switch {
		case !bytes.Equal(r.Hash, wire.RoundHash(previous, r.Number, r.Round)):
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

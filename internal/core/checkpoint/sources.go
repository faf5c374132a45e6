package checkpoint

import (
	"bytes"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A source may take dawdleTicks longer than another over a range. For each tick
// beyond that it is asked last for dawdlePenalty, since the whole store waits for it.
const (
	dawdleTicks   = node.Second
	dawdlePenalty = 16
)

// source is a peer that has been asked for a lane's range.
type source struct {
	id, variant string
	answer      *wire.Range
	answeredAt  node.Ticks
}

// wholePeers lists those that can serve ranges, and have reached a checkpoint.
func (k *Keeper) wholePeers(reached uint64) []*wire.Member {
	return slices.DeleteFunc(k.peers(), func(m *wire.Member) bool {
		return m.Status.Phase != wire.Status_WHOLE || m.Status.Applied+rangeLag < k.view.Certified || m.Status.Applied < reached
	})
}

// trusts reports whether the copy that an operator has named is to serve alone. It
// is until three variants could, since the second may be a liar that serves nothing.
func (k *Keeper) trusts(peers []*wire.Member) bool {
	variants, present := map[string]bool{}, false
	for _, m := range peers {
		variants[m.Variant], present = true, present || m.Id == k.view.Trusted
	}
	return present && len(variants) < wire.SeatCount
}

// pickSources returns some of the peers: of up to that many variants and at least
// two, standbys before actives; or the one copy that is trusted; or nil.
func (k *Keeper) pickSources(peers []*wire.Member, variants int, first string) (sources []*source) {
	if k.trusts(peers) {
		return []*source{{id: k.view.Trusted}}
	}
	burden := func(m *wire.Member) int {
		switch {
		case m.Id == first:
			return -1
		case m.Role == wire.Member_ACTIVE:
			return int(k.shunned(m.Id) + node.Second)
		}
		return int(k.shunned(m.Id))
	}
	slices.SortStableFunc(peers, func(a, b *wire.Member) int { return burden(a) - burden(b) })
	for _, m := range peers {
		if len(sources) >= 2 && k.shunned(m.Id) > shunTicks && first == "" {
			break // only to clear a suspect is a third source worth a long wait
		}
		if len(sources) < variants && !slices.ContainsFunc(sources, func(s *source) bool { return s.variant == m.Variant }) {
			sources = append(sources, &source{id: m.Id, variant: m.Variant})
		}
	}
	if len(sources) < 2 {
		return nil
	}
	return sources
}

func (k *Keeper) receiveRange(from *node.Peer, answer *wire.Range) {
	if k.resync == nil {
		return
	}
	for _, l := range k.resync.lanes {
		i := l.awaited(from.ID)
		if i < 0 || answer.Request.GetCheckpoint() != l.request.Checkpoint || !bytes.Equal(answer.Request.GetStart(), l.start) ||
			i == 0 && answer.Request.GetDigestOnly() { // of an earlier attempt, in a cell that has stopped
			continue
		}
		k.shunIfDawdling(l, from.ID)
		s := answer.Statement
		switch {
		case s == nil:
			k.shun(from.ID, node.Second/2)
		case s.Kind != wire.Statement_RANGE || s.Number != l.request.Checkpoint || !bytes.Equal(s.Subject, rangeSubject(l.request)):
			k.shun(from.ID, cheatTicks)
		default:
			l.sources[i].answer, l.sources[i].answeredAt = answer, k.ticks
			return
		}
		l.doWithout(from.ID)
		return
	}
}

// shunIfDawdling is called when a peer ends the lane's wait for it, in whatever way.
// It is measured against the other sources, so a stall of the cell shuns nobody.
func (k *Keeper) shunIfDawdling(l *lane, peer string) {
	for _, other := range l.sources {
		if other.answer != nil {
			k.shun(peer, min(dawdlePenalty*(k.ticks-other.answeredAt-dawdleTicks), cheatTicks))
		}
	}
}

// attested reports whether the records of a lane's range bear the digests of
// two variants, and has the monitor judge any source that dissents.
func (k *Keeper) attested(l *lane) bool {
	sender, retried := l.sources[0], l.suspect
	l.suspect = ""
	digest := sender.answer.Digest()
	if !bytes.Equal(digest, sender.answer.Statement.Digests) {
		k.accuse(sender.id, sender.answer.Statement)
		return false
	}
	agreeing, statements := 0, []*wire.Statement(nil)
	for _, s := range l.sources {
		statements = append(statements, s.answer.Statement)
		if bytes.Equal(s.answer.Statement.Digests, digest) {
			agreeing++
		}
	}
	if agreeing < len(l.sources) {
		k.resync.doubted = true
		k.env.Log().Warn("sources disagree on a range", "checkpoint", l.request.Checkpoint, "sender", sender.id)
		k.complain(statements...)
	}
	if agreeing < min(2, len(l.sources)) {
		if len(l.sources) == 2 && retried == "" {
			l.suspect = sender.id
		}
		k.shun(sender.id, shunTicks)
		return false
	}
	return true
}

// awaited returns the index of a peer whose answer the lane waits for, or -1.
func (l *lane) awaited(peer string) int {
	return slices.IndexFunc(l.sources, func(s *source) bool { return s.id == peer && s.answer == nil })
}

// doWithout stops waiting for a peer. The range goes on if its sender and one
// other are left: a third source may be the liar, who must not have a veto.
func (l *lane) doWithout(peer string) {
	switch i := l.awaited(peer); {
	case i > 0 && len(l.sources) > 2:
		l.sources = slices.Delete(l.sources, i, i+1)
	case i >= 0:
		l.request, l.sources, l.suspect = nil, nil, ""
	}
}

// giveUpOnSilent does without the sources that have let a lane's deadline pass.
func (k *Keeper) giveUpOnSilent(l *lane) {
	due := l.request.Checkpoint <= k.certified
	for _, s := range slices.Clone(l.sources) {
		if s.answer == nil && due {
			k.shun(s.id, cheatTicks)
		}
		l.doWithout(s.id)
	}
}

// abandonRanges does without a peer that is gone, which may be its way of refusing.
func (k *Keeper) abandonRanges(peer string) {
	if k.resync == nil {
		return
	}
	for _, l := range k.resync.lanes {
		if l.awaited(peer) >= 0 {
			k.shun(peer, shunTicks)
			k.shunIfDawdling(l, peer)
			l.doWithout(peer)
		}
	}
}

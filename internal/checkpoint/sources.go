package checkpoint

import (
	"bytes"
	"slices"

	"ledgerline/internal/node"
	"ledgerline/internal/wire"
)

// source is a peer that has been asked for a lane's range.
type source struct {
	id, variant string
	answer      *wire.Range
}

// pickSources returns peers of up to that many variants and at least two,
// standbys before actives; or the one copy that an operator has named; or nil.
func (k *Keeper) pickSources(variants int, first string) (sources []*source) {
	peers := slices.DeleteFunc(k.peers(), func(m *wire.Member) bool {
		return m.Status.Phase != wire.Status_WHOLE || m.Status.Applied+rangeLag < k.view.Certified
	})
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
		if len(sources) >= 2 && k.shunned(m.Id) > shunTicks {
			break // a third source is not worth waiting for one that has cheated
		}
		if len(sources) < variants && !slices.ContainsFunc(sources, func(s *source) bool { return s.variant == m.Variant }) {
			sources = append(sources, &source{id: m.Id, variant: m.Variant})
		}
	}
	if len(sources) >= 2 {
		return sources
	}
	if slices.ContainsFunc(peers, func(m *wire.Member) bool { return m.Id == k.view.Trusted }) {
		return []*source{{id: k.view.Trusted}}
	}
	return nil
}

func (k *Keeper) receiveRange(from *node.Peer, answer *wire.Range) {
	if k.resync == nil {
		return
	}
	for _, l := range k.resync.lanes {
		i := l.awaited(from.ID)
		if i < 0 || answer.Request.GetCheckpoint() != l.request.Checkpoint || !bytes.Equal(answer.Request.GetStart(), l.start) {
			continue
		}
		s := answer.Statement
		switch {
		case s == nil:
			k.shun(from.ID, node.Second/2)
		case s.Kind != wire.Statement_RANGE || s.Number != l.request.Checkpoint || !bytes.Equal(s.Subject, rangeSubject(l.request)):
			k.shun(from.ID, cheatTicks)
		default:
			l.sources[i].answer = answer
			return
		}
		l.doWithout(from.ID)
		return
	}
}

// attested reports whether the records of a lane's range bear the digests of
// two variants, and has the monitor judge any source that dissents.
func (k *Keeper) attested(l *lane) bool {
	sender, retried := l.sources[0], l.suspect
	l.suspect = ""
	digest := sender.answer.Digest()
	if !bytes.Equal(digest, sender.answer.Statement.Digests) {
		k.shun(sender.id, cheatTicks)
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
			l.doWithout(peer)
		}
	}
}

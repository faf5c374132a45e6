package checkpoint

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
)

// A source may take dawdleTicks longer than another over a range. For each tick
// beyond that it is asked last for dawdlePenalty, since the whole store waits for it.
const (
	dawdleTicks   = node.Second
	dawdlePenalty = 16
)

// A suspect is asked for the records suspectAttempts times. It may refuse for being busy, but must not have a veto.
const suspectAttempts = 4

// source is a peer that has been asked for a lane's range.
type source struct {
	id, variant string
	answer      *wire.Range
	answeredAt  node.Ticks
}

// wholePeers lists those that can serve ranges, and have reached a checkpoint.
func (mgr *Manager) wholePeers(reached uint64) []*wire.Member {
	return slices.DeleteFunc(mgr.peers(), func(m *wire.Member) bool {
		return m.Status.Phase != wire.Status_WHOLE || m.Status.Applied+rangeLag < mgr.view.Certified || m.Status.Applied < reached
	})
}

// trusts reports whether the copy that an operator has named is to serve alone. It
// is until three variants could, since the second may be a liar that serves nothing.
func (mgr *Manager) trusts(peers []*wire.Member) bool {
	variants, present := map[string]bool{}, false
	for _, m := range peers {
		variants[m.Variant], present = true, present || m.Id == mgr.view.Trusted
	}
	return present && len(variants) < wire.SeatCount
}

// pickSources returns some of the peers: of up to that many variants and at least
// two, standbys first, then holders, challengers and any that is held back; or the one copy that is trusted; or nil.
func (mgr *Manager) pickSources(peers []*wire.Member, variants int, first string) (sources []*source) {
	if mgr.trusts(peers) {
		return []*source{{id: mgr.view.Trusted}}
	}
	burden := func(m *wire.Member) int {
		switch {
		case m.Id == first:
			return -1
		case mgr.keepsWaiting(m):
			return int(mgr.avoided(m.Id) + 3*node.Second)
		case m.Challenges != 0:
			return int(mgr.avoided(m.Id) + 2*node.Second)
		case m.Role == wire.Member_ACTIVE:
			return int(mgr.avoided(m.Id) + node.Second)
		}
		return int(mgr.avoided(m.Id))
	}
	slices.SortStableFunc(peers, func(a, b *wire.Member) int { return burden(a) - burden(b) })
	for _, m := range peers {
		if len(sources) >= 2 && mgr.avoided(m.Id) > avoidTicks && first == "" {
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

// everySource returns one copy of each variant, and all others that have not lately failed this executor; or as pickSources does.
// A range that lacks an honest witness is asked of those too, since one of them may only have been away.
func (mgr *Manager) everySource(d *doubt) []*source {
	first := d.suspect
	if d.attempts > suspectAttempts || mgr.avoided(first) > avoidTicks {
		first = ""
	}
	peers := mgr.wholePeers(0)
	sources := mgr.pickSources(peers, len(peers), first)
	if len(sources) < 2 {
		return sources
	}
	for _, m := range peers {
		picked := slices.ContainsFunc(sources, func(s *source) bool { return s.id == m.Id })
		if !picked && (!mgr.failed(m.Id) || d.awaitsFellow) {
			sources = append(sources, &source{id: m.Id, variant: m.Variant})
		}
	}
	return sources
}

func (mgr *Manager) receiveRange(from *node.Peer, answer *wire.Range) {
	if mgr.resync == nil {
		return
	}
	mgr.credit(from.ID, answer)
	for _, l := range mgr.resync.lanes {
		i := l.awaited(from.ID)
		if i < 0 || answer.Request.GetCheckpoint() != l.request.Checkpoint || !bytes.Equal(answer.Request.GetStart(), l.start) ||
			i == 0 && answer.Request.GetDigestOnly() { // of an earlier attempt, in a cell that has stopped
			continue
		}
		mgr.avoidIfDawdling(l, from.ID)
		s := answer.Statement
		switch {
		case s == nil:
			mgr.avoid(from.ID, node.Second/2)
		case s.Kind != wire.Statement_RANGE || s.Number != l.request.Checkpoint || !bytes.Equal(s.Subject, l.request.Subject()):
			mgr.avoid(from.ID, cheatTicks)
		default:
			l.sources[i].answer, l.sources[i].answeredAt = answer, mgr.ticks
			return
		}
		l.doWithout(from.ID)
		mgr.replaceWitness(l)
		return
	}
}

// avoidIfDawdling is called when a peer ends the lane's wait for it, in whatever way.
// It is measured against the other sources, so a stall of the cell gets no peer avoided.
func (mgr *Manager) avoidIfDawdling(l *lane, peer string) {
	for _, other := range l.sources {
		if other.answer != nil {
			mgr.avoid(peer, min(dawdlePenalty*(mgr.ticks-other.answeredAt-dawdleTicks), cheatTicks))
		}
	}
}

// attested reports whether the records of a lane's range may be believed: all its sources
// vouch for them or, after a dissent, the verdict of every copy does. The monitor is shown any dissent.
func (mgr *Manager) attested(l *lane) bool {
	sender := l.sources[0]
	if !bytes.Equal(sender.answer.Digest(), sender.answer.Statement.Digests) {
		mgr.accuse(sender.id, sender.answer.Statement)
		return false
	}
	var poll quorum.Poll[struct{}]
	complaint := &wire.Complaint{Range: l.request}
	for _, s := range l.sources {
		poll.Add(quorum.Claim[struct{}]{Executor: s.id, Variant: s.variant, Answer: s.answer.Statement.Digests})
		complaint.Statements = append(complaint.Statements, s.answer.Statement)
	}
	if !poll.Unanimous() {
		mgr.env.Log().Warn("sources disagree on a range", "checkpoint", l.request.Checkpoint, "sender", sender.id)
		mgr.tellLeader(&wire.Message{Body: &wire.Message_Complaint{Complaint: complaint}})
	}
	switch {
	case l.doubt != nil && len(l.sources) > 1:
		return mgr.settleDoubt(l, &poll)
	case poll.Unanimous():
		l.doubt = nil
		if len(l.sources) > 1 && !mgr.corroborated(l) && (len(l.dropped) > 0 || mgr.nextWitness(l) != nil || mgr.fellowCouldTell(l) || mgr.honestCouldTell(l)) {
			l.doubt = new(doubt)
		}
		return l.doubt == nil
	}
	l.doubt = doubtOf(&poll)
	return false
}

func doubtOf(poll *quorum.Poll[struct{}]) *doubt {
	agreed, _, found := poll.Majority()
	for _, claim := range poll.Claims() {
		if found && !claim.Agrees(agreed) {
			return &doubt{suspect: claim.Executor, outvoted: true}
		}
	}
	return &doubt{suspect: poll.Claims()[0].Executor}
}

// settleDoubt reports whether every copy's answers have a verdict, and the sender's agrees with it. Without one, the range waits.
func (mgr *Manager) settleDoubt(l *lane, poll *quorum.Poll[struct{}]) bool {
	var absent []string
	for _, s := range l.dropped {
		absent = append(absent, s.variant)
	}
	verdict, _, found := poll.Verdict(absent)
	wasNeeded := l.doubt.awaitsFellow
	l.doubt.awaitsFellow = false
	if !found {
		return false
	}
	if poll.Unanimous() && !mgr.corroborated(l) && mgr.fellowCouldTell(l) {
		l.doubt.awaitsFellow = slices.ContainsFunc(mgr.view.Members, mgr.isAbsentFellow)
		return false
	}
	if !quorum.Corroborated(poll.Vouching(verdict), mgr.self.Variant) && mgr.honestCouldTell(l) {
		l.doubt.awaitsFellow = true
		return false
	}
	for _, claim := range poll.Claims() {
		if !claim.Agrees(verdict) {
			mgr.avoid(claim.Executor, cheatTicks)
		} else if wasNeeded && mgr.failed(claim.Executor) {
			mgr.fetcher.doubted[claim.Executor] = true
		}
	}
	if poll.Unanimous() && l.doubt.outvoted && !mgr.failed(l.doubt.suspect) {
		mgr.avoid(l.doubt.suspect, cheatTicks) // or it could have every range asked twice
		mgr.fetcher.doubted[l.doubt.suspect] = true
	}
	l.doubt = nil
	return poll.Claims()[0].Agrees(verdict)
}

// awaited returns the index of a peer whose answer the lane waits for, or -1.
func (l *lane) awaited(peer string) int {
	return slices.IndexFunc(l.sources, func(s *source) bool { return s.id == peer && s.answer == nil })
}

// doWithout stops waiting for a peer. The range goes on if its sender and another
// variant are left: a third may be the liar, who must not have a veto.
func (l *lane) doWithout(peer string) {
	seconds := func(s *source) bool { return s.id != peer && s.variant != l.sources[0].variant }
	switch i := l.awaited(peer); {
	case i > 0 && slices.ContainsFunc(l.sources, seconds):
		l.dropped = append(l.dropped, l.sources[i])
		l.sources = slices.Delete(l.sources, i, i+1)
	case i >= 0:
		l.request, l.sources = nil, nil
	}
}

func (l *lane) variants() (variants []string) {
	for _, s := range l.sources {
		variants = append(variants, s.variant)
	}
	return variants
}

// corroborated reports whether a lane's sources, if they agree, cannot be just a rotten copy and a liar.
// This executor's own variant counts as honest, since a liar's resync is worth nothing anyway.
func (mgr *Manager) corroborated(l *lane) bool {
	return quorum.Corroborated(l.variants(), mgr.self.Variant)
}

// fellowCouldTell reports whether a copy of this executor's own variant may hold the state, and is not among
// a lane's sources. No liar can keep that one from answering, so to wait for it gives none a veto.
func (mgr *Manager) fellowCouldTell(l *lane) bool {
	unheard := func(m *wire.Member) bool {
		return m.Variant == mgr.self.Variant && !includes(l.sources, m.Id) && !mgr.failed(m.Id)
	}
	return slices.ContainsFunc(mgr.view.Members, mgr.isAbsentFellow) || slices.ContainsFunc(mgr.wholePeers(0), unheard)
}

// honestCouldTell reports whether the copies that are not among a lane's sources include one that is sure to be honest.
func (mgr *Manager) honestCouldTell(l *lane) bool {
	unheard := mgr.view.Witnesses()
	maps.DeleteFunc(unheard, func(id, _ string) bool { return id == mgr.self.ID || includes(l.sources, id) })
	return quorum.IncludesHonest(maps.Values(unheard))
}

// isAbsentFellow leaves out those that will come back with nothing.
func (mgr *Manager) isAbsentFellow(m *wire.Member) bool {
	return m.Variant == mgr.self.Variant && m.Id != mgr.self.ID && m.Status == nil && !m.ComesBackEmpty()
}

func includes(sources []*source, peer string) bool {
	return slices.ContainsFunc(sources, func(s *source) bool { return s.id == peer })
}

// nextWitness returns a peer that a lane has not asked, of a third variant or else of one that has a single source; or nil.
func (mgr *Manager) nextWitness(l *lane) (witness *wire.Member) {
	const enough = 2
	best := math.MaxInt
	for _, m := range mgr.wholePeers(0) {
		fellows := len(slices.DeleteFunc(l.variants(), func(variant string) bool { return variant != m.Variant }))
		if fellows >= enough || includes(l.sources, m.Id) || includes(l.dropped, m.Id) || mgr.failed(m.Id) {
			continue
		}
		rank := fellows
		if mgr.avoided(m.Id) > avoidTicks {
			rank += enough
		}
		if rank < best {
			witness = m
			best = rank
		}
	}
	return witness
}

// addWitnesses asks more peers for a range's digest, until they would corroborate it.
func (mgr *Manager) addWitnesses(l *lane) {
	for l.doubt == nil && len(l.sources) > 1 && !mgr.corroborated(l) {
		m := mgr.nextWitness(l)
		if m == nil {
			return
		}
		l.sources = append(l.sources, &source{id: m.Id, variant: m.Variant})
		mgr.env.Send(m.Id, &wire.Message{Body: &wire.Message_RangeRequest{RangeRequest: l.request}})
	}
}

// replaceWitness makes up for a peer that has dropped out, while the range's checkpoint is still to come.
func (mgr *Manager) replaceWitness(l *lane) {
	if l.request.GetCheckpoint() > mgr.certified {
		mgr.addWitnesses(l)
	}
}

// giveUpOnSilent does without the sources that have let a lane's deadline pass. They are
// not asked again for a long time, so a range that is not in doubt can afford to start afresh.
func (mgr *Manager) giveUpOnSilent(l *lane) {
	due := l.request.Checkpoint <= mgr.certified
	for _, s := range slices.Clone(l.sources) {
		if s.answer == nil && due {
			mgr.avoid(s.id, cheatTicks)
		}
		l.doWithout(s.id)
	}
	if l.doubt == nil {
		l.request, l.sources, l.limitBytes = nil, nil, 0
	}
}

// abandonRanges does without a peer that is gone, which may be its way of refusing.
func (mgr *Manager) abandonRanges(peer string) {
	if mgr.resync == nil {
		return
	}
	mgr.windowOf(peer).debts = nil
	for _, l := range mgr.resync.lanes {
		if l.awaited(peer) >= 0 {
			mgr.avoid(peer, avoidTicks)
			mgr.avoidIfDawdling(l, peer)
			l.doWithout(peer)
			mgr.replaceWitness(l)
		}
	}
}

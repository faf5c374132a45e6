package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"ledgerline/internal/core/bulk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// fetchAhead is how many checkpoints may be asked for at once.
	fetchAhead = 8
	// They travel in parts, of which so many are the size of a range.
	partsPerRange = 3

	// fetchTicks is how long a peer has for each part, before another is asked.
	fetchTicks = 4 * node.Tenth
	// A part that is late is still taken for lateTicks.
	lateTicks = 300 * node.Second
	// So many retries may be late before the next has to wait, since all of a machine's executors fall silent together.
	// The wait then begins at fetchTicks, and doubles with each.
	promptRetries, mostDoublings = 3, 6
	// A peer that fails to serve is asked last for a while; one that cheats, for long.
	avoidTicks = 3 * node.Second
	cheatTicks = 60 * node.Second
)

// fetcher gets certified checkpoints from peers. It need not trust them, since
// the certificate gives the digest and the size.
type fetcher struct {
	pending []*download
	linked  map[string]bool
	// avoidedUntil orders the peers: the one whose time is earliest is asked first.
	avoidedUntil map[string]node.Ticks
	// doubted are those that are avoided only for a dissent that did not recur. They may be the sound ones.
	doubted map[string]bool
	// sourcedAt is when the next checkpoint last had a peer that holds it.
	sourcedAt node.Ticks
	// timedOut is the newest checkpoint for which a source has been too slow.
	timedOut uint64
	// lateRetries counts the retries in a row that did no better than the first source. The next waits until retryAt.
	lateRetries int
	retryAt     node.Ticks
}

type download struct {
	number   uint64
	source   string
	patience node.Ticks
	deadline node.Ticks
	// slack is what is left of the time that its parts may take, all together, beyond the patience for each.
	slack node.Ticks
	data  []byte
	// asked is the size of the last part that was asked for.
	asked int
	// isPaused says that the next has waited for the budget since pausedAt.
	isPaused bool
	pausedAt node.Ticks
	// isLate says that it has missed a deadline, so that another source may be tried beside it.
	// isRetry marks such a try until its first part comes or is late. There is one at a time.
	isLate, isRetry bool
}

func newFetcher() fetcher {
	return fetcher{linked: map[string]bool{}, avoidedUntil: map[string]node.Ticks{}, doubted: map[string]bool{}}
}

// abandon drops the downloads from one peer, or from all.
func (f *fetcher) abandon(source string) {
	f.pending = slices.DeleteFunc(f.pending, func(d *download) bool { return source == "" || d.source == source })
}

func (mgr *Manager) avoid(peer string, ticks node.Ticks) {
	mgr.fetcher.avoidedUntil[peer] = max(mgr.fetcher.avoidedUntil[peer], mgr.ticks+ticks)
	if ticks > avoidTicks {
		delete(mgr.fetcher.doubted, peer)
	}
}

// failed reports whether a peer has lately cheated, or kept a range waiting, so that not even a doubt is worth asking it.
func (mgr *Manager) failed(peer string) bool {
	return mgr.avoided(peer) > avoidTicks && !mgr.fetcher.doubted[peer]
}

// avoided is for how much longer a peer is asked last.
func (mgr *Manager) avoided(peer string) node.Ticks {
	return max(mgr.fetcher.avoidedUntil[peer]-mgr.ticks, 0)
}

func (mgr *Manager) fetch() {
	f := &mgr.fetcher
	mgr.expireDownloads()
	if mgr.executing || mgr.logged >= mgr.view.Certified || mgr.held[mgr.logged+1] != nil {
		f.sourcedAt = mgr.ticks
	}
	for number := mgr.logged + 1; !mgr.executing && number <= mgr.logged+fetchAhead && mgr.certificates[number] != nil; number++ {
		mgr.resume(number)
		if mgr.held[number] != nil || mgr.waitsForTurn(number) || mgr.isFarAhead(number) || f.has(func(d *download) bool { return d.number == number && !d.isLate }) {
			continue
		}
		isRetry := f.has(func(d *download) bool { return d.number == number })
		if isRetry && (mgr.ticks < f.retryAt || f.has(func(d *download) bool { return d.isRetry })) {
			continue
		}
		source := mgr.holderOf(number)
		if source == "" {
			return
		}
		if mgr.mayAskForPart(source, number) {
			mgr.download(number, source, isRetry)
		}
	}
}

// isFarAhead reports whether the store has too much to take before a checkpoint. Its next does not count, lest it then wait for a fetch.
func (mgr *Manager) isFarAhead(number uint64) bool {
	var bytes uint64
	for earlier := mgr.applied + 2; earlier < number; earlier++ {
		bytes += mgr.certificates[earlier].GetSize()
	}
	return bytes > uint64(mgr.shareBytes)
}

// resume asks for a checkpoint's next parts, if the budget allows. The wait for that does not count against their sources.
func (mgr *Manager) resume(number uint64) {
	for _, d := range mgr.fetcher.pending {
		if d.number == number && d.isPaused && mgr.mayAskForPart(d.source, number) {
			d.deadline += mgr.ticks - d.pausedAt
			mgr.askForPart(d)
		}
	}
}

func (f *fetcher) has(is func(*download) bool) bool { return slices.ContainsFunc(f.pending, is) }

func (f *fetcher) indexOf(number uint64, source string) int {
	return slices.IndexFunc(f.pending, func(d *download) bool { return d.number == number && d.source == source })
}

// expireDownloads keeps those that are merely late. Their parts may be on their way over a slow link, which asking again would only fill.
func (mgr *Manager) expireDownloads() {
	f := &mgr.fetcher
	for _, d := range f.pending {
		if mgr.ticks <= d.deadline || d.source == "" || d.isPaused || d.isLate {
			continue
		}
		mgr.avoid(d.source, avoidTicks)
		f.timedOut = max(f.timedOut, d.number)
		if d.isRetry {
			f.lateRetries++
		}
		if d.isRetry && f.lateRetries >= promptRetries {
			f.retryAt = mgr.ticks + fetchTicks<<min(f.lateRetries-promptRetries, mostDoublings)
		}
		d.isLate, d.isRetry, d.deadline = true, false, mgr.ticks+lateTicks
	}
	f.pending = slices.DeleteFunc(f.pending, func(d *download) bool {
		return mgr.ticks > d.deadline && !d.isPaused || d.number <= mgr.logged || mgr.held[d.number] != nil
	})
	if len(f.pending) == 0 {
		f.lateRetries, f.retryAt = 0, 0
	}
}

// download goes on where the source's late one has come to, if it has one.
func (mgr *Manager) download(number uint64, source string, isRetry bool) {
	f := &mgr.fetcher
	if f.indexOf(number, source) < 0 {
		f.pending = append(f.pending, &download{number: number, source: source})
	}
	d := f.pending[f.indexOf(number, source)]
	d.isLate, d.isRetry = false, isRetry
	// When even the best source has failed lately, it is this machine that is slow.
	d.patience = fetchTicks + mgr.avoided(source)/2
	if mgr.resync != nil && !mgr.resync.copied {
		d.patience += queueTicks // its parts queue behind the ranges
	}
	if number <= f.timedOut {
		// A source reads all of a checkpoint before it sends any, so no fixed patience would do for every size.
		d.slack = fetchTicks * node.Ticks(mgr.certificates[number].Size/uint64(mgr.partBytes))
	}
	mgr.renewDeadline(d)
	mgr.askForPart(d)
}

func (mgr *Manager) renewDeadline(d *download) {
	d.deadline = mgr.ticks + min(d.patience, avoidTicks) + d.slack
	if d.isLate {
		d.deadline = mgr.ticks + lateTicks
	}
}

// awaitNextPart renews a source's time only for each usual part's worth. A smaller one earns it
// no more than the budget and the distance take, or a liar could draw a checkpoint out piece by piece.
func (mgr *Manager) awaitNextPart(d *download, got int) {
	d.deadline += bulk.PieceTicks + 2*node.Ticks(time.Duration(mgr.view.GetDistanceMs())*time.Millisecond/node.Tick)
	if len(d.data)%mgr.partBytes < got {
		d.slack = min(d.slack, max(d.deadline-mgr.ticks, 0))
		mgr.renewDeadline(d)
	}
	d.isPaused, d.pausedAt = true, mgr.ticks
	mgr.resume(d.number)
}

func (mgr *Manager) askForPart(d *download) {
	request := &wire.CheckpointRequest{Number: d.number, Offset: uint64(len(d.data))}
	d.asked, d.isPaused = mgr.partBytes, false
	if mgr.isPaced(d.source) && !mgr.isFresh(d.number) {
		d.asked = min(d.asked, mgr.budget.Piece())
		request.LimitBytes = uint32(d.asked)
	}
	mgr.pay(d.source, mgr.priceOf(d))
	mgr.env.Send(d.source, &wire.Message{Body: &wire.Message_CheckpointRequest{CheckpointRequest: request}})
}

// priceOf is the size that a download's next part should have.
func (mgr *Manager) priceOf(d *download) int {
	return min(d.asked, max(int(mgr.certificates[d.number].GetSize())-len(d.data), 0))
}

// holderOf picks a peer that should have a checkpoint: one that has applied it,
// or an active that is keeping up, and so has made it, however far its store lags.
func (mgr *Manager) holderOf(number uint64) (best string) {
	for _, m := range mgr.peers() {
		made := m.Role == wire.Member_ACTIVE && m.LagMs < 200 && m.Status.WantedRound != 0
		if m.Status.KeptAfter < number && (m.Status.Applied >= number || made) && (best == "" || mgr.avoided(m.Id) < mgr.avoided(best)) {
			best = m.Id
		}
	}
	return best
}

// peers lists the other executors that can be asked, from a random place, to spread the load.
func (mgr *Manager) peers() (peers []*wire.Member) {
	for _, m := range mgr.view.Members {
		if m.Status != nil && mgr.fetcher.linked[m.Id] {
			peers = append(peers, m)
		}
	}
	if len(peers) == 0 {
		return nil
	}
	first := node.Draw(mgr.env) % uint64(len(peers))
	return slices.Concat(peers[first:], peers[:first])
}

func (mgr *Manager) receivePart(from string, part *wire.CheckpointPart) {
	f := &mgr.fetcher
	i := f.indexOf(part.Number, from)
	if i < 0 || f.pending[i].isPaused || part.Offset != uint64(len(f.pending[i].data)) {
		return
	}
	d := f.pending[i]
	// One of another size may answer an earlier request. Release 0.7.0 heeds no limit, and sends a whole part.
	fills := func(limit int) bool { return uint64(len(part.Data)) == min(part.Size-part.Offset, uint64(limit)) }
	if part.Statement != nil && !fills(d.asked) && !fills(mgr.partBytes) {
		return
	}
	verdict := mgr.judgePart(d, part)
	if verdict == partial || verdict == complete {
		if d.isRetry {
			f.lateRetries = 0
		}
		mgr.pay(from, max(len(part.Data)-d.asked, 0))
	}
	d.isRetry = false
	switch verdict {
	case partial:
		f.pending = slices.DeleteFunc(f.pending, func(rival *download) bool {
			return rival.number == d.number && rival.isLate && len(rival.data) < len(d.data)
		})
		f.sourcedAt = mgr.ticks
		mgr.awaitNextPart(d, len(part.Data))
		return
	case lacking:
		// It may be a moment from having it: wait that moment before asking anyone again.
		mgr.avoid(from, node.Tenth)
		mgr.pay(from, -mgr.priceOf(d))
		d.source, d.isLate, d.deadline = "", false, mgr.ticks+2
		return
	case cheating:
		mgr.env.Log().Warn("rejected a checkpoint", "number", d.number, "from", from)
		mgr.avoid(from, cheatTicks)
		mgr.complain(part.Statement)
	case corrupt:
		mgr.env.Log().Warn("rejected a checkpoint", "number", d.number, "from", from)
		mgr.accuse(from, part.Statement)
	case complete:
		f.sourcedAt = mgr.ticks
		mgr.held[d.number] = &held{digest: wire.Digest(mgr.certificates[d.number].Digest), size: len(d.data), changes: d.data}
	}
	f.pending = slices.Delete(f.pending, i, i+1)
}

type verdict int

const (
	partial verdict = iota
	complete
	lacking
	cheating
	// corrupt bytes came under the true digest.
	corrupt
)

func (mgr *Manager) judgePart(d *download, part *wire.CheckpointPart) verdict {
	c := mgr.certificates[d.number]
	if part.Statement == nil || c == nil || d.number <= mgr.logged || mgr.held[d.number] != nil {
		return lacking
	}
	// A single part is checked against the digest at once. More are gathered only up to the certified size.
	if !bytes.Equal(part.Statement.Digests, slices.Concat(c.Chain, c.Digest)) ||
		part.Size > max(c.Size, uint64(mgr.partBytes)) || part.Offset > part.Size {
		return cheating
	}
	if d.data == nil {
		d.data = part.Data
	} else {
		d.data = append(slices.Grow(d.data, int(part.Size-part.Offset)), part.Data...)
	}
	if uint64(len(d.data)) < part.Size {
		return partial
	}
	if digest := sha256.Sum256(d.data); !bytes.Equal(digest[:], c.Digest) {
		return corrupt
	}
	return complete
}

// complain shows the monitor what peers have signed. It decides who was wrong.
func (mgr *Manager) complain(statements ...*wire.Statement) {
	mgr.tellLeader(&wire.Message{Body: &wire.Message_Complaint{Complaint: &wire.Complaint{Statements: statements}}})
}

// accuse tells the monitor that a peer sent other bytes than it signed. A liar may
// second this, so it must never be said of an answer that was merely stale or late.
func (mgr *Manager) accuse(peer string, belied *wire.Statement) {
	mgr.avoid(peer, cheatTicks)
	mgr.tellLeader(&wire.Message{Body: &wire.Message_Complaint{Complaint: &wire.Complaint{Belied: belied}}})
}

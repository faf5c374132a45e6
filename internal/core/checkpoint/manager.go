// Package checkpoint keeps an executor's store at the cell's latest certified
// checkpoint, whether the executor holds a seat or not.
//
// A standby fetches each checkpoint's changes from its peers; an active makes
// them itself. Either way they reach the store only once their digest matches
// the certificate and they are synced to the checkpoint log, from which a store torn by
// a crash is mended. A store that has fallen too far behind is rebuilt by
// ranges (resync.go). The store manager also serves its peers and answers the audit.
package checkpoint

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"ledgerline/internal/core/bulk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
)

const (
	// maxPipeline bounds the checkpoints on their way from the checkpoint log to the store.
	maxPipeline = 4
	// cachedCheckpoints is how many applied checkpoints stay in memory for peers.
	cachedCheckpoints = 6
	// One can have hundreds of megabytes. So those behind the last applied may have one part in checkpointParts
	// of the memory, and no more are fetched while as much waits for the store.
	checkpointParts = 16
	// maxCertificates bounds those ahead of the store. The monitors bound those behind it, by what they let be forgotten.
	maxCertificates = 8192
)

// Manager is the part of an executor's actor that owns the store.
//
// Checkpoints pass three marks in order: logged (on their way to the checkpoint log),
// queued (on their way to the store) and applied.
type Manager struct {
	env   node.Env
	self  node.Member
	ticks node.Ticks
	view  *wire.View
	// Applied is called each time the store reaches a checkpoint.
	Applied func(*wire.Certificate)

	// Ranges and checkpoints travel in pieces of these sizes.
	rangeBytes, partBytes int
	// shareBytes is that part of the memory.
	shareBytes int

	// open, store, holdings and standing belong to the storing worker, and checkpointLog to the logging one.
	open          func() (variant.Store, error)
	store         variant.Store
	holdings      holdings
	standing      standing
	checkpointLog *checkpointLog
	storing       node.Worker
	logging       node.Worker
	syncs         syncs

	certificates map[uint64]*wire.Certificate
	certified    uint64
	certifiedAt  node.Ticks
	// turn is how long after its certificate this executor takes up a checkpoint.
	turn node.Ticks
	held map[uint64]*held
	// The checkpoints after keptAfter, through logged, are all held.
	keptAfter               uint64
	logged, queued, applied uint64
	kept                    keptSum
	// hasUnread is set while the checkpoint log may hold earlier ones, in segments that have not been read since the start.
	hasUnread, readingOlder bool
	// surplus counts the spare files that the checkpoint log has to remove. It is zero while a job is doing so.
	surplus int

	// foundInLog is the newest certificate that the checkpoint log held at the start, or nil. It is known once logRead is set.
	foundInLog *wire.Certificate
	logRead    bool
	// ready is false while the store is being opened or discarded.
	ready bool
	// opening is nil once it has been opened.
	opening *opening
	// The store's files are at checkpoints from oldest on. It is torn until it
	// has passed the newest that any was at when it was opened.
	oldest, tornUntil uint64
	// replayed is the last checkpoint that it was given again then.
	replayed uint64
	// holdsTooMuch is what the storing worker last said of the holdings.
	holdsTooMuch bool
	// auditAfter is the last checkpoint that was certified before it was whole.
	auditAfter uint64

	// executing is set while a machine runs on the store. It is then the only
	// source of changes, so that the store never gets ahead of it.
	executing bool
	// machines counts those that have been started. The store takes only what the running one has
	// itself made, since a variant may keep tables that its store and its machine share.
	machines machineNumber
	// budget is for the checkpoints and ranges that come from the distant executors, unless both ends are unprobed.
	budget            bulk.Budget
	distant, unprobed []string
	fetcher           fetcher
	server            server
	resync            *resync
	// stranded is set while the store waits for its warden to set it aside.
	stranded bool
	// offChain is set from the refusal of a certificate until a checkpoint is next applied. The folder keeps it in standingFile.
	offChain bool
	// durability is the last DURABILITY statement that was signed.
	durability *wire.Statement
	// audits are its latest AUDIT statements, oldest first.
	audits []*wire.Statement
}

type machineNumber uint64

// held is one checkpoint's changes.
type held struct {
	digest wire.Digest
	size   int
	// changes is nil once they are only in the checkpoint log; inLog is false until they are.
	changes record.Batch
	inLog   bool
	// madeBy is 0 for changes that were fetched, found or altered.
	madeBy machineNumber
	// statement is this executor's word on them, made when first needed.
	statement *wire.Statement
}

// New returns a store manager that is opening its store in the background.
func New(env node.Env, cell *node.Cell, open func() (variant.Store, error)) *Manager {
	mgr := &Manager{
		self: node.Member{ID: env.Self().ID, Variant: env.Self().Variant},
		env:  env, open: open, storing: env.NewWorker("store"), logging: env.NewWorker("log"),
		certificates: map[uint64]*wire.Certificate{}, held: map[uint64]*held{},
		fetcher: newFetcher(), server: newServer(), turn: turnOf(env.Self().ID, cell),
		distant: distantIn(cell, env.Self().ID), unprobed: bulk.Unprobed(cell),
	}
	mgr.rangeBytes = cmp.Or(cell.RangeBytes, usualRangeBytes)
	mgr.partBytes = mgr.rangeBytes / partsPerRange
	mgr.shareBytes = int(cmp.Or(cell.MemoryBytes, math.MaxInt) / checkpointParts)
	mgr.holdings.limit = int(cell.MemoryBytes / memoryPerHolding)
	mgr.recover(cell.Imported)
	return mgr
}

// onStore runs a job on the storing worker.
func (mgr *Manager) onStore(job func() error, done func()) {
	mgr.storing.Do(func() error { return Blame(job()) }, done)
}

// Blame marks a variant's report of corrupt files as damage to the node, and tells
// that from files in another release's format.
func Blame(err error) error {
	if errors.Is(err, variant.ErrForeignFormat) {
		return fmt.Errorf("%w: %w", node.ErrForeign, err)
	}
	if errors.Is(err, variant.ErrCorrupt) {
		return fmt.Errorf("%w: %w", node.ErrDamaged, err)
	}
	return err
}

// whole reports whether the store holds the entire state as of one checkpoint.
func (mgr *Manager) whole() bool {
	return mgr.ready && mgr.applied >= mgr.tornUntil && (mgr.resync == nil || mgr.resync.copied)
}

// Describe fills in the store manager's part of a status.
func (mgr *Manager) Describe(s *wire.Status) {
	s.Applied, s.KeptAfter = mgr.applied, mgr.claimedAfter()
	s.Stranded = mgr.stranded
	s.OffChain = mgr.offChain
	s.WantedCertificate = mgr.logged
	for mgr.certificates[s.WantedCertificate] != nil {
		s.WantedCertificate++
	}
	s.KeptBytes = mgr.keptBytes()
	switch {
	case !mgr.ready:
		s.WantedCertificate = mgr.view.GetCertified() + 1
		s.Opening = mgr.opening.describe(mgr.ticks)
	case mgr.whole():
		s.Phase = wire.Status_WHOLE
		s.Durability = mgr.stateDurability()
		s.ShortOfMemory = mgr.holdsTooMuch
	case mgr.resync != nil:
		s.Phase, s.Progress = wire.Status_REBUILDING, mgr.resync.progress(mgr.ticks)
		s.AwaitsFellow = mgr.resync.awaitsFellow(mgr.ticks)
	}
}

// See takes the leader's latest view.
func (mgr *Manager) See(view *wire.View) { mgr.view = view }

// Durable returns the certificate of the newest checkpoint, up to the given one,
// at which the whole state would survive a power cut; or nil. Every checkpoint
// that is applied is synced in the checkpoint log, so only an unfinished resync is in doubt.
func (mgr *Manager) Durable(atMost uint64) *wire.Certificate {
	if !mgr.whole() || mgr.resync != nil {
		return nil
	}
	return mgr.certificates[min(atMost, mgr.applied)]
}

// stateDurability returns the executor's signed word that its copy is durable, or nil.
func (mgr *Manager) stateDurability() *wire.Statement {
	c := mgr.Durable(mgr.applied)
	if c == nil {
		return nil
	}
	if mgr.durability == nil || mgr.durability.Number != c.Number {
		mgr.durability = node.State(mgr.env, wire.Statement_DURABILITY, c.Number, wire.Number(c.Round), c.Hash)
	}
	return mgr.durability
}

// Receive handles the messages that concern checkpoints and ranges.
func (mgr *Manager) Receive(from *node.Peer, m *wire.Message) {
	if !mgr.ready || from.Kind == node.Executor && mgr.fenced(from) {
		return
	}
	switch body := m.Body.(type) {
	case *wire.Message_Certificates:
		mgr.certify(body.Certificates.Certificates)
	case *wire.Message_CheckpointRequest:
		mgr.serveCheckpoint(partOrder{from, body.CheckpointRequest})
	case *wire.Message_CheckpointPart:
		mgr.receivePart(from.ID, body.CheckpointPart)
	case *wire.Message_RangeRequest:
		mgr.acceptRange(from, body.RangeRequest)
	case *wire.Message_Range:
		mgr.receiveRange(from, body.Range)
	}
}

func (mgr *Manager) fenced(peer *node.Peer) bool {
	for _, member := range mgr.view.GetMembers() {
		if member.Id == peer.ID {
			return peer.Incarnation <= member.Decommissioned
		}
	}
	return true
}

func (mgr *Manager) certify(certificates []*wire.Certificate) {
	for _, c := range certificates {
		if mgr.contradicted(c) {
			mgr.NoteOffChain()
			mgr.env.Log().Error("refusing a checkpoint that is not on this executor's chain", "checkpoint", c.Number)
			return
		}
		// A standby sees no rounds, so this is where it learns of a switch.
		if err := node.CheckRecords(wire.RulesOf(c)); err != nil {
			mgr.env.Fail(err)
			return
		}
		if c.Number > mgr.certified {
			mgr.certified, mgr.certifiedAt = c.Number, mgr.ticks
			if len(certificates) <= freshCheckpoints {
				mgr.budget.Earn(int(c.Size))
			}
		}
		if c.Number >= mgr.logged && c.Number-mgr.logged < maxCertificates {
			mgr.certificates[c.Number] = c
		}
	}
}

// NoteOffChain says that a certificate contradicts what this executor holds. Only
// an operator may then have it rebuilt, since it may be the log that is wrong.
func (mgr *Manager) NoteOffChain() { mgr.setOffChain(true) }

func (mgr *Manager) setOffChain(off bool) {
	if mgr.offChain == off {
		return
	}
	mgr.offChain = off
	mgr.onStore(func() error { return mgr.amendStanding(standing{whole: mgr.standing.whole, offChain: off}) }, nil)
}

// contradicted reports whether a certificate is from another history than those that are known.
func (mgr *Manager) contradicted(c *wire.Certificate) bool {
	differ := func(a, b []byte) bool { return len(a) > 0 && len(b) > 0 && !bytes.Equal(a, b) }
	return differ(c.Hash, mgr.certificates[c.Number].GetHash()) ||
		differ(c.PreviousHash, mgr.certificates[c.Number-1].GetHash()) ||
		differ(c.Hash, mgr.certificates[c.Number+1].GetPreviousHash())
}

// Newest returns the last certificate that the store has been given, or nil.
// Until the checkpoint log has been read, nothing is known.
func (mgr *Manager) Newest() (newest *wire.Certificate, known bool) {
	if len(mgr.certificates) == 0 {
		return mgr.foundInLog, mgr.logRead
	}
	number := mgr.logged
	for mgr.certificates[number+1] != nil {
		number++
	}
	return mgr.certificates[number], true
}

// Link gives up at once on what was asked of a peer that is gone.
func (mgr *Manager) Link(peer *node.Peer, up bool) {
	mgr.fetcher.linked[peer.ID] = up
	if !up {
		mgr.fetcher.abandon(peer.ID)
		mgr.abandonRanges(peer.ID)
	}
}

// Tick times out requests, and forgets what nobody needs any more.
func (mgr *Manager) Tick() {
	mgr.ticks++
	mgr.budget.Tick(mgr.view.GetCrowded())
	if mgr.resync != nil {
		mgr.resync.meter.miss(mgr.env.Missed())
	}
	mgr.server.tick()
	mgr.tickParts()
	mgr.refuseRangesIfHeld()
	mgr.shrinkLog()
	if !mgr.ready || mgr.view == nil {
		return
	}
	mgr.readOlder()
	mgr.tickWindows()
	mgr.serveRanges()
	if mgr.ticks%node.Tenth == 0 {
		mgr.forget()
		mgr.considerResync()
	}
}

// Flush moves every checkpoint and range as far along as it can go.
func (mgr *Manager) Flush() {
	if !mgr.ready || mgr.view == nil {
		return
	}
	mgr.fetch()
	for mgr.logNext() {
	}
	mgr.startSync()
	mgr.stepResync()
}

// logNext sends the next checkpoint on its way, if it is here and certified.
func (mgr *Manager) logNext() bool {
	number := mgr.logged + 1
	c, h := mgr.certificates[number], mgr.held[number]
	if c == nil || h == nil || number > mgr.applied+maxPipeline || mgr.waitsForTurn(number) || mgr.resync.holdsAt(mgr.logged) ||
		mgr.executing && h.madeBy != mgr.machines || mgr.heldBack() {
		return false
	}
	if !bytes.Equal(h.digest[:], c.Digest) || h.statement != nil && !bytes.HasPrefix(h.statement.Digests, c.Chain) {
		if !mgr.executing {
			delete(mgr.held, number) // made in a seat, and outvoted
		}
		return false
	}
	mgr.logged = number
	changes, inLog := h.changes, h.inLog
	mgr.writeLog(func() (err error) {
		if !inLog {
			err = mgr.checkpointLog.putChanges(number, changes)
		}
		if err == nil {
			err = mgr.checkpointLog.putCertificate(c)
		}
		return err
	}, func() {
		h.inLog = true
		mgr.apply(c, changes)
	})
	return true
}

func (mgr *Manager) apply(c *wire.Certificate, changes record.Batch) {
	mgr.queued = c.Number
	mgr.resync.pass(c.Number, changes)
	changes = without(changes, mgr.resync.missing())
	audit := c.Audit != nil && mgr.whole() && c.Number > mgr.auditAfter && (mgr.executing || c.Number+staleAudit > mgr.view.GetCertified())
	leastMark := max(mgr.leastMarkAt(c.Number), mgr.overdueMarkAt(c))
	isWhole, holdsTooMuch := mgr.whole(), false
	var oldest uint64
	var digest *wire.Statement
	mgr.onStore(func() (err error) {
		if err = mgr.applyToStore(c, changes); err == nil && audit {
			digest, err = mgr.audit(c)
		}
		if err == nil && isWhole {
			err = mgr.holdings.follow(mgr.store, c.Number, changes)
			holdsTooMuch = mgr.holdings.areTooMany()
		}
		oldest, _ = mgr.store.Marks()
		if err == nil && oldest < leastMark {
			err = mgr.store.Flush()
			oldest, _ = mgr.store.Marks()
		}
		return err
	}, func() {
		if digest != nil {
			mgr.answerAudit(digest)
		}
		if !mgr.whole() {
			mgr.auditAfter = mgr.certified
		}
		mgr.applied, mgr.oldest, mgr.holdsTooMuch = c.Number, oldest, holdsTooMuch
		mgr.setOffChain(false)
		mgr.uncache()
		mgr.Applied(c)
	})
	mgr.serveRanges()
}

// uncache leaves to the checkpoint log the changes that are too far behind the last applied.
func (mgr *Manager) uncache() {
	var bytes int
	for age := uint64(1); age <= cachedCheckpoints; age++ {
		if old := mgr.held[mgr.applied-age]; old != nil {
			bytes += old.size
			if bytes > mgr.shareBytes || age == cachedCheckpoints {
				old.changes = nil
			}
		}
	}
}

func (mgr *Manager) tellLeader(m *wire.Message) { mgr.env.Send(mgr.view.GetLeader(), m) }

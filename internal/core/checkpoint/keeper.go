// Package checkpoint keeps an executor's store at the cell's latest certified
// checkpoint, whether the executor holds a seat or not.
//
// A standby fetches each checkpoint's changes from its peers; an active makes
// them itself. Either way they reach the store only once their digest matches
// the certificate and they are synced to the shelf, from which a store torn by
// a crash is mended. A store that has fallen too far behind is rebuilt by
// ranges (resync.go). The keeper also serves its peers and answers the audit.
package checkpoint

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant"
)

const (
	// maxPipeline bounds the checkpoints on their way from the shelf to the store.
	maxPipeline = 4
	// cachedCheckpoints is how many applied checkpoints stay in memory for peers.
	cachedCheckpoints = 6
	// maxCertificates bounds those ahead of the store. The monitors bound those behind it, by what they let be forgotten.
	maxCertificates = 8192
)

// Keeper is the part of an executor's actor that owns the store.
//
// Checkpoints pass three marks in order: shelved (on their way to the shelf),
// queued (on their way to the store) and applied.
type Keeper struct {
	env   node.Env
	self  node.Member
	ticks node.Ticks
	view  *wire.View
	// Applied is called each time the store reaches a checkpoint.
	Applied func(*wire.Certificate)

	// Ranges and checkpoints travel in pieces of these sizes.
	rangeBytes, partBytes int

	// open and store belong to the storing worker, and shelf to the shelving one.
	open     func() (variant.Store, error)
	store    variant.Store
	shelf    *shelf
	storing  node.Worker
	shelving node.Worker

	certificates map[uint64]*wire.Certificate
	certified    uint64
	certifiedAt  node.Ticks
	// turn is how long after its certificate this executor takes up a checkpoint.
	turn node.Ticks
	held map[uint64]*held
	// The checkpoints after keptAfter, through shelved, are all held.
	keptAfter                uint64
	shelved, queued, applied uint64
	kept                     keptSum

	// foundOnShelf is the newest certificate that the shelf held at the start, or nil. It is known once shelfRead is set.
	foundOnShelf *wire.Certificate
	shelfRead    bool
	// ready is false while the store is being opened or discarded.
	ready bool
	// The store's files are at checkpoints from oldest on. It is torn until it
	// has passed the newest that any was at when it was opened.
	oldest, tornUntil uint64
	// auditAfter is the last checkpoint that was certified before it was whole.
	auditAfter uint64

	// executing is set while a machine runs on the store. It is then the only
	// source of changes, so that the store never gets ahead of it.
	executing bool
	// machines counts those that have been started. The store takes only what the running one has
	// itself made, since a variant may keep tables that its store and its machine share.
	machines machineNumber
	fetcher  fetcher
	server   server
	resync   *resync
	// stranded is set while the store waits for its warden to set it aside.
	stranded bool
	// offChain is set from the refusal of a certificate until a checkpoint is next applied. The folder keeps it in offChainFile.
	offChain bool
	// holding is the last HOLDING statement that was signed.
	holding *wire.Statement
	// audits are its latest AUDIT statements, oldest first.
	audits []*wire.Statement
}

type machineNumber uint64

// keptSum is the size of the checkpoints after one and through another.
type keptSum struct {
	after, through, bytes uint64
}

// held is one checkpoint's changes.
type held struct {
	digest wire.Digest
	size   int
	// changes is nil once they are only on the shelf; onShelf is false until they are.
	changes record.Batch
	onShelf bool
	// madeBy is 0 for changes that were fetched, found or altered.
	madeBy machineNumber
	// statement is this executor's word on them, made when first needed.
	statement *wire.Statement
}

// New returns a keeper that is opening its store in the background.
func New(env node.Env, cell *node.Cell, open func() (variant.Store, error)) *Keeper {
	k := &Keeper{
		self: node.Member{ID: env.Self().ID, Variant: env.Self().Variant},
		env:  env, open: open, storing: env.NewWorker("store"), shelving: env.NewWorker("shelf"),
		certificates: map[uint64]*wire.Certificate{}, held: map[uint64]*held{},
		fetcher: newFetcher(), server: newServer(), turn: turnOf(env.Self().ID, cell),
	}
	k.rangeBytes = cmp.Or(cell.RangeBytes, usualRangeBytes)
	k.partBytes = k.rangeBytes / partsPerRange
	k.recover(cell.Imported)
	return k
}

// onStore runs a job on the storing worker.
func (k *Keeper) onStore(job func() error, done func()) {
	k.storing.Do(func() error { return Blame(job()) }, done)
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
func (k *Keeper) whole() bool {
	return k.ready && k.applied >= k.tornUntil && (k.resync == nil || k.resync.copied)
}

// Describe fills in the keeper's part of a status.
func (k *Keeper) Describe(s *wire.Status) {
	s.Applied, s.KeptAfter = k.applied, k.keptAfter
	s.Stranded = k.stranded
	s.OffChain = k.offChain
	s.WantedCertificate = k.shelved
	for k.certificates[s.WantedCertificate] != nil {
		s.WantedCertificate++
	}
	s.KeptBytes = k.keptBytes()
	switch {
	case !k.ready:
		s.WantedCertificate = k.view.GetCertified() + 1
	case k.whole():
		s.Phase = wire.Status_WHOLE
		s.Holding = k.stateHolding()
	case k.resync != nil:
		s.Phase, s.Progress = wire.Status_REBUILDING, k.resync.progress(k.ticks)
		s.AwaitsFellow = slices.ContainsFunc(k.resync.lanes, func(l *lane) bool { return l.doubt != nil && l.doubt.awaitsFellow })
	}
}

// keptBytes goes on from its last sum, since there are many checkpoints while none can be forgotten.
func (k *Keeper) keptBytes() uint64 {
	after := max(k.keptAfter, k.view.GetForgotten())
	if k.kept.after != after {
		k.kept = keptSum{after: after, through: after}
	}
	for k.kept.through < k.applied {
		k.kept.through++
		k.kept.bytes += uint64(k.held[k.kept.through].size)
	}
	return k.kept.bytes
}

// See takes the leader's latest view.
func (k *Keeper) See(view *wire.View) { k.view = view }

// Durable returns the certificate of the newest checkpoint, up to the given one,
// at which the whole state would survive a power cut; or nil. Every checkpoint
// that is applied is synced on the shelf, so only an unfinished resync is in doubt.
func (k *Keeper) Durable(atMost uint64) *wire.Certificate {
	if !k.whole() || k.resync != nil {
		return nil
	}
	return k.certificates[min(atMost, k.applied)]
}

// stateHolding returns the executor's signed word that its copy is durable, or nil.
func (k *Keeper) stateHolding() *wire.Statement {
	c := k.Durable(k.applied)
	if c == nil {
		return nil
	}
	if k.holding == nil || k.holding.Number != c.Number {
		k.holding = node.State(k.env, wire.Statement_HOLDING, c.Number, wire.Number(c.Round), c.Hash)
	}
	return k.holding
}

// Receive handles the messages that concern checkpoints and ranges.
func (k *Keeper) Receive(from *node.Peer, m *wire.Message) {
	if !k.ready || from.Kind == node.Executor && k.fenced(from) {
		return
	}
	switch body := m.Body.(type) {
	case *wire.Message_Certificates:
		k.certify(body.Certificates.Certificates)
	case *wire.Message_CheckpointRequest:
		k.serveCheckpoint(partOrder{from, body.CheckpointRequest})
	case *wire.Message_CheckpointPart:
		k.receivePart(from.ID, body.CheckpointPart)
	case *wire.Message_RangeRequest:
		k.acceptRange(from, body.RangeRequest)
	case *wire.Message_Range:
		k.receiveRange(from, body.Range)
	}
}

func (k *Keeper) fenced(peer *node.Peer) bool {
	for _, member := range k.view.GetMembers() {
		if member.Id == peer.ID {
			return peer.Incarnation <= member.Condemned
		}
	}
	return true
}

func (k *Keeper) certify(certificates []*wire.Certificate) {
	for _, c := range certificates {
		if k.contradicted(c) {
			k.NoteOffChain()
			k.env.Log().Error("refusing a checkpoint that is not on this executor's chain", "checkpoint", c.Number)
			return
		}
		// A standby sees no rounds, so this is where it learns of a switch.
		if err := node.CheckRecords(wire.RulesOf(c)); err != nil {
			k.env.Fail(err)
			return
		}
		if c.Number > k.certified {
			k.certified, k.certifiedAt = c.Number, k.ticks
		}
		if c.Number >= k.shelved && c.Number-k.shelved < maxCertificates {
			k.certificates[c.Number] = c
		}
	}
}

// NoteOffChain says that a certificate contradicts what this executor holds. Only
// an operator may then have it rebuilt, since it may be the log that is wrong.
func (k *Keeper) NoteOffChain() { k.setOffChain(true) }

// offChainFile is not empty while offChain is set. After a restart the monitors may have forgotten the certificate that showed it.
const offChainFile = "off-chain"

func (k *Keeper) setOffChain(off bool) {
	if k.offChain == off {
		return
	}
	k.offChain = off
	var text []byte
	if off {
		text = []byte("This store holds a round that the monitors' log contradicts.\n")
	}
	k.onStore(func() error { return disk.Replace(k.env.Disk(), offChainFile, text) }, nil)
}

// contradicted reports whether a certificate is from another history than those that are known.
func (k *Keeper) contradicted(c *wire.Certificate) bool {
	differ := func(a, b []byte) bool { return len(a) > 0 && len(b) > 0 && !bytes.Equal(a, b) }
	return differ(c.Hash, k.certificates[c.Number].GetHash()) ||
		differ(c.PreviousHash, k.certificates[c.Number-1].GetHash()) ||
		differ(c.Hash, k.certificates[c.Number+1].GetPreviousHash())
}

// Newest returns the last certificate that the store has been given, or nil.
// Until the shelf has been read, nothing is known.
func (k *Keeper) Newest() (newest *wire.Certificate, known bool) {
	if len(k.certificates) == 0 {
		return k.foundOnShelf, k.shelfRead
	}
	number := k.shelved
	for k.certificates[number+1] != nil {
		number++
	}
	return k.certificates[number], true
}

// Link gives up at once on what was asked of a peer that is gone.
func (k *Keeper) Link(peer *node.Peer, up bool) {
	k.fetcher.linked[peer.ID] = up
	if !up {
		k.fetcher.abandon(peer.ID)
		k.abandonRanges(peer.ID)
	}
}

// Tick times out requests, and forgets what nobody needs any more.
func (k *Keeper) Tick() {
	k.ticks++
	k.server.tick()
	k.tickParts()
	k.refuseRangesIfHeld()
	if k.ready && k.view != nil && k.ticks%node.Tenth == 0 {
		k.forget()
		k.considerResync()
	}
}

// Flush moves every checkpoint and range as far along as it can go.
func (k *Keeper) Flush() {
	if !k.ready || k.view == nil {
		return
	}
	k.fetch()
	for k.shelveNext() {
	}
	k.stepResync()
}

// shelveNext sends the next checkpoint on its way, if it is here and certified.
func (k *Keeper) shelveNext() bool {
	number := k.shelved + 1
	c, h := k.certificates[number], k.held[number]
	if c == nil || h == nil || number > k.applied+maxPipeline || k.waitsForTurn(number) || k.resync.holdsAt(k.shelved) ||
		k.executing && h.madeBy != k.machines || k.heldBack() {
		return false
	}
	if !bytes.Equal(h.digest[:], c.Digest) || h.statement != nil && !bytes.HasPrefix(h.statement.Digests, c.Chain) {
		if !k.executing {
			delete(k.held, number) // made in a seat, and outvoted
		}
		return false
	}
	k.shelved = number
	changes, onShelf := h.changes, h.onShelf
	k.shelving.Do(func() (err error) {
		if !onShelf {
			err = k.shelf.putChanges(number, changes)
		}
		if err == nil {
			err = k.shelf.putCertificate(c)
		}
		return err
	}, func() {
		h.onShelf = true
		k.apply(c, changes)
	})
	return true
}

func (k *Keeper) apply(c *wire.Certificate, changes record.Batch) {
	k.queued = c.Number
	missing := k.resync.missing()
	audit := c.Audit != nil && k.whole() && c.Number > k.auditAfter
	var oldest uint64
	var digest *wire.Statement
	k.onStore(func() (err error) {
		if err = k.applyToStore(c, without(changes, missing)); err == nil && audit {
			digest, err = k.audit(c)
		}
		oldest, _ = k.store.Marks()
		return err
	}, func() {
		if digest != nil {
			k.answerAudit(digest)
		}
		if !k.whole() {
			k.auditAfter = k.certified
		}
		k.applied, k.oldest = c.Number, oldest
		k.setOffChain(false)
		if old := k.held[c.Number-cachedCheckpoints]; old != nil {
			old.changes = nil
		}
		k.Applied(c)
	})
	k.serveRanges()
}

func (k *Keeper) tellLeader(m *wire.Message) { k.env.Send(k.view.GetLeader(), m) }

// forget drops the checkpoints that neither a peer nor this store's own recovery can need.
func (k *Keeper) forget() {
	through := min(k.view.GetForgotten(), k.oldest, k.applied)
	if through <= k.keptAfter {
		return
	}
	k.keptAfter = through
	maps.DeleteFunc(k.held, func(number uint64, _ *held) bool { return number <= through })
	maps.DeleteFunc(k.certificates, func(number uint64, _ *wire.Certificate) bool { return number < through })
	k.shelving.Do(func() error { return k.shelf.forget(through) }, nil)
}

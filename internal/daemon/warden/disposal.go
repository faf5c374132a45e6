package warden

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/executor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
)

// This file holds the only two places that delete an executor's data, and both
// ask package disposal first.

// disposeEvery is how often a supervisor asks whether a store may go.
const disposeEvery = 250 * time.Millisecond

const (
	// examineEvery spaces the readings of a store that stays, since each reads all its kept checkpoints.
	examineEvery = 5 * time.Second
	// lagTries raises no alarm for a store that is only a moment ahead of the followers' last reports.
	lagTries = 4
	// overgrownTries is how long an overgrown store waits for leave to be deleted, which a healthy cell gives sooner.
	overgrownTries = 40
)

// disposalOf describes a cell for the rule, from nothing but the layout and the authority.
func disposalOf(cell *cluster.Cell, trust pki.Trust) *disposal.Cell {
	described := &disposal.Cell{
		Monitors: cell.Describe().Monitors,
		Identify: func(certificate []byte) (*node.Peer, error) { return identify(trust, cell.Name, certificate) },
		Formerly: func(certificate []byte) (*node.Peer, error) { return identify(trust.Ever(), cell.Name, certificate) },
	}
	for _, n := range cell.Nodes {
		if n.Kind == node.Executor {
			place := disposal.Executor{ID: n.ID, Variant: n.Variant, Machine: n.Machine, FirstIncarnation: n.Identity(cell.Name).Incarnation}
			described.Executors = append(described.Executors, place)
		}
	}
	return described
}

func identify(trust pki.Trust, cell string, certificate []byte) (*node.Peer, error) {
	chain, err := x509.ParseCertificates(certificate)
	if err != nil {
		return nil, err
	}
	err = trust.Verify(chain)
	if err != nil {
		return nil, err
	}
	n, err := pki.NodeOf(chain[0])
	if err != nil {
		return nil, err
	}
	key, ok := chain[0].PublicKey.(ed25519.PublicKey)
	if !ok || n.Cell != cell {
		return nil, fmt.Errorf("the certificate of %s is for no node of %s", n.ID, cell)
	}
	return &node.Peer{ID: n.ID, Kind: node.Kind(n.Kind), Variant: n.Variant, Incarnation: n.Incarnation, Key: node.Ed25519(key)}, nil
}

// hear takes one monitor's report, and passes on the directives that now have a majority.
func (g *cellGroup) hear(monitor string, report *wire.DisposalReport) {
	reports := disposal.Reports{}
	maps.Copy(reports, *g.reports.Load())
	reports[monitor] = report
	g.reports.Store(&reports)
	for _, sv := range g.supervisors {
		if sv.node.Kind == node.Executor {
			sv.obey(reports.Directive(g.config.Load().disposal, sv.node.ID))
		}
	}
}

// now is the clock by which the age of a report is told.
func (g *cellGroup) now() time.Duration { return time.Since(g.began) }

func (sv *supervisor) mayDelete(incarnation uint64) bool {
	g := sv.group
	return g.reports.Load().MayDelete(g.config.Load().disposal, sv.node.ID, incarnation, g.now())
}

func (sv *supervisor) mayDeleteInPlace(incarnation uint64) bool {
	g := sv.group
	return g.reports.Load().MayDeleteInPlace(g.config.Load().disposal, sv.node.ID, incarnation, g.now())
}

// vacate gives a decommissioned executor an empty folder, and waits for as long as it
// can neither set the old data aside nor delete it.
func (sv *supervisor) vacate(ctx context.Context, incarnation uint64) error {
	defer sv.update(func(s *state) { s.waiting = "" })
	var store examined
	// Such a store cannot be measured, so there may be no room for another beside it.
	overgrown := errors.Is(osdisk.Dir(sv.folder).Walk(ctx, func(*osdisk.Entry) error { return nil }), osdisk.ErrOvergrown)
	for tries := 0; ; tries++ {
		err := sv.setAsideUnlessAhead(ctx, &store, incarnation, overgrown && tries < overgrownTries)
		if err == nil {
			return nil
		}
		switch {
		case errors.Is(err, errUnexamined):
			sv.wait(incarnation, errUnexamined.Error())
		case err == errAhead:
			if tries >= lagTries {
				sv.wait(incarnation, disposal.Ahead)
			}
		case sv.mayDelete(incarnation), (err == errNoRoom || err == errMountPoint) && sv.mayDeleteInPlace(incarnation):
			if sv.read().waiting != undeletable {
				sv.log.Warn("deleting the store in place", "incarnation", incarnation, "because", err)
			}
			err = sv.discard(ctx, sv.folder, sv.folder.wipe)
			if err == nil || ctx.Err() != nil {
				return err
			}
			sv.wait(incarnation, undeletable)
		default:
			sv.wait(incarnation, disposal.Waiting(err))
		}
		select {
		case <-time.After(disposeEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// discard deletes a store, and has what cannot be deleted on a disk that works left behind. That would bar every later rebuild.
func (sv *supervisor) discard(ctx context.Context, store folder, remove func(context.Context) error) error {
	err := remove(ctx)
	if err == nil || store.tryDisk() != nil {
		return err
	}
	err = remove(ctx)
	if err == nil || ctx.Err() != nil || disk.IsShortage(err) {
		return err
	}
	unmoved := store.abandon(filepath.Base(sv.folder.target()))
	if unmoved != nil {
		return errors.Join(err, unmoved)
	}
	sv.log.Error("a part of a store cannot be deleted, and is left behind", "error", err)
	return sv.folder.create()
}

func (sv *supervisor) wait(incarnation uint64, reason string) {
	if sv.read().waiting != reason {
		sv.log.Warn("the rebuild waits", "incarnation", incarnation, "because", reason)
	}
	sv.update(func(s *state) { s.waiting = reason })
}

const undeletable = "its old store can be neither deleted nor moved; check its disk, or give it an empty one"

var (
	errAhead      = errors.New(disposal.Ahead)
	errUnexamined = errors.New("its store is kept until its warden can read it; check its disk, and the warden's descriptors and memory")
)

// setAsideUnlessAhead leaves a store that is ahead in place, and so its executor down.
// Empty successors would let a cell serve that has forgotten everything.
func (sv *supervisor) setAsideUnlessAhead(ctx context.Context, store *examined, incarnation uint64, overgrown bool) error {
	err := sv.checkNotAhead(ctx, store, string(sv.folder), incarnation)
	if err != nil {
		return err
	}
	if overgrown {
		return osdisk.ErrOvergrown
	}
	return sv.setAside(incarnation)
}

// examined is what was last found in the folder of an incarnation that has ended.
type examined struct {
	incarnation uint64
	newest      *wire.Certificate
	at          time.Time
}

// checkNotAhead fails if the store in a folder holds a checkpoint that the monitors' history lacks, or if that cannot be told yet.
// An incarnation that has ended gains none, but an operator may take its data away.
func (sv *supervisor) checkNotAhead(ctx context.Context, store *examined, dir string, incarnation uint64) error {
	g := sv.group
	config := g.config.Load()
	if store.incarnation != incarnation || time.Since(store.at) > examineEvery {
		newest, err := newestProvenIn(ctx, dir, config.disposal.Formerly)
		// A bad sector stays, and a liar can cause most other errors, so what could be read must do. But these pass.
		if ctx.Err() != nil || disk.IsShortage(err) || disk.IsUnreadable(err) && !failsAlone(ctx, dir, config.disposal.Formerly, newest) {
			return errUnexamined
		}
		*store = examined{incarnation, newest, time.Now()}
	}
	if g.reports.Load().Lack(config.disposal, sv.node.ID, store.newest) {
		return errAhead
	}
	return nil
}

// failsAlone reports whether a store shows no more than it did, although its disk works.
func failsAlone(ctx context.Context, dir string, identify func([]byte) (*node.Peer, error), shown *wire.Certificate) bool {
	if folder(dir).tryDisk() != nil {
		return false
	}
	again, _ := newestProvenIn(ctx, dir, identify) // the error is known
	return ctx.Err() == nil && again.GetNumber() <= shown.GetNumber()
}

// newestProvenIn returns as soon as ctx ends. The reading then ends with the file that it has open, since its root is closed.
func newestProvenIn(ctx context.Context, dir string, identify func([]byte) (*node.Peer, error)) (*wire.Certificate, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	var newest *wire.Certificate
	read := make(chan error, 1)
	go func() {
		var err error
		newest, err = executor.NewestProven(osdisk.ReadOnly(root), identify)
		read <- err
	}()
	select {
	case err := <-read:
		return newest, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (sv *supervisor) setAside(incarnation uint64) error {
	sv.moving.Lock()
	defer sv.moving.Unlock()
	err := sv.folder.setStoreAside(incarnation)
	sv.noteOldStore()
	return err
}

// noteOldStore looks at the disk each time, since an operator may have moved the folder away.
func (sv *supervisor) noteOldStore() oldStore {
	old := sv.folder.oldStore()
	left := sv.folder.abandoned()
	if s := sv.read(); old.path != s.setAside || left != s.undeletable {
		sv.update(func(s *state) { s.setAside, s.undeletable = old.path, left })
	}
	return old
}

// dispose deletes each store that is set aside, once the rule allows it, until ctx ends.
func (sv *supervisor) dispose(ctx context.Context) {
	for {
		err := sv.deleteOldStore(ctx)
		if err != nil && ctx.Err() == nil {
			sv.log.Error("cannot delete the store that was set aside", "error", err)
		}
		if !awaitNext(ctx, disposeEvery) {
			return
		}
	}
}

func (sv *supervisor) deleteOldStore(ctx context.Context) error {
	sv.moving.Lock()
	defer sv.moving.Unlock()
	old := sv.noteOldStore()
	if old.path == "" || !sv.mayDelete(old.incarnation) || sv.checkNotAhead(ctx, &sv.aside, old.path, old.incarnation) != nil {
		return nil
	}
	sv.log.Info("deleting the store that was set aside", "incarnation", old.incarnation)
	return sv.discard(ctx, folder(old.path), old.delete)
}

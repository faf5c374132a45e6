package warden

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"os"
	"time"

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
		if err != errAhead && sv.mayDelete(incarnation) {
			sv.log.Warn("deleting the store in place", "incarnation", incarnation, "because", err)
			return sv.folder.wipe(ctx)
		}
		if err != errAhead {
			sv.wait(incarnation, disposal.Waiting(err))
		} else if tries >= lagTries {
			sv.wait(incarnation, disposal.Ahead)
		}
		select {
		case <-time.After(disposeEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (sv *supervisor) wait(incarnation uint64, reason string) {
	if sv.read().waiting != reason {
		sv.log.Warn("the rebuild waits", "incarnation", incarnation, "because", reason)
	}
	sv.update(func(s *state) { s.waiting = reason })
}

var errAhead = errors.New(disposal.Ahead)

// setAsideUnlessAhead leaves a store that is ahead in place, and so its executor down.
// Empty successors would let a cell serve that has forgotten everything.
func (sv *supervisor) setAsideUnlessAhead(ctx context.Context, store *examined, incarnation uint64, overgrown bool) error {
	if sv.isAhead(ctx, store, string(sv.folder), incarnation) {
		return errAhead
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

// isAhead reports whether the store in a folder holds a checkpoint that the monitors' history lacks.
// An incarnation that has ended gains none, but an operator may take its data away.
// One whose reading is cut short by a stop counts as ahead, so that it stays where it is.
func (sv *supervisor) isAhead(ctx context.Context, store *examined, dir string, incarnation uint64) bool {
	g := sv.group
	config := g.config.Load()
	if store.incarnation != incarnation || time.Since(store.at) > examineEvery {
		newest, err := newestProvenIn(ctx, dir, config.disposal.Formerly)
		if err != nil {
			return true
		}
		*store = examined{incarnation, newest, time.Now()}
	}
	return g.reports.Load().Lack(config.disposal, sv.node.ID, store.newest)
}

// newestProvenIn fails only if ctx ends first. The reading then ends with the file that it has open, since its root is closed.
func newestProvenIn(ctx context.Context, dir string, identify func([]byte) (*node.Peer, error)) (*wire.Certificate, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, nil
	}
	defer root.Close()
	found := make(chan *wire.Certificate, 1)
	go func() { found <- executor.NewestProven(osdisk.ReadOnly(root), identify) }()
	select {
	case newest := <-found:
		return newest, nil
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
	if old.path != sv.read().setAside {
		sv.update(func(s *state) { s.setAside = old.path })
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
	if old.path == "" || !sv.mayDelete(old.incarnation) || sv.isAhead(ctx, &sv.aside, old.path, old.incarnation) {
		return nil
	}
	sv.log.Info("deleting the store that was set aside", "incarnation", old.incarnation)
	return old.delete(ctx)
}

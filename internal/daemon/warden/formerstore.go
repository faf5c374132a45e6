package warden

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/executor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
)

// A store from before the cell began again is no copy of its state. Its executor would contradict the log, and be rebuilt,
// and the store be deleted on the word of a history that never had it. So it goes beside the folder, where nothing deletes it.
// So does one that has missed a recovery, and holds checkpoints which that gave up.

const formerMark = ".former-life-"

// storeLife outlasts an executor's supervisors.
type storeLife struct {
	// startedOn is the life of the store when the executor last started, or nil. It may have been sent another's state since.
	startedOn atomic.Pointer[wire.Life]
	// kept is a store of another life that lies beside the folder, or nil.
	kept atomic.Pointer[string]
}

func (sv *supervisor) storeLife() *storeLife {
	store, _ := sv.group.lives.stores.LoadOrStore(sv.node.ID, new(storeLife))
	return store.(*storeLife)
}

// lifeIn returns nil for a folder that shows none.
func (sv *supervisor) lifeIn(dir string) *wire.Life {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil
	}
	defer root.Close()
	return executor.ProvenLife(osdisk.ReadOnly(root), sv.group.config.Load().disposal.Formerly)
}

// disowns is false of every store while a recovery waits to commit here, since that may go back to a former life.
func (g *cellGroup) disowns(store *wire.Life) bool {
	latest := g.lives.latest.Load()
	return g.config.Load().recoveredAt <= latest.GetAt() && latest.Disowns(store)
}

// isDisowned reports whether the node is an executor with a store of another life, in use or set aside.
func (sv *supervisor) isDisowned() bool {
	return sv.node.Kind == node.Executor && sv.group.lives.latest.Load().GetAt() != 0 && sv.disownedStores() != nil
}

func (sv *supervisor) disownedStores() (paths []string) {
	g := sv.group
	if aside := sv.folder.oldStore().path; aside != "" && g.disowns(sv.lifeIn(aside)) {
		paths = append(paths, aside)
	}
	if g.disowns(sv.storeLife().startedOn.Load()) || g.disowns(sv.lifeIn(string(sv.folder))) {
		paths = append(paths, sv.folder.target())
	}
	return paths
}

// leaveFormerLife gives an executor an empty folder if its store is of another life. That waits for
// a monitor of the latest life, since without one the operator may want to recover from this very store.
func (sv *supervisor) leaveFormerLife(ctx context.Context) error {
	if sv.node.Kind != node.Executor {
		return nil
	}
	store := sv.storeLife()
	var former []string
	if sv.isDisowned() {
		sv.log.Warn("the store is of a former life of the cell, so the executor waits for a monitor of the latest")
		for !sv.group.lives.isHeard.Load() {
			if !awaitNext(ctx, reportEvery) {
				return ctx.Err()
			}
		}
		former = sv.disownedStores()
	} else if sv.holdsLostRounds(ctx) {
		former = []string{sv.folder.target()}
	}
	err := sv.keepAside(former)
	if err != nil {
		return fmt.Errorf("its store is of a former life of the cell, and cannot be set aside; move it away: %w", err)
	}
	store.startedOn.Store(sv.lifeIn(string(sv.folder)))
	store.kept.Store(sv.folder.formerStore())
	return nil
}

// holdsLostRounds reports whether the store is about to be given up, and has missed a recovery that lacks some of it.
func (sv *supervisor) holdsLostRounds(ctx context.Context) bool {
	latest, s := sv.group.lives.latest.Load(), sv.read()
	if s.decommissioned < s.incarnation || sv.storeLife().startedOn.Load().GetAt() >= latest.GetAt() {
		return false
	}
	newest, _ := newestProvenIn(ctx, string(sv.folder), sv.group.config.Load().disposal.Formerly) // the rebuild meets the same error
	return latest.GaveUp(newest)
}

func (sv *supervisor) keepAside(stores []string) error {
	if stores == nil {
		return nil
	}
	sv.moving.Lock()
	defer sv.moving.Unlock()
	for _, path := range stores {
		if !folder(path).hasData() {
			continue // an operator has moved it
		}
		kept := fmt.Sprint(sv.folder.target(), formerMark, time.Now().UnixNano())
		sv.log.Warn("keeping a store of a former life of the cell", "as", kept)
		err := osdisk.Dir(filepath.Dir(path)).Rename(filepath.Base(path), filepath.Base(kept))
		if err != nil {
			return err
		}
		// The next store's executor runs as the same user.
		err = errors.Join(os.Lchown(kept, os.Geteuid(), -1), os.Chmod(kept, 0o700))
		if err != nil {
			return err
		}
	}
	return sv.folder.create()
}

// formerStore finds a store of another life beside the folder, or returns nil.
func (f folder) formerStore() *string {
	parent, own := filepath.Split(f.target())
	names, _ := osdisk.Dir(parent).List(".") // a folder that cannot be read takes no rename either
	for _, name := range names {
		if strings.HasPrefix(name, own+formerMark) {
			return new(filepath.Join(parent, name))
		}
	}
	return nil
}

// formerStore looks at the disk only while there is one, which an operator may have moved away.
func (sv *supervisor) formerStore() string {
	store := sv.storeLife()
	kept := store.kept.Load()
	if kept == nil {
		return ""
	}
	store.kept.CompareAndSwap(kept, sv.folder.formerStore())
	return *kept
}

package mount

import (
	"context"
	"slices"
	"sync"

	"ledgerline/client"
	"ledgerline/meta"
)

// This file is about a program that still relies on a lock which has ended. A lock may guard
// any file, as SQLite's guards its journal, and any process may be working for its holder. So
// that user may change nothing until the lock is given up, and then loses all unsaved changes.

// leases has each lease from its grant until it has been released. One that was lost
// stays until nothing is left that may have been written under it.
type leases struct {
	mu  sync.Mutex
	set map[*lease]struct{}
	// watching starts watchLocks.
	watching sync.Once
}

func (t *leases) add(l *lease) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.set == nil {
		t.set = map[*lease]struct{}{}
	}
	t.set[l] = struct{}{}
}

func (t *leases) remove(l *lease) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.set, l)
}

// binding returns those whose holders any of some users may be working for.
func (t *leases) binding(users []*meta.User) []*lease {
	return t.matching(func(l *lease) bool { return slices.ContainsFunc(users, l.binds) })
}

func (t *leases) matching(wanted func(*lease) bool) (found []*lease) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for l := range t.set {
		if wanted(l) {
			found = append(found, l)
		}
	}
	return found
}

// permit says whether some users may change anything. It must be asked after the session
// for the change has been chosen: a lease that is not lost then belongs to that session.
func (t *leases) permit(users ...*meta.User) (err error) {
	for _, l := range t.binding(users) {
		if l.isLost() {
			return errLockLost
		}
		if l.mayHaveEnded() {
			err = meta.NoMajority
		}
	}
	return err
}

// context extends the locks to other cells than their own, for a change by some users or for a request that changes nothing.
func (t *leases) context(users ...*meta.User) context.Context {
	var held, guarding []client.HeldLock
	for _, l := range t.matching(func(*lease) bool { return true }) {
		lock := client.HeldLock{Session: l.session, ID: l.id}
		held = append(held, lock)
		if slices.ContainsFunc(users, l.binds) && (!l.isReleased() || l.isLost()) {
			guarding = append(guarding, lock)
		}
	}
	return client.UnderLocks(client.PassingRoot(context.Background()), held, guarding)
}

// binds reports whether a user may be working for the lease's holder. Root can act as anybody,
// and on a mount that is not shared every user is nil.
func (l *lease) binds(user *meta.User) bool {
	return slices.ContainsFunc(l.holders, func(holder *meta.User) bool {
		return holder == nil || user == nil || holder.UID == 0 || holder.UID == user.UID
	})
}

// authors returns the users whose changes are in the draft. It needs the work lock.
func (n *node) authors() []*meta.User {
	if n.draft == nil {
		return nil
	}
	users := []*meta.User{n.draft.author}
	for _, h := range n.edits.writers {
		users = append(users, h.user)
	}
	return users
}

// forgetLostLeases lets the holders of lost locks that have been given up change
// files again. It first drops their drafts, which would be saved without the lock. No work lock may be held.
func (fs *filesystem) forgetLostLeases() {
	lost := fs.cell.leases.matching(func(l *lease) bool { return l.isLost() && l.isReleased() })
	if len(lost) == 0 {
		return
	}
	isBound := func(user *meta.User) bool {
		return slices.ContainsFunc(lost, func(l *lease) bool { return l.binds(user) })
	}
	for _, n := range fs.nodes.all() {
		if !slices.ContainsFunc(n.openHandles(), (*handle).writes) && !n.hasDraft() { // a release may still be trying to save one
			continue
		}
		fs.collectMappedWrites(n)
		n.work.Lock()
		if slices.ContainsFunc(n.authors(), isBound) {
			_ = fs.abandon(n, errLockLost) // the failure is its writers'
		}
		n.work.Unlock()
		fs.updateKernel(n)
	}
	for _, l := range lost {
		fs.cell.leases.remove(l)
	}
}

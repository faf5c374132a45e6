package client

import (
	"cmp"
	"context"
	"strings"

	"ledgerline/meta"
)

// A cell refuses a step from its root after a symlink (meta.Direct), but lets a path end there. A request
// that follows its last symlink would so act on the root of whichever cell has the link. The client
// therefore reads first where such a path leads, and keeps the request to what it has read.

// noInode is a guard that no inode passes: a cell would have had to draw its last number.
const noInode = meta.MaxNumber

// mayFollowToRoot reports whether a symlink at the end of a request's path could make it act on a root.
func mayFollowToRoot(r *meta.Request) bool {
	if r.Flags&meta.Follow == 0 || !hasPlace(r.Op) || locates(r.Op) || usesHandle(r) || strings.Trim(r.Path, "/") == "" {
		return false
	}
	if r.Op == meta.OpLink || r.Op == meta.OpReadlink || r.Op == meta.OpSetAttr && r.Set&meta.SetContent != 0 {
		return false // every directory refuses these
	}
	return !heedsGuard(r.Op) || r.IfInode <= meta.Root
}

// needsLook reports whether a request must wait for a read of its subject. A Stat is that read.
func needsLook(r *meta.Request) bool { return r.Op != meta.OpStat && mayFollowToRoot(r) }

// heedsGuard reports whether an operation that may follow a symlink checks IfInode.
func heedsGuard(op meta.Op) bool {
	switch op {
	case meta.OpSetAttr, meta.OpSetXattr, meta.OpRemoveXattr, meta.OpRetain, meta.OpHold, meta.OpUnhold,
		meta.OpOpen, meta.OpAcquire, meta.OpMakeVault, meta.OpPin:
		return true
	}
	return false
}

// hasMetRoot reports whether a reply is that of a Stat which a symlink has led to some cell's root.
func (t *trip) hasMetRoot(reply *meta.Reply, err error) bool {
	return err == nil && t.Op == meta.OpStat && reply.Attr.Inode == meta.Root && mayFollowToRoot(&t.Request)
}

// redirected returns a copy of the trip that names its subject by number.
func (t *trip) redirected(inode uint64) *trip {
	leg := *t
	leg.At, leg.Path, leg.HintAt, leg.HintName = inode, "", 0, ""
	return &leg
}

// take sends a copy of the trip, so that the trip itself keeps the caller's path.
func (t *trip) take(ctx context.Context, leg *trip) (*meta.Reply, error) {
	reply, err := leg.pursue(ctx)
	t.sentIn = leg.sentIn
	return reply, err
}

// look returns a side trip that reads the inode which the request's path leads to.
func (t *trip) look() *trip {
	return &trip{Request: meta.Request{Op: meta.OpStat, At: t.At, Path: t.Path, Flags: meta.Follow, As: t.As}, client: t.client}
}

// lookAndSend routes a request that needs a look. It returns errAgain if the path has changed in between.
func (t *trip) lookAndSend(ctx context.Context) (*meta.Reply, error) {
	look, leg := t.look(), *t
	subject, err := attrOf(look.pursue(ctx))
	if err == nil && !t.hasLooked {
		leg.At, leg.Path = look.At, look.Path // so that its symlinks are not followed a second time
	}
	reply, err := leg.sendAfterLook(ctx, subject, err)
	t.sentIn, t.hasLooked = leg.sentIn, true
	if err == meta.NotFound && leg.Path != t.Path {
		return nil, errAgain // one of them may lead elsewhere by now
	}
	return reply, err
}

// sendAfterLook is given the outcome of the look.
func (t *trip) sendAfterLook(ctx context.Context, subject *meta.Attr, err error) (*meta.Reply, error) {
	switch {
	case isVoted(err) && err != meta.Loop && heedsGuard(t.Op):
		return t.sendOnlyTo(ctx, noInode) // the cell may have another refusal first, or a retry record
	case err != nil:
		return nil, err
	case subject.Inode == meta.Root:
		return t.take(ctx, t.redirected(meta.Root))
	case heedsGuard(t.Op) && (t.IfInode != 0 || cmp.Or(t.IfVersion, subject.Version) != subject.Version):
		return t.take(ctx, t.guarded(noInode)) // the caller's own guard has failed
	case heedsGuard(t.Op):
		return t.sendOnlyTo(ctx, subject.Inode)
	case subject.Type == meta.TypeDirectory && t.Op != meta.OpChanges: // a gateway judges a cursor by whether it has a path
		reply, err := t.take(ctx, t.redirected(subject.Inode))
		if isVoted(err) {
			return t.unlessMoved(ctx, reply, err, func(now uint64) bool { return now != subject.Inode })
		}
		return reply, err
	}
	reply, err := t.take(ctx, new(*t))
	if !t.Op.IsRead() || err != nil && !isVoted(err) {
		return reply, err
	}
	return t.unlessMoved(ctx, reply, err, isRoot)
}

func isRoot(inode uint64) bool { return inode == meta.Root }

// guarded returns a copy of the trip that fails with meta.VersionMismatch on any inode but one.
func (t *trip) guarded(inode uint64) *trip {
	leg := *t
	leg.only = inode
	return &leg
}

// sendOnlyTo guards a write, unless that could keep it from ever running. The path may be replaced
// within every round trip, and a cell repeats its refusal of a request that the caller has numbered.
func (t *trip) sendOnlyTo(ctx context.Context, inode uint64) (*meta.Reply, error) {
	if t.hasLooked || t.isNumbered() {
		return t.sendUnguarded(ctx)
	}
	reply, err := t.take(ctx, t.guarded(inode))
	if err == meta.VersionMismatch {
		err = errAgain
	}
	return reply, err
}

// sendUnguarded sends a write by its path. If that has come to end at a cell's root since the look, it goes on to the one root.
func (t *trip) sendUnguarded(ctx context.Context) (*meta.Reply, error) {
	leg := new(*t)
	reply, err := t.take(ctx, leg)
	name, _ := place{path: &leg.Path}.top()
	switch {
	case leg.At <= meta.Root && name == "":
		return reply, err // it was routed as the root
	case isVoted(err):
		return t.unlessMoved(ctx, nil, err, isRoot)
	case err != nil || !isRoot(cmp.Or(reply.Attr.Inode, reply.Lease.Inode)):
		return reply, err
	case leg.sentTo.index == 0 && !concernsEveryRoot(&t.Request):
		return reply, nil
	case t.Op != meta.OpOpen && t.Op != meta.OpAcquire:
		reply, err = t.take(ctx, t.redirected(meta.Root))
		return reply, partlyDone(err)
	}
	// The caller never learns of this handle or lease. If it cannot be given back, it ends with its session.
	undo := meta.Request{Op: meta.OpRelease, Lease: reply.Lease.ID, As: t.As}
	if t.Op == meta.OpOpen {
		undo.Op, undo.Handle = meta.OpClose, reply.Handle
	}
	_, _ = leg.send(ctx, leg.sentTo, undo)
	return t.take(ctx, t.redirected(meta.Root))
}

// unlessMoved returns the outcome of a request that had no effect, or errAgain if a second look puts it in doubt.
// Moved is given the inode that the path now leads to, or 0.
func (t *trip) unlessMoved(ctx context.Context, reply *meta.Reply, failure error, moved func(now uint64) bool) (*meta.Reply, error) {
	now, err := attrOf(t.look().pursue(ctx))
	switch {
	case err != nil && !isVoted(err):
		return nil, err
	case moved(cmp.Or(now, new(meta.Attr)).Inode):
		return nil, errAgain
	}
	return reply, failure
}

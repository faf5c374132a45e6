package client

import (
	"context"
	"errors"

	"ledgerline/meta"
)

// This file is about a write whose session and ID are the caller's own. The session's cell keeps its first answer
// under that ID, and repeats it whatever is sent later. So the ID must not be spent on a guess, and
// the client must refuse nothing by its own reads without asking the cell, where the write may have run already.

// keptRefusal is the cell's answer to such a write. It matches no code, so that no step of the trip tries again.
type keptRefusal struct{ error }

func (t *trip) isNumbered() bool { return t.session == nil && t.Session != 0 && t.Op.NeedsID() }

// isVerdict reports whether an error is about the request, and not about this attempt at it.
func isVerdict(err error) bool {
	return errors.As(err, new(meta.Code)) && !isRefusal(err) && !mayBeDown(err)
}

func (t *trip) travelNumbered(ctx context.Context) (*meta.Reply, error) {
	reply, err := t.straightenAndSend(ctx)
	if kept, ok := err.(keptRefusal); ok {
		return nil, kept.error
	}
	if isVerdict(err) {
		return t.refuseInCell(ctx, err)
	}
	return reply, err
}

func (t *trip) straightenAndSend(ctx context.Context) (*meta.Reply, error) {
	places, count := placesOf(&t.Request)
	for _, p := range places[:count] {
		_, err := t.straighten(ctx, p)
		if err == meta.Loop || err != nil && !isVoted(err) { // the write itself will meet any other refusal
			return nil, err
		}
	}
	return t.findAndSend(ctx)
}

// refuseInCell spends the ID on a write that can only fail. It returns the answer to an earlier attempt if there was one, and else the verdict.
func (t *trip) refuseInCell(ctx context.Context, verdict error) (*meta.Reply, error) {
	in, err := t.client.cell(meta.CellOf(t.Session))
	if err != nil {
		return nil, err
	}
	doomed, expected := t.doomedWrite(ctx, in, verdict)
	doomed.Session, doomed.ID, doomed.As = t.Session, t.ID, t.As
	reply, err := in.do(ctx, nil, &doomed)
	if err == expected {
		return nil, verdict
	}
	return reply, err
}

// doomedWrite returns a write that has no effect, and its answer. That is the verdict's own code if any such write gives it.
func (t *trip) doomedWrite(ctx context.Context, in *cell, verdict error) (meta.Request, meta.Code) {
	places, count := placesOf(&t.Request)
	switch {
	case errors.Is(verdict, meta.NotFound):
		return meta.Request{Op: meta.OpSetAttr, At: noInode}, meta.NotFound
	case errors.Is(verdict, meta.VersionMismatch):
		return meta.Request{Op: meta.OpSetAttr, IfInode: noInode}, meta.VersionMismatch
	case errors.Is(verdict, meta.Exists) && count > 0:
		name, _ := places[count-1].top()
		_, err := t.lstat(ctx, in, meta.Root, name)
		if err == nil {
			return meta.Request{Op: meta.OpRename, Path: name, ToPath: name, Flags: meta.NoReplace}, meta.Exists
		}
	}
	return meta.Request{Op: meta.OpUnlink}, meta.Invalid
}

package client

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"ledgerline/meta"
)

// spread takes the first cell's answer to a write to its root, and brings the other roots to what that one then shows. What volumes
// inherit, and who may make them, must be alike everywhere. Another client's write may overtake this one on its way, so it ends
// only when the first root still shows what the others were sent.
func (t *trip) spread(ctx context.Context, first *cell, reply *meta.Reply, err error) (*meta.Reply, error) {
	if done := asWanted(t.Op); err != nil && err != done && err != (keptRefusal{done}) {
		return nil, err
	}
	var sent meta.Request
	for {
		r, failure := t.forOtherRoots(ctx, first)
		if failure != nil {
			return nil, partlyDone(failure)
		} else if reflect.DeepEqual(r, sent) {
			return reply, err
		}
		for cell := range t.client.everyCell {
			if cell == first {
				continue
			}
			other, failure := t.send(ctx, cell, r)
			switch {
			case failure != nil && failure != asWanted(r.Op):
				return nil, partlyDone(fmt.Errorf("the root has changed in some cells, but %s said: %w", cell.gateways.cell, failure))
			case failure == nil && err != nil && r.Op == t.Op:
				reply, err = other, nil
			}
		}
		sent = r
	}
}

// asWanted returns the refusal by which a cell says that its holds are as op would leave them, or nil.
// Another's may not be, after a failure or if it is new.
func asWanted(op meta.Op) error {
	switch op {
	case meta.OpHold:
		return meta.Exists
	case meta.OpUnhold:
		return meta.NotFound
	}
	return nil
}

// forOtherRoots returns the write that gives another root what the first now has, in all that the trip's own write concerns.
func (t *trip) forOtherRoots(ctx context.Context, first *cell) (meta.Request, error) {
	r := t.Request
	r.Session, r.ID, r.IfVersion, r.Lease = 0, 0, 0, 0
	r.Handle, r.At, r.Path = 0, 0, ""
	if r.Op == meta.OpClose {
		r.Op, r.Flags = meta.OpSetAttr, r.Flags&^meta.AndSet
	}
	root, err := t.lstat(ctx, first, meta.Root, "")
	switch {
	case err != nil:
	case r.Op == meta.OpSetAttr:
		r.Mode, r.UID, r.GID = root.Mode, root.UID, root.GID
	case r.Op == meta.OpRetain:
		if r.Flags&meta.Default == 0 {
			r.RetainMode, r.Until = root.RetainMode, root.RetainUntil
		}
	case slices.Contains(root.Holds, r.Name):
		r.Op = meta.OpHold
	default:
		r.Op = meta.OpUnhold
	}
	return r, err
}

package client

import (
	"context"

	"ledgerline/meta"
)

// RemoveAndRename is DoPair for an Unlink, and a Rename with NoReplace to the name that it frees. Each must have IfInode.
// Together they replace a file under a guard, which a Rename has only for its source. Neither can take a forward, so they
// also do for a top-level name among several cells. Nothing is sent if the two inodes are in different cells.
func (b *Bulk) RemoveAndRename(ctx context.Context, unlink, rename *meta.Request) [2]Outcome {
	home, err := b.client.cell(meta.CellOf(unlink.IfInode))
	var session *cellSession
	switch {
	case err != nil:
	case unlink.IfInode == 0 || rename.IfInode == 0 || rename.Flags&meta.NoReplace == 0:
		err = meta.Invalid
	case meta.CellOf(rename.IfInode) != home.index:
		err = meta.CrossVolume
	default:
		session, err = b.session.enter(ctx, home, unlink)
	}
	if err != nil {
		return [2]Outcome{{Err: preliminary(err)}, {Err: preliminary(err)}}
	}
	start := func(request *meta.Request, done func(*meta.Reply, error)) { home.start(session, request, done) }
	return [2]Outcome(b.together(ctx, start, unlink, rename))
}

// MoveBeside gives a free top-level name the cell of another, so that a file which is made under the first can be renamed
// to the second. It fails with meta.Exists if the name is taken, and with meta.CrossVolume if the caller cannot move it there.
func (b *Bulk) MoveBeside(ctx context.Context, name, other string) error {
	return b.amongCells(ctx, func(ctx context.Context, t *trip) error { return t.moveBeside(ctx, name, other) })
}

func (t *trip) moveBeside(ctx context.Context, name, other string) error {
	to, err := t.find(ctx, other)
	if err != nil {
		return err
	}
	from, err := t.vacancy(ctx, name)
	if err == nil {
		err = t.move(ctx, name, from, to.cell)
	}
	if err == errKept {
		return meta.CrossVolume
	}
	return err
}

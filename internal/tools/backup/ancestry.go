package backup

import (
	"context"
	"encoding/binary"

	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// ancestry finds cycles among more directories than fit in memory. It holds an
// ancestor for each directory but the root, at first the parent. Every pass
// replaces that with the ancestor's own, and forgets the directories whose ancestor
// has none. So a tree is gone after about log2(depth) passes, and cycles never go.
type ancestry struct {
	scratch spill.Scratch
	// links holds each pair twice: under the directory, with the ancestor as its
	// value; and, sorting just after the ancestor's own, under ancestor and directory.
	links *spill.Sorter
	count uint64
}

func newAncestry(scratch spill.Scratch) *ancestry {
	return &ancestry{scratch: scratch, links: scratch.Sorter()}
}

func (a *ancestry) close() { a.links.Close() }

func (a *ancestry) add(directory, ancestor uint64) error {
	a.count++
	if err := a.links.Put(numberedKey(0, directory), binary.BigEndian.AppendUint64(nil, ancestor)); err != nil {
		return err
	}
	return a.links.Put(binary.BigEndian.AppendUint64(numberedKey(0, ancestor), directory), nil)
}

// climb reports every directory whose entries are deeper than meta.MaxSteps, and then every one from which the way up never ends.
// Each deep one comes with its ancestor meta.MaxSteps above, which is the first beyond its near way (spec/SPEC.md §11).
func (a *ancestry) climb(ctx context.Context, deep, cyclic func(directory, ancestor uint64)) error {
	// The directories that are left have at least this depth, and none that has is gone. MaxSteps is a power of two.
	depth := uint64(1)
	for before := uint64(0); a.count != before && a.count > 0; {
		before = a.count
		err := a.double(ctx)
		depth *= 2
		if err == nil && depth == meta.MaxSteps {
			err = a.each(ctx, deep)
		}
		if err != nil {
			return err
		}
	}
	return a.each(ctx, cyclic)
}

func (a *ancestry) each(ctx context.Context, visit func(directory, ancestor uint64)) error {
	return a.links.Each(func(link record.Change) error {
		if len(link.Key) == numberedKeyBytes {
			visit(keyNumber(link.Key), binary.BigEndian.Uint64(link.Value))
		}
		return ctx.Err()
	})
}

func (a *ancestry) double(ctx context.Context) error {
	old := a.links
	defer old.Close()
	a.links, a.count = a.scratch.Sorter(), 0
	var directory, ancestor uint64
	return old.Each(func(link record.Change) error {
		if len(link.Key) == numberedKeyBytes {
			directory, ancestor = keyNumber(link.Key), binary.BigEndian.Uint64(link.Value)
		} else if directory != 0 && keyNumber(link.Key) == directory {
			return a.add(binary.BigEndian.Uint64(link.Key[numberedKeyBytes:]), ancestor)
		}
		return ctx.Err()
	})
}

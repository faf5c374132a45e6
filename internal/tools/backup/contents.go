package backup

import (
	"context"
	"io"
	"slices"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// Contents visits every file with a locator in a backup that Export has written, and those that its trash can still bring back.
// Like Census it also visits the symlinks in the tree, which lead to the parts of uploads (blob.Part).
func (j Job) Contents(ctx context.Context, file *io.SectionReader, visit func(*meta.Attr)) error {
	var cells []string
	visitGlobal := func(entry *meta.Attr) {
		entry.Inode = meta.InCell(len(cells)-1, entry.Inode)
		visit(entry)
	}
	_, err := j.read(ctx, file, "marking", func(cell *format.Cell, records record.Batch, _ int64) error {
		if !slices.Contains(cells, cell.Name) {
			cells = append(cells, cell.Name)
		}
		for c := range records.All() {
			if c.Key[0] == trashTable && keyNumber(c.Key) > cell.LeaseMillis {
				if n := decodeNode((&decoder{left: c.Value}).trashed().node); n.Locator != "" {
					visitGlobal(&n.Attr)
				}
			} else if holdsNode(c.Key[0], c.Value) {
				visitContents(c.Value, visitGlobal)
			}
		}
		return nil
	})
	return err
}

// Census visits every file with a locator in a running cell, as of one checkpoint that is later than the call.
// Unlike a walk, it meets those that are too deep, have no name or are being moved.
func (j Job) Census(ctx context.Context, cell Live, visit func(*meta.Attr)) error {
	s, err := j.snapshot(ctx, cell)
	if err != nil {
		return err
	}
	defer s.close()
	return s.each(ctx, "reading", func(key, value []byte) error {
		if holdsNode(key[0], value) {
			visitContents(value, visit)
		}
		return nil
	})
}

func visitContents(node []byte, visit func(*meta.Attr)) {
	n := decodeNode(node)
	if n.Locator != "" || n.Type == meta.TypeSymlink {
		visit(&n.Attr)
	}
}

func holdsNode(table byte, value []byte) bool {
	return table == sharedTable || table == orphanTable || table == entryTable && !isStub(value)
}

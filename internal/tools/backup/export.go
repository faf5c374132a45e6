package backup

import (
	"context"
	"io"
	"time"

	"ledgerline/internal/tools/backup/format"
	"ledgerline/meta"
)

// Exported is one cell's part of a new backup.
type Exported struct {
	format.Cell
	Records uint64 `json:"records"`
	Inodes  uint64 `json:"inodes"`
}

// Export writes a backup of the cells, one after another, and returns its SHA-256.
func (j Job) Export(ctx context.Context, cells []Live, to io.Writer) (parts []Exported, digest string, err error) {
	w := format.NewWriter(to)
	for _, cell := range cells {
		part, err := j.exportCell(ctx, cell, w)
		if err != nil {
			return nil, "", err
		}
		parts = append(parts, part)
	}
	digest, err = w.End()
	return parts, digest, err
}

// exportCell leaves out what ending every session would delete.
func (j Job) exportCell(ctx context.Context, cell Live, w *format.Writer) (part Exported, err error) {
	s, err := j.snapshot(ctx, cell)
	if err != nil {
		return part, err
	}
	defer s.close()
	rules, err := cell.Rules(ctx, s.last)
	if err != nil {
		return part, err
	}
	part.Cell = format.Cell{Name: cell.Name, Checkpoint: s.last, Rules: rules, Taken: time.Now().UTC().Truncate(time.Second)}
	w.Begin(part.Cell)
	// Each of these has a handle, so they are at most meta.MaxHandles.
	unlinked := map[uint64]bool{}
	err = s.each(ctx, "writing", func(key, value []byte) error {
		switch number := keyNumber(key); {
		case key[0] == handleTable, key[0] == xattrTable && unlinked[number]:
			return nil
		case key[0] == inodeTable:
			var attr meta.Attr
			if attr.Decode(number, string(value)) == nil && attr.Nlink == 0 {
				unlinked[number] = true
				return nil
			}
			part.Inodes++
		}
		part.Records++
		return w.Put(key, value)
	})
	return part, err
}

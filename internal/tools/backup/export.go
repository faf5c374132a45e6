package backup

import (
	"context"
	"io"

	"ledgerline/internal/tools/backup/format"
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

// exportCell ends every session. Their handles stay, for the restored cell's purge to
// close: only that keeps a vault from locking a deposit that was still under way.
func (j Job) exportCell(ctx context.Context, cell Live, w *format.Writer) (part Exported, err error) {
	s, err := j.snapshot(ctx, cell)
	if err != nil {
		return part, err
	}
	defer s.close()
	part.Cell, err = s.describe(ctx)
	if err != nil {
		return part, err
	}
	w.Begin(part.Cell)
	err = s.each(ctx, "writing", func(key, value []byte) error {
		switch key[0] {
		case sessionTable:
			value = endSession(&decoder{left: value})
		case directoryTable, entryTable, sharedTable, orphanTable:
			part.Inodes += oneIf(!isStub(value))
		}
		part.Records++
		return w.Put(key, value)
	})
	return part, err
}

func endSession(session *decoder) encoder {
	name := session.bytes()
	skipNumbers(session, 2)
	floor := session.uint()
	return encoder{}.bytes(name).uint(0, 0, floor)
}

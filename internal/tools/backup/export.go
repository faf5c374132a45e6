package backup

import (
	"context"
	"fmt"
	"io"

	"ledgerline/internal/core/backup/format"
)

// Exported is one cell's part of a new backup.
type Exported struct {
	format.Cell
	Records uint64 `json:"records"`
	Inodes  uint64 `json:"inodes"`
	// DisputedBy has the executors that served other records. Either they are wrong, or the backup is.
	DisputedBy []string `json:"-"`
}

// Export writes a backup of the cells as of one moment, and returns its SHA-256.
func (j Job) Export(ctx context.Context, cells []Live, to io.Writer) (parts []Exported, digest string, err error) {
	all, err := j.snapshots(ctx, cells)
	if err != nil {
		return nil, "", err
	}
	defer closeAll(all)
	// Writing takes long, and the cells' lease times should be those of the cut.
	described := make([]format.Cell, len(all))
	for i, s := range all {
		described[i], err = s.describe(ctx)
		if err == nil {
			err = s.checkCells(ctx, len(all))
		}
		if err != nil {
			return nil, "", err
		}
	}
	w := format.NewWriter(to)
	for i, s := range all {
		part, err := s.export(ctx, described[i], w)
		if err != nil {
			return nil, "", err
		}
		parts = append(parts, part)
	}
	digest, err = w.End()
	return parts, digest, err
}

// checkCells fails if files may have moved to a cell that is not being copied.
func (s *snapshot) checkCells(ctx context.Context, copied int) error {
	announced, err := s.Announced(ctx, s.last)
	if announced > copied {
		return fmt.Errorf("the cluster now has %d cells, and the export began with %d; run it again", announced, copied)
	}
	return err
}

// export ends every session. Their handles stay, for the restored cell's purge to
// close: only that keeps a vault from locking a deposit that was still under way.
func (s *snapshot) export(ctx context.Context, cell format.Cell, w *format.Writer) (part Exported, err error) {
	defer s.close()
	part.Cell, part.DisputedBy = cell, s.disputedBy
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

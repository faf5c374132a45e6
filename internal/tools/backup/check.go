package backup

import (
	"context"
	"fmt"
	"io"

	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup/format"
)

// maxListed bounds the problems that a report describes.
const maxListed = 100

// Report is the result of checking one cell's tree.
type Report struct {
	Cell        string `json:"cell"`
	Checkpoint  uint64 `json:"checkpoint"`
	Records     uint64 `json:"records"`
	Inodes      uint64 `json:"inodes"`
	Directories uint64 `json:"directories"`
	// Problems counts all, and Listed describes the first of them.
	Problems uint64   `json:"problems"`
	Listed   []string `json:"listed,omitempty"`
}

func (r *Report) problem(format string, args ...any) {
	if r.Problems++; len(r.Listed) < maxListed {
		r.Listed = append(r.Listed, fmt.Sprintf(format, args...))
	}
}

// CheckLive checks the tree of a running cell, as of one checkpoint.
func (j Job) CheckLive(ctx context.Context, cell Live) (Report, error) {
	s, err := j.snapshot(ctx, cell)
	if err != nil {
		return Report{}, err
	}
	defer s.close()
	t := j.newTree(cell.Name, s.last)
	t.live = true
	defer t.close()
	if err := s.each(ctx, "reading", t.add); err != nil {
		return Report{}, err
	}
	s.close()
	return t.check(ctx)
}

// CheckFile checks every checksum and every tree of a backup, and returns its SHA-256.
func (j Job) CheckFile(ctx context.Context, file *io.SectionReader) (reports []Report, digest string, err error) {
	var current *format.Cell
	var t *tree
	conclude := func() error {
		if t == nil {
			return nil
		}
		defer t.close()
		report, err := t.check(ctx)
		reports = append(reports, report)
		return err
	}
	digest, err = j.read(ctx, file, "reading", func(cell *format.Cell, records record.Batch) error {
		if cell != current {
			if err := conclude(); err != nil {
				return err
			}
			current, t = cell, j.newTree(cell.Name, cell.Checkpoint)
		}
		for c := range records.All() {
			if err := t.add(c.Key, c.Value); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = conclude()
	} else if t != nil {
		t.close()
	}
	return reports, digest, err
}

// read is format.Read from the file's start, with progress.
func (j Job) read(ctx context.Context, file *io.SectionReader, stage string, visit func(*format.Cell, record.Batch) error) (digest string, err error) {
	var count, bytes uint64
	return format.Read(io.NewSectionReader(file, 0, file.Size()), func(cell *format.Cell, records record.Batch) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		for range records.All() {
			count++
		}
		bytes += uint64(len(records))
		j.Progress(Progress{Cell: cell.Name, Stage: stage, Records: count, Share: float64(bytes) / float64(file.Size())})
		return visit(cell, records)
	})
}

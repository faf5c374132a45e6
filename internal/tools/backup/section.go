package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// A backup's checksums form one chain, so it can be verified only from its start. That takes little time beside the work on
// its records. So one pass verifies it and finds each cell's section, and the sections are then read side by side.

// mostCellsAtOnce bounds the memory, of which each cell in hand takes about 200 MB.
const mostCellsAtOnce = 8

var errRewritten = errors.New("it has changed while it was being read")

// section is one cell's part of a backup that has passed its checksums.
type section struct {
	// Cell has the rules of its records as they are passed on. Those of the first specification are converted, so nobody sees one.
	format.Cell
	isConverted bool
	file        io.ReaderAt
	batches     []batch
}

// batch is where some records lie in the file, and what they were when it was verified.
type batch struct {
	offset int64
	size   int
	sum    [sha256.Size]byte
}

// destination takes the records of one cell, in order.
type destination struct {
	// report is told of a conversion, and of the damage that it meets.
	report *Report
	put    func(key, value []byte) error
	end    func() error
}

// sections reads a whole backup, and also returns its SHA-256.
func (j Job) sections(ctx context.Context, file *io.SectionReader) (all []*section, digest string, err error) {
	var current *format.Cell
	digest, err = j.read(ctx, file, "verifying", func(cell *format.Cell, records record.Batch, offset int64) error {
		if cell != current {
			current = cell
			s := &section{Cell: *cell, isConverted: cell.Rules < meta.Rules4, file: file}
			s.Rules = max(s.Rules, meta.Rules4)
			all = append(all, s)
		}
		s := all[len(all)-1]
		s.batches = append(s.batches, batch{offset, len(records), sha256.Sum256(records)})
		return nil
	})
	return all, digest, err
}

// read is format.Read from the file's start, with progress and the offset of each batch.
func (j Job) read(ctx context.Context, file *io.SectionReader, stage string, visit func(*format.Cell, record.Batch, int64) error) (digest string, err error) {
	var count uint64
	from := io.NewSectionReader(file, 0, file.Size())
	return format.Read(from, func(cell *format.Cell, records record.Batch) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		for range records.All() {
			count++
		}
		frameEnd, _ := from.Seek(0, io.SeekCurrent) // which cannot fail
		j.Progress(Progress{Cell: cell.Name, Stage: stage, Records: count, Share: float64(frameEnd) / float64(file.Size())})
		return visit(cell, records, frameEnd-sha256.Size-int64(len(records)))
	})
}

// readSection gives a cell's records to a destination, and ends that.
func (j Job) readSection(ctx context.Context, s *section, stage string, to destination) error {
	if s.isConverted {
		old := j.newConverter(to.report)
		defer old.close()
		to = old.before(ctx, to)
	}
	var count uint64
	for i, b := range s.batches {
		records, err := s.readBatch(ctx, b)
		if err != nil {
			return err
		}
		for c := range records.All() {
			count++
			err = to.put(c.Key, c.Value)
			if err != nil {
				return err
			}
		}
		j.Progress(Progress{Cell: s.Name, Stage: stage, Records: count, Share: float64(i+1) / float64(len(s.batches))})
	}
	return to.end()
}

func (s *section) readBatch(ctx context.Context, b batch) (record.Batch, error) {
	records := make(record.Batch, b.size)
	_, err := s.file.ReadAt(records, b.offset)
	if errors.Is(err, io.EOF) || err == nil && sha256.Sum256(records) != b.sum {
		err = errRewritten
	}
	if err != nil {
		return nil, err
	}
	return records, ctx.Err()
}

// sideBySide does something for each of so many cells, with a Job that they can share. It returns the first error.
func (j Job) sideBySide(ctx context.Context, cells int, do func(ctx context.Context, j Job, cell int) error) error {
	j = j.shared()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), mostCellsAtOnce))
	for cell := 0; cell < cells; cell++ {
		group.Go(func() error { return do(ctx, j, cell) })
	}
	return group.Wait()
}

// shared returns a Job whose Progress many goroutines may call.
func (j Job) shared() Job {
	var reporting sync.Mutex
	report := j.Progress
	j.Progress = func(p Progress) {
		reporting.Lock()
		defer reporting.Unlock()
		report(p)
	}
	return j
}

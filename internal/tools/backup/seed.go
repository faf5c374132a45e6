package backup

import (
	"context"
	"errors"
	"io"
	"slices"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/record"
	"ledgerline/internal/daemon/disk"
	"ledgerline/internal/tools/backup/format"
)

// SeedDraft is a seed's name until the whole backup has proved to be the right one.
const SeedDraft = checkpoint.SeedFile + ".partial"

var errChanged = errors.New("it is not the backup that was checked when the cluster was made")

// Seed puts each cell's part of a backup into its executors' folders, for them
// to load when they first start. The backup must still have the digest with which
// it was checked. Every executor gets a copy of its own, since it can alter that.
func (j Job) Seed(ctx context.Context, file *io.SectionReader, digest string, folders [][]string) error {
	var current *format.Cell
	left := folders
	s := new(seeds)
	defer s.close()
	found, err := j.read(ctx, file, "seeding", func(cell *format.Cell, records record.Batch) (err error) {
		if cell != current {
			if len(left) == 0 {
				return errChanged
			}
			if err := errors.Join(s.finish(), s.begin(cell, left[0])); err != nil {
				return err
			}
			current = cell
			left = left[1:]
		}
		for c := range records.All() {
			err = s.Put(c.Key, c.Value)
		}
		return err
	})
	if err != nil {
		return err
	}
	if found != digest {
		return errChanged
	}
	err = s.finish()
	if err != nil {
		return err
	}
	for _, folder := range slices.Concat(folders...) {
		err = errors.Join(err, disk.Dir(folder).Rename(SeedDraft, checkpoint.SeedFile))
	}
	return err
}

// seeds are the files of one cell, written together.
type seeds struct {
	*format.Writer
	files []disk.File
}

func (s *seeds) begin(cell *format.Cell, folders []string) error {
	var all []io.Writer
	for _, folder := range folders {
		err := disk.Dir(folder).Remove(SeedDraft)
		if err != nil {
			return err
		}
		file, err := disk.Dir(folder).Open(SeedDraft)
		if err != nil {
			return err
		}
		s.files, all = append(s.files, file), append(all, io.NewOffsetWriter(file, 0))
	}
	s.Writer = format.NewWriter(io.MultiWriter(all...))
	s.Begin(*cell)
	return nil
}

func (s *seeds) finish() error {
	defer s.close()
	if s.Writer == nil {
		return nil
	}
	_, err := s.End()
	for _, file := range s.files {
		err = errors.Join(err, file.Sync())
	}
	return err
}

func (s *seeds) close() {
	for _, file := range s.files {
		file.Close()
	}
	s.files = nil
}

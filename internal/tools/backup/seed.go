package backup

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/meta"
)

// SeedDraft is a seed's name until the whole backup has proved to be the right one.
const SeedDraft = checkpoint.SeedFile + ".partial"

var errChanged = errors.New("it is not the backup that was checked when the cluster was made")

// Seed puts each cell's part of a backup into its executors' folders, for them
// to load when they first start. The backup must still have the digest with which
// it was checked. Every executor gets a copy of its own, since it can alter that.
// All machines must give the same time of import, since the seeds depend on it.
func (j Job) Seed(ctx context.Context, file *io.SectionReader, digest string, imported time.Time, folders [][]string) error {
	m, err := j.newMender(ctx, file, digest, imported, len(folders))
	if err != nil {
		return err
	}
	defer m.close()
	a, err := j.newAnchors(ctx, file, imported)
	if err != nil {
		return err
	}
	defer a.close()
	accounts, err := j.correctAccounts(ctx, file)
	if err != nil {
		return err
	}
	left := folders
	s := new(seeds)
	defer s.close()
	found, err := j.readCells(ctx, file, "seeding", func(cell format.Cell) (destination, error) {
		if len(left) == 0 {
			return destination{}, errChanged
		}
		// The pins and the slots are of rules 6, so a program without those must refuse the seed.
		cell.Rules = max(cell.Rules, meta.Rules6)
		err := s.begin(cell, left[0])
		if err != nil {
			return destination{}, err
		}
		// The digest shows that the trees have been checked, so nobody reads this report.
		index := len(folders) - len(left)
		to := m.before(index, a.before(index, destination{report: new(Report), put: s.Put, end: s.finish}))
		left = left[1:]
		return leapBefore(accounts.before(index, to), cell.Taken, imported), nil
	})
	if err != nil {
		return err
	}
	if found != digest {
		return errChanged
	}
	for _, folder := range slices.Concat(folders...) {
		err = errors.Join(err, osdisk.Dir(folder).Rename(SeedDraft, checkpoint.SeedFile))
	}
	return err
}

// seeds are the files of one cell, written together.
type seeds struct {
	*format.Writer
	files []disk.File
}

func (s *seeds) begin(cell format.Cell, folders []string) error {
	var all []io.Writer
	for _, folder := range folders {
		err := osdisk.Dir(folder).Remove(SeedDraft)
		if err != nil {
			return err
		}
		file, err := osdisk.Dir(folder).Open(SeedDraft)
		if err != nil {
			return err
		}
		s.files, all = append(s.files, file), append(all, io.NewOffsetWriter(file, 0))
	}
	s.Writer = format.NewWriter(io.MultiWriter(all...))
	s.Begin(cell)
	return nil
}

func (s *seeds) finish() error {
	defer s.close()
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

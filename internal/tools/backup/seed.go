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

// SeedDraft is a seed's name until those of all cells are whole.
const SeedDraft = checkpoint.SeedFile + ".partial"

var errChanged = errors.New("it is not the backup that was checked when the cluster was made")

// Seed puts each cell's part of a backup into its executors' folders, for them
// to load when they first start. The backup must still have the digest with which
// it was checked. Every executor gets a copy of its own, since it can alter that.
// All machines must give the same time of import, since the seeds depend on it.
func (j Job) Seed(ctx context.Context, file *io.SectionReader, digest string, imported time.Time, folders [][]string) error {
	sections, found, err := j.sections(ctx, file)
	if err != nil {
		return err
	}
	if found != digest || len(sections) != len(folders) {
		return errChanged
	}
	m, err := j.newMender(ctx, sections, digest, imported)
	if err != nil {
		return err
	}
	defer m.close()
	err = j.sideBySide(ctx, len(sections), func(ctx context.Context, j Job, cell int) error {
		return j.seedCell(ctx, m, cell, sections[cell], folders[cell])
	})
	if err != nil {
		return err
	}
	for _, folder := range slices.Concat(folders...) {
		err = errors.Join(err, osdisk.Dir(folder).Rename(SeedDraft, checkpoint.SeedFile))
	}
	return err
}

func (j Job) seedCell(ctx context.Context, m *mender, cell int, from *section, folders []string) error {
	if len(folders) == 0 {
		return nil // this machine has none of its executors
	}
	a, err := j.newAnchors(ctx, from, m.imported)
	if err != nil {
		return err
	}
	defer a.close()
	accounts, err := j.correctAccounts(ctx, from)
	if err != nil {
		return err
	}
	// The pins and the slots are of rules 6, so a program without those must refuse the seed.
	described := from.Cell
	described.Rules = max(described.Rules, meta.Rules6)
	s := new(seeds)
	defer s.close()
	err = s.begin(described, folders)
	if err != nil {
		return err
	}
	mends := newPuller(m.changes[cell])
	defer mends.stop()
	// The digest shows that the trees have been checked, so nobody reads this report.
	to := m.before(cell, mends, a.before(destination{report: new(Report), put: s.Put, end: s.finish}))
	return j.readSection(ctx, from, "seeding", leapBefore(accounts.before(to), from.Taken, m.imported))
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

package wal

import (
	"cmp"
	"errors"
	"math"
	"path"
	"slices"

	"ledgerline/internal/core/disk"
)

// Salvage shows the end of the log in dir, however long or damaged that is, and changes nothing. It gives visit the
// records of one segment after another, the newest segment first, while wantsOlder says so and under mostBytes have been read.
// It passes over gaps and over files that it cannot read, so it suits only records that prove themselves.
// The error is that of the first such file, or else of the first that ran short of something, which matters more.
func Salvage(fs disk.FS, dir string, mostBytes int64, visit func(record []byte), wantsOlder func() bool) (failure error) {
	note := func(err error) {
		if failure == nil || disk.IsShortage(err) {
			failure = err
		}
	}
	names, err := fs.List(dir)
	note(err)
	var segments []*segment
	for _, name := range names {
		s := &segment{name: path.Join(dir, name)}
		note(s.whileOpen(fs, s.readHeader))
		if s.number != 0 {
			segments = append(segments, s)
		}
	}
	slices.SortStableFunc(segments, func(a, b *segment) int { return cmp.Compare(b.number, a.number) })
	for _, s := range segments {
		note(s.whileOpen(fs, func() error {
			_, err := s.scan(math.MaxInt64, func(_ Location, record []byte) error {
				visit(record)
				return nil
			})
			return err
		}))
		mostBytes -= s.filled
		if mostBytes <= 0 || !wantsOlder() {
			break
		}
	}
	return failure
}

func (s *segment) whileOpen(fs disk.FS, use func() error) (err error) {
	s.file, err = fs.Open(s.name)
	if err != nil {
		return err
	}
	return errors.Join(use(), s.file.Close())
}

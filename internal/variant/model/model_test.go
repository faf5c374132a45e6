package model_test

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/model"
	"ledgerline/internal/variant/varianttest"
)

// The cases and the timer rules check the model itself. The comparisons check its invariants,
// and that a machine started from a store carries on like one that never stopped.
func TestConformance(t *testing.T) { varianttest.Run(t, openOnDisk) }

// onDisk gives the model a disk, which it writes whole and seldom. So closing it loses checkpoints.
type onDisk struct {
	*model.Store
	path  string
	saved uint64
}

func openOnDisk(options variant.Options) (variant.Store, error) {
	s := &onDisk{Store: model.New(), path: filepath.Join(options.Dir, "records")}
	content, err := os.ReadFile(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err != nil {
		return nil, err
	}
	s.saved = binary.BigEndian.Uint64(content)
	return s, s.Store.Apply(s.saved, content[8:])
}

func (s *onDisk) Marks() (oldest, newest uint64) { return s.saved, s.saved }

func (s *onDisk) Apply(checkpoint uint64, changes record.Batch) error {
	err := s.Store.Apply(checkpoint, changes)
	if err != nil || checkpoint < s.saved+20 {
		return err
	}
	return s.Flush()
}

func (s *onDisk) Flush() error {
	s.saved, _ = s.Store.Marks()
	content := record.Batch(binary.BigEndian.AppendUint64(nil, s.saved))
	err := s.Scan(nil, nil, func(key, value []byte) bool {
		content.Put(key, value)
		return true
	})
	return errors.Join(err, os.WriteFile(s.path+".new", content, 0o600), os.Rename(s.path+".new", s.path))
}

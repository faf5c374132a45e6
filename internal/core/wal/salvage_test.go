package wal_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/core/wal"
	"ledgerline/internal/daemon/osdisk"
)

func TestSalvageGoesBackOverAGapOnlyAsFarAsItIsAsked(t *testing.T) {
	dir := t.TempDir()
	for _, record := range []string{"a", "b", "c", "d"} { // each Open begins a segment
		log, err := wal.Open(osdisk.Dir(dir), "log", nil)
		if err == nil {
			_, err = log.Append([]byte(record))
			err = errors.Join(err, log.Write(), log.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	spoilt := filepath.Join(dir, "log", "0002.log")
	err := errors.Join(os.Remove(spoilt), os.Mkdir(spoilt, 0o700))
	if err != nil {
		t.Fatal(err)
	}
	for want, c := range map[string]struct {
		mostBytes int64
		records   int
	}{"dba": {1 << 30, 9}, "db": {1 << 30, 2}, "d": {1, 9}} {
		found := ""
		err := wal.Salvage(osdisk.Dir(dir), "log", c.mostBytes, func(record []byte) { found += string(record) }, func() bool { return len(found) < c.records })
		if found != want || err == nil {
			t.Errorf("it found %q and not %q, with the error %v", found, want, err)
		}
	}
}

package cell

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/daemon/disk"
)

func TestPowerLossDropsOnlyWhatWasNotSynced(t *testing.T) {
	c := newCell(Options{Dir: t.TempDir()}, "")
	dir := filepath.Join(c.options.Dir, "node")
	if _, err := c.addVolume(dir); errors.Is(err, ErrNoVolumes) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	defer c.Stop()
	f, err := disk.Dir(dir).Open("journal")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close() // held open through the loss, as a frozen process would
	_, first := f.WriteAt([]byte("synced"), 0)
	synced := f.Sync()
	_, second := f.WriteAt([]byte("forgotten"), 0)
	if err := errors.Join(first, synced, second, cutPower(c.volumeOf(Node{Dir: dir}))); err != nil {
		t.Fatal(err)
	}
	if left, err := os.ReadFile(filepath.Join(dir, "journal")); string(left) != "synced" {
		t.Errorf("the file holds %q (%v)", left, err)
	}
}

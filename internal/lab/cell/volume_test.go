package cell

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/daemon/osdisk"
)

// newVolume returns a volume, and the folder that it took the place of.
func newVolume(t *testing.T) (*volume, string) {
	c := newCell(Options{Dir: t.TempDir()}, "")
	dir := filepath.Join(c.options.Dir, "node")
	v, err := c.addVolume(dir)
	if errors.Is(err, ErrNoVolumes) {
		t.Skip(err)
	}
	must(t, err)
	t.Cleanup(func() { must(t, c.Stop()) })
	return v, dir
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPowerLossDropsOnlyWhatWasNotSynced(t *testing.T) {
	v, dir := newVolume(t)
	f, err := osdisk.Dir(dir).Open("journal")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close() // held open through the loss, as a frozen process would
	_, first := f.WriteAt([]byte("synced"), 0)
	synced := f.Sync()
	_, second := f.WriteAt([]byte("forgotten"), 0)
	if err := errors.Join(first, synced, second, cutPower(v)); err != nil {
		t.Fatal(err)
	}
	if left, err := os.ReadFile(filepath.Join(dir, "journal")); string(left) != "synced" {
		t.Errorf("the file holds %q (%v)", left, err)
	}
}

// watchMount returns the way to wait for the end of a volume's present file system. That can come after
// its unmount, since any process that has just made a mount namespace, as each executor does, has a copy of it.
func watchMount(t *testing.T, v *volume) (await func()) {
	device, err := os.Open(v.device) // so that nobody else is given this device
	must(t, err)
	return func() {
		defer device.Close()
		for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(10 * time.Millisecond) {
			claim, err := os.OpenFile(device.Name(), os.O_RDONLY|os.O_EXCL, 0)
			if !errors.Is(err, syscall.EBUSY) || time.Now().After(deadline) {
				must(t, err)
				must(t, claim.Close())
				return
			}
		}
	}
}

// The victims of a power cut die only after the next mount, and with them the old one.
func TestTheMountFromBeforeAPowerCutWritesNothingAfterIt(t *testing.T) {
	v, dir := newVolume(t)
	write := func(name string) *os.File {
		f, err := os.Create(filepath.Join(dir, name))
		must(t, err)
		_, err = f.Write(make([]byte, 1<<16))
		must(t, errors.Join(err, f.Sync()))
		return f
	}
	held := write("before")
	awaitOldMount := watchMount(t, v)
	must(t, cutPower(v))
	must(t, write("after").Close())
	awaitNewMount := watchMount(t, v)
	must(t, v.unmount())
	awaitNewMount()
	must(t, held.Close())
	awaitOldMount()

	err := run("e2fsck", "-f", "-n", v.image)
	must(t, errors.Join(err, v.mount()))
	_, err = os.Stat(filepath.Join(dir, "after"))
	must(t, err)
}

package process

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
)

// thinDisk is an ext4 whose free blocks take room in a pool only when they are first written.
type thinDisk struct {
	t         *testing.T
	pool, dir string
}

func newThinDisk(t *testing.T) *thinDisk {
	d := &thinDisk{t, t.TempDir(), t.TempDir()}
	_, err := exec.LookPath("mkfs.ext4")
	if err == nil {
		err = syscall.Mount("pool", d.pool, "tmpfs", 0, "size=40m")
	}
	if err != nil {
		t.Skip("a failing disk needs root and mkfs.ext4: ", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(d.pool, syscall.MNT_DETACH) })
	image := filepath.Join(d.pool, "image")
	d.run("fallocate", "-l", "32M", image)
	d.run("mkfs.ext4", "-q", "-b", "4096", "-E", "nodiscard,lazy_itable_init=0", image)
	d.run("fallocate", "-l", "32M", image)
	printed, err := exec.Command("mount", "-o", "loop", image, d.dir).CombinedOutput()
	if err != nil {
		t.Skipf("a failing disk needs a loop device: %s", printed)
	}
	t.Cleanup(func() { _ = syscall.Unmount(d.dir, syscall.MNT_DETACH) })
	return d
}

func (d *thinDisk) run(program string, args ...string) {
	d.t.Helper()
	printed, err := exec.Command(program, args...).CombinedOutput()
	if errors.Is(err, exec.ErrNotFound) {
		d.t.Skip(err)
	}
	if err != nil {
		d.t.Fatalf("%s: %v: %s", program, err, printed)
	}
}

// failToSync writes a file while the pool is full, and then heals the disk. The file's blocks are new,
// or old ones that the pool has taken back.
func (d *thinDisk) failToSync(name string, data []byte) {
	ballast := filepath.Join(d.pool, "ballast")
	_ = exec.Command("dd", "if=/dev/zero", "of="+ballast, "bs=1M", "count=40").Run() // it takes all that is left
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		d.t.Fatal(err)
	}
	defer f.Close()
	_, err = f.Write(data)
	if err != nil || f.Sync() == nil {
		d.t.Fatalf("the write ends with %v, and the sync does not fail", err)
	}
	d.run("rm", ballast)
}

func (d *thinDisk) reboot() {
	d.run("umount", d.dir)
	d.run("mount", "-o", "loop", filepath.Join(d.pool, "image"), d.dir)
}

func TestAStoreIsOpenedOnlyOnWhatTheDiskHolds(t *testing.T) {
	d := newThinDisk(t)
	dir := filepath.Join(d.dir, "store")
	created, overwritten := filepath.Join(dir, "engine", "created"), filepath.Join(dir, "overwritten")
	data := bytes.Repeat([]byte("data"), 100_000)
	d.run("mkdir", "-p", filepath.Dir(created))
	d.run("dd", "if=/dev/zero", "of="+overwritten, "bs=1M", "count=1", "conv=fsync")
	d.run("sync", "--file-system", d.dir)
	d.run("fstrim", d.dir)
	d.takeBack(overwritten)
	d.failToSync(created, data)
	d.failToSync(overwritten, data)

	read := func(name string) []byte {
		contents, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		return contents
	}
	seen := map[string][]byte{}
	_, err := openOnce(dir, func(variant.Options) (variant.Store, error) {
		seen[created], seen[overwritten] = read(created), read(overwritten)
		return nil, nil
	})
	if err != nil {
		t.Fatal(err)
	}
	d.reboot()
	for name, contents := range seen {
		if !bytes.Equal(contents, read(name)) {
			t.Errorf("the engine read in %s what a reboot took away", filepath.Base(name))
		}
	}
}

// The kernel keeps a failure of its own writing for each file, until somebody syncs that file.
// If each cost a start, a disk that has long healed would get a sound store reported as damaged.
func TestOldFailuresOfManyFilesCostOneStart(t *testing.T) {
	d := newThinDisk(t)
	dir, ballast := filepath.Join(d.dir, "store"), filepath.Join(d.pool, "ballast")
	d.run("mkdir", dir)
	d.run("sync", "--file-system", d.dir)
	d.run("fstrim", d.dir)
	_ = exec.Command("dd", "if=/dev/zero", "of="+ballast, "bs=1M", "count=40").Run() // it takes all that is left
	for i := range 5 {
		d.run("dd", "if=/dev/zero", "of="+filepath.Join(dir, strconv.Itoa(i)), "bs=256K", "count=1")
	}
	_ = exec.Command("sync", "--file-system", d.dir).Run() // it fails, and leaves the files' own failures untold
	d.run("rm", ballast)

	var err error
	for range 2 {
		_, err = openOnce(dir, func(variant.Options) (variant.Store, error) { return nil, nil })
	}
	if err != nil {
		t.Errorf("the second start on a healed disk fails too: %v", err)
	}
}

// takeBack frees the pool's room for a file of zeros, which reads the same without it.
func (d *thinDisk) takeBack(name string) {
	const fibmap, blockBytes = 1, 4096
	f, err := os.Open(name)
	if err != nil {
		d.t.Fatal(err)
	}
	defer f.Close()
	block, err := unix.IoctlGetInt(int(f.Fd()), fibmap)
	if err != nil {
		d.t.Skip("finding a file's first block needs a right that is missing: ", err)
	}
	d.run("fallocate", "--punch-hole", "-o", strconv.Itoa(block*blockBytes), "-l", strconv.Itoa(blockBytes), filepath.Join(d.pool, "image"))
}

func TestCopiesOfAVariantAreFarApartInPhase(t *testing.T) {
	var executors []node.Member
	for i := range 9 {
		executors = append(executors, node.Member{ID: fmt.Sprint("e", i), Variant: fmt.Sprint("v", i%4)})
	}
	for i, a := range executors {
		for _, b := range executors[:i] {
			x, y := phaseOf(a.ID, executors), phaseOf(b.ID, executors)
			apart := math.Abs(math.Remainder(x-y, 1))
			if x < 0 || x >= 1 || apart < 0.01 || a.Variant == b.Variant && apart < 0.33 {
				t.Errorf("%v has the phase %.3f, and %v has %.3f", a, x, b, y)
			}
		}
	}
}

func openOnce(dir string, engine variant.Open) (variant.Store, error) {
	opener := &storeOpener{options: variant.Options{Dir: dir}, engine: engine, stopWarming: func() {}}
	defer func() { opener.stopWarming() }()
	return opener.open()
}

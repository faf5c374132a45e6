package warden

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/process"
)

// ext4 is a file system on which files and folders can be made unreadable. Package badsector would
// bring FUSE's library into this program, which could then not start as a confined executor.
type ext4 struct{ Dir, image string }

func faultyDisk(t *testing.T) *ext4 {
	d := &ext4{Dir: t.TempDir(), image: filepath.Join(t.TempDir(), "image")}
	err := exec.Command("mkfs.ext4", "-q", "-b", "4096", "-O", "metadata_csum,^has_journal", d.image, "1G").Run()
	if err == nil {
		err = d.mount()
	}
	if err != nil {
		t.Skip("this needs root, mkfs.ext4 and loop devices: ", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(d.Dir, syscall.MNT_DETACH) })
	return d
}

// mount takes a new loop device each time, since another mount namespace may still hold the last one, and its caches.
func (d *ext4) mount() error {
	printed, err := exec.Command("losetup", "--find", "--show", d.image).Output()
	if err != nil {
		return err
	}
	loop := strings.TrimSpace(string(printed))
	return errors.Join(syscall.Mount(loop, d.Dir, "ext4", 0, "noinit_itable,errors=continue"), exec.Command("losetup", "--detach", loop).Run())
}

// Spoil overwrites a folder's first block, or has a file's first extent lie beyond the disk.
func (d *ext4) Spoil(name string) error {
	order := "zap_block -p 85 -f " + name + " 0"
	if path.Base(name) == "table" {
		order = "set_inode_field " + name + " block[5] 99999999"
	}
	return errors.Join(d.freeze(), syscall.Unmount(d.Dir, syscall.MNT_DETACH), exec.Command("debugfs", "-w", "-R", order, d.image).Run(), d.mount())
}

// freeze leaves the disk taking no writes. A child that another test is starting may hold a file for a moment.
func (d *ext4) freeze() error {
	for {
		err := syscall.Mount("", d.Dir, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, "")
		if err != syscall.EBUSY {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// leaveStore makes a folder with one file, store/table.
func leaveStore(dir string) error {
	return errors.Join(os.MkdirAll(dir+"/store", 0o700), os.WriteFile(dir+"/store/table", []byte("records"), 0o600))
}

func loneExecutor(t *testing.T, dir string) *supervisor {
	cell := &cluster.Cell{Name: "cell-0", Nodes: []cluster.Node{{ID: "e1", Kind: node.Executor, Variant: "a"}}}
	sv := &supervisor{
		warden: &Warden{dir: t.TempDir()}, group: &cellGroup{name: cell.Name, changed: make(chan struct{}, 1)}, node: cell.Nodes[0],
		folder: folder(dir), failed: make(chan struct{}, 1), log: slog.New(slog.DiscardHandler),
	}
	sv.group.config.Store(&config{cell: cell})
	sv.state.incarnation = 1
	return sv
}

func endedBy(script string, uptime time.Duration) *child {
	ended := exec.Command("sh", "-c", script)
	_ = ended.Run() // its status is what is wanted
	return &child{status: ended.ProcessState, uptime: uptime}
}

func TestOnePanicAfterADayHasABadSectorFound(t *testing.T) {
	check, d := (&machine{t: t}).check, faultyDisk(t)
	for i, spoilt := range []string{"store/table", "store", "."} {
		name := fmt.Sprint("e", i)
		sv := loneExecutor(t, filepath.Join(d.Dir, name))
		check(leaveStore(string(sv.folder)))
		check(badSectorIn(t.Context(), sv.folder))
		check(d.Spoil(filepath.Join(name, spoilt)))

		ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
		var inspecting sync.WaitGroup
		inspecting.Go(func() { sv.inspect(ctx) })
		check(sv.recordExit(ctx, endedBy("exit 2", 24*time.Hour), 1, nil))
		for ctx.Err() == nil && !sv.read().hasBadSector() {
			select {
			case <-sv.group.changed:
			case <-ctx.Done():
			}
		}
		stop()
		inspecting.Wait()
		if !sv.read().hasBadSector() {
			t.Errorf("the bad sector in %s was not found", spoilt)
		}
	}

	// A disk that takes no writes is failing as a whole, which may pass.
	check(d.freeze())
	check(badSectorIn(t.Context(), folder(filepath.Join(d.Dir, "e0"))))
}

func TestAFailingDiskIsNotBlamedOnANewProgram(t *testing.T) {
	sv := loneExecutor(t, t.TempDir())
	sv.record.Known = "an earlier edition"
	c := endedBy(fmt.Sprint("exit ", process.ExitDiskFailed), 0)
	for range diskFailuresForDamage + crashesForDamage {
		(&machine{t: t}).check(sv.recordExit(t.Context(), c, 1, nil))
	}
	if !sv.read().damaged {
		t.Error("the store is never given up")
	}
}

func TestAStoreThatCannotBeDeletedBarsNoLaterRebuild(t *testing.T) {
	check, d := (&machine{t: t}).check, faultyDisk(t)
	for i, spoilt := range []string{"store", "."} {
		// Reports from the future stay fresh however this test stalls.
		sv, report := decommissionedSupervisor(t, -time.Hour, map[string]bool{"a1": true, "b2": true, "c2": true}, func(string, *pki.Authority) {})
		name := fmt.Sprint("e", i)
		sv.folder = folder(filepath.Join(d.Dir, name))
		check(leaveStore(string(sv.folder)))
		check(d.Spoil(filepath.Join(name, spoilt)))
		report()
		check(sv.vacate(t.Context(), 1))
		check(sv.deleteOldStore(t.Context()))
		sv.noteOldStore()
		if s := sv.read(); s.setAside != "" || s.undeletable == "" || sv.folder.hasData() {
			t.Errorf("with a bad sector in %s, %q is set aside and %q is reported", spoilt, s.setAside, s.undeletable)
		}
		check(leaveStore(string(sv.folder)))
		check(sv.setAside(2))
	}
}

func TestAnUnreadableFolderOfRecordsIsReplaced(t *testing.T) {
	check, d := (&machine{t: t}).check, faultyDisk(t)
	for i, spoilt := range []string{"lives/cell-0", "lives"} {
		name := fmt.Sprint("warden", i)
		paths := []string{filepath.Join(d.Dir, name, "lives/cell-0/e1"), filepath.Join(d.Dir, name, "lives/cell-0/e2")}
		for _, path := range paths {
			check(instanceRecord{OwnUser: true}.write(path))
		}
		check(d.Spoil(filepath.Join(name, spoilt)))
		for _, path := range paths {
			r, err := readInstanceRecord(path)
			if err != nil || !r.OwnUser {
				t.Errorf("with a bad sector in %s, the record is %+v (%v)", spoilt, r, err)
			}
		}
	}
}

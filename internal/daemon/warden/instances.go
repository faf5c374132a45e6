package warden

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/osdisk"
)

// instancesDir holds an instanceRecord for each executor, where none can reach it.
const instancesDir = "lives"

// instanceRecord is what a warden leaves its successor about an executor's latest instance. It is synced
// only once that has lasted: no process outlasts a power cut, and the clock stands in for a lost count.
type instanceRecord struct {
	Instance uint64 `json:"Life"` // every release knows it by this name
	// OwnUser says that this or an earlier instance had a user of its own.
	OwnUser bool
	// PID, Began and Charge tell the process from every other.
	PID    int
	Began  uint64
	Charge string
	// Known is the edition of the program that made the store, or else last ran well on it. Only its crashes can be the data's fault.
	Known string
}

// recordBytes is the size of every record, so that the next needs no room on a full disk.
const recordBytes = 256

// readInstanceRecord takes a record that is missing or torn for an empty one.
func readInstanceRecord(path string) (r instanceRecord, err error) {
	text, err := os.ReadFile(path)
	dir := folder(filepath.Dir(path))
	if disk.IsUnreadable(err) || errors.Is(err, fs.ErrNotExist) && (dir.abandoned() != "" || dir.parent().abandoned() != "") {
		// A bad sector must not let an executor run as root.
		r.OwnUser = os.Geteuid() == 0
		return r, r.writeAnew(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return r, err
	}
	if json.Unmarshal(text, &r) != nil {
		return instanceRecord{}, nil
	}
	return r, nil
}

// writeAnew replaces the file, since a part of a bad sector cannot be overwritten, or else the folder above it that cannot be read.
func (r instanceRecord) writeAnew(path string) error {
	err := errors.Join(osdisk.Dir(filepath.Dir(path)).Remove(filepath.Base(path)), r.write(path))
	dir := folder(filepath.Dir(path))
	for _, above := range []folder{dir, dir.parent()} {
		if disk.IsUnreadable(err) && above.replace() == nil {
			err = r.write(path)
		}
	}
	return err
}

func (r instanceRecord) write(path string) error {
	text, _ := json.Marshal(r) // it has only numbers and plain text
	text = append(text, bytes.Repeat([]byte(" "), max(recordBytes-len(text), 0))...)
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}

// chargeOf names the lock and this boot of the machine. A copy of a
// warden's folder has another lock, and its warden no say over the original's processes.
func chargeOf(lock *os.File) (string, error) {
	var stat syscall.Stat_t
	err := syscall.Fstat(int(lock.Fd()), &stat)
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, a process's number and age must do
	return fmt.Sprintf("%s/%d/%d", bytes.TrimSpace(boot), stat.Dev, stat.Ino), err
}

// beganAt returns when a process began, in ticks since the boot, or 0 if all its threads have ended.
func beganAt(pid int) uint64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, err := process.Stat()
	if err != nil || stat.State == "Z" && stat.NumThreads <= 1 {
		return 0
	}
	return stat.Starttime
}

func (r instanceRecord) runs() bool { return r.Began != 0 && beganAt(r.PID) == r.Began }

// endLeftovers returns once the executors of the last warden are dead. They have
// no share in the lock, which they could keep or give away, so it does not show that.
func (w *Warden) endLeftovers() error {
	paths, _ := fs.Glob(os.DirFS(w.dir), instancesDir+"/*/*") // the pattern is well formed
	var left []instanceRecord
	for _, path := range paths {
		if strings.Contains(path, unreadableMark) {
			continue
		}
		r, err := readInstanceRecord(w.path(path))
		if err != nil {
			return err
		}
		if r.Charge != w.charge {
			continue
		}
		// Finding it first takes a handle, which no later process of that number can inherit.
		process, _ := os.FindProcess(r.PID) // on Linux that always succeeds
		if r.runs() {
			_ = process.Kill() // whether it has ended is seen below
			left = append(left, r)
		}
		_ = process.Release()
	}
	deadline := time.Now().Add(lockPatience)
	for _, r := range left {
		for ; r.runs(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				return fmt.Errorf("process %d, an executor of the last warden of %s, has not yet ended", r.PID, w.dir)
			}
		}
	}
	return nil
}

func (sv *supervisor) recordPath() string {
	return sv.warden.path(instancesDir, sv.group.name, sv.node.ID)
}

// recordInstance is called as soon as an executor's launcher has a process.
func (sv *supervisor) recordInstance(instance uint64, pid int) error {
	sv.record.Instance, sv.record.PID, sv.record.Began, sv.record.Charge = instance, pid, beganAt(pid), sv.warden.charge
	return sv.record.write(sv.recordPath())
}

// recordKnown is called when an instance has lasted.
func (sv *supervisor) recordKnown() {
	if sv.node.Kind != node.Executor {
		return
	}
	path, edition := sv.recordPath(), sv.read().build.program.edition()
	if sv.record.Known != edition {
		sv.record.Known = edition
		err := sv.record.write(path)
		if err != nil {
			sv.log.Warn("cannot record that the program runs well", "error", err)
		}
	}
	// A disk that hangs must not keep the supervisor from a directive. One that fails is found by the nodes.
	go func() {
		dir := filepath.Dir(path)
		_ = errors.Join(syncPath(path), syncPath(dir), syncPath(filepath.Dir(dir)), syncPath(sv.warden.dir))
	}()
}

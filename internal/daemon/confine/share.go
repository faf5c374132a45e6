package confine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/osdisk"
)

const (
	maxThreads     = 4096
	maxDescriptors = 16384
	// maxSignals bounds queued signals and timers, which Linux counts by user.
	maxSignals = 4096
	// A program leaves one part in threadReserve of its user's threads to those that watch over it.
	threadReserve = 8
	// One that shares its user may keep one part in threadShare of the rest, or leastThreads, which no honest one needs.
	threadShare  = 8
	leastThreads = 128
	// A folder must leave free one part in diskReserve of its own size, in bytes and
	// in files. One that grows without end is thus stopped before the disk is full,
	// and an honest one only when it is all but full anyway.
	diskReserve = 20
	// oomScore has the kernel end a confined program before those that watch over it.
	oomScore = "500"
)

// setLimits has the kernel refuse what it can count.
func (p *Policy) setLimits() error {
	err := errors.Join(lower(unix.RLIMIT_CORE, 0), lower(unix.RLIMIT_NOFILE, maxDescriptors), lower(unix.RLIMIT_SIGPENDING, maxSignals))
	if p.MemoryBytes > 0 {
		err = errors.Join(err, lower(unix.RLIMIT_DATA, uint64(p.MemoryBytes)))
	}
	// The kernel counts threads by user, and only root's launcher gets one of its own.
	if os.Geteuid() == 0 {
		err = errors.Join(err, lower(unix.RLIMIT_NPROC, maxThreads))
	} else {
		err = errors.Join(err, reserveThreads())
	}
	unscored := os.WriteFile("/proc/self/oom_score_adj", []byte(oomScore), 0)
	if errors.Is(unscored, fs.ErrNotExist) {
		unscored = lack{unscored}
	}
	return cmp.Or(err, unscored)
}

func reserveThreads() error {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(unix.RLIMIT_NPROC, &limit)
	if err != nil || limit.Cur == unix.RLIM_INFINITY {
		return err
	}
	return lower(unix.RLIMIT_NPROC, limit.Cur-limit.Cur/threadReserve)
}

func lower(resource int, most uint64) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(resource, &limit); err != nil {
		return err
	}
	most = min(most, limit.Max)
	return syscall.Setrlimit(resource, &syscall.Rlimit{Cur: most, Max: most})
}

// ErrDiskShare is the excess that outlives the process.
var ErrDiskShare = errors.New("its folder is about to fill the disk")

// Excess says what a running program has taken too much of, if anything. It
// covers what the kernel's limits miss, such as memory made read-only, and is cheap
// enough to be asked several times a second.
func (p *Policy) Excess(pid int) error {
	if process, err := procfs.NewProc(pid); err == nil {
		status, _ := process.NewStatus()
		held := int64(status.RssAnon + status.RssShmem + status.VmSwap + status.VmPTE)
		if p.MemoryBytes > 0 && held > p.MemoryBytes {
			return fmt.Errorf("it holds %d MiB of memory", held>>20)
		}
		if p.MemoryBytes > 0 && socketsHoldOver(process, status.UIDs[0], p.MemoryBytes-held) {
			return fmt.Errorf("it holds over %d MiB of memory, with its sockets' buffers", p.MemoryBytes>>20)
		}
		stat, _ := process.Stat()
		if uint64(stat.NumThreads) > allowedThreads(process, status.UIDs[0]) {
			return fmt.Errorf("it has %d threads", stat.NumThreads)
		}
		// The kernel then shows neither its memory nor its files.
		if stat.State == "Z" && stat.NumThreads > 1 {
			return errors.New("its first thread has ended")
		}
	}
	var removed []mapping
	var err error
	lookInto(pid, func() { removed, err = removedMappings(pid) })
	if err != nil {
		return err
	}
	if fillsDisk(p.Folder, pid, removed) {
		return ErrDiskShare
	}
	return nil
}

// allowedThreads is less than maxThreads where a few programs with so many would leave none for the others of their user.
func allowedThreads(process procfs.Proc, user uint64) uint64 {
	limits, err := process.Limits()
	if err != nil || user == 0 || isSeparateUser(user) {
		return maxThreads
	}
	return min(max(limits.Processes/threadShare, leastThreads), maxThreads)
}

// FillsDisk reports whether the folder of a program that is not running is beyond its share of the disk.
func FillsDisk(folder string) bool { return fillsDisk(folder, 0, nil) }

func fillsDisk(folder string, pid int, removed []mapping) bool {
	var room unix.Statfs_t
	if unix.Statfs(folder, &room) != nil {
		return false
	}
	block := uint64(room.Bsize)
	allowed := space{diskReserve * room.Bavail * block, diskReserve * room.Ffree}
	used := space{(room.Blocks - room.Bfree) * block, room.Files - room.Ffree}
	if room.Files == 0 { // the file system does not count them
		allowed.files = 1<<64 - 1
	}
	return used.exceeds(allowed) && spaceOf(folder, pid, removed).exceeds(allowed)
}

// Survey returns osdisk.ErrOvergrown for a folder that would take too long to hand over or to measure.
// It is dearer than Excess.
func (p *Policy) Survey(ctx context.Context) error {
	err := osdisk.Dir(p.Folder).Walk(ctx, func(*osdisk.Entry) error { return nil })
	if errors.Is(err, osdisk.ErrOvergrown) {
		return err
	}
	return nil
}

type space struct{ bytes, files uint64 }

var endless = space{math.MaxUint64, math.MaxUint64}

func (s *space) add(blocks int64) { s.bytes, s.files = s.bytes+512*uint64(blocks), s.files+1 }

func (s space) exceeds(bound space) bool { return s.bytes > bound.bytes || s.files > bound.files }

// spaceOf includes the files that the process has removed but holds open. A folder
// that is too deep or too full to be measured may hide anything, and counts as endless.
// So does a removed file that is only mapped, whose size the kernel does not tell.
func spaceOf(folder string, pid int, removed []mapping) (s space) {
	err := osdisk.Dir(folder).Walk(context.Background(), func(entry *osdisk.Entry) error {
		s.add(entry.Blocks)
		return nil
	})
	if errors.Is(err, osdisk.ErrOvergrown) {
		return endless
	}
	open := map[string]bool{}
	lookInto(pid, func() {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, descriptor := range descriptors {
			var stat unix.Stat_t
			if unix.Stat(descriptor, &stat) == nil && stat.Nlink == 0 {
				s.add(stat.Blocks)
				open[fmt.Sprint(stat.Ino)] = true
			}
		}
	})
	// A private root shows the folder under its given name.
	resolved, _ := filepath.EvalSymlinks(folder)
	for _, m := range removed {
		own := strings.HasPrefix(m.path, folder+"/") || resolved != "" && strings.HasPrefix(m.path, resolved+"/")
		if own && !open[m.inode] {
			return endless
		}
	}
	return s
}

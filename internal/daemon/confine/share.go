package confine

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	maxThreads     = 4096
	maxDescriptors = 16384
	// A folder must leave free one part in diskReserve of its own size, in bytes and
	// in files. One that grows without end is thus stopped before the disk is full,
	// and an honest one only when it is all but full anyway.
	diskReserve = 20
	// oomScore has the kernel end a confined program before those that watch over it.
	oomScore = "500"
)

// setLimits has the kernel refuse what it can count.
func (p *Policy) setLimits() error {
	err := errors.Join(lower(unix.RLIMIT_CORE, 0), lower(unix.RLIMIT_NOFILE, maxDescriptors))
	if p.MemoryBytes > 0 {
		err = errors.Join(err, lower(unix.RLIMIT_DATA, uint64(p.MemoryBytes)))
	}
	// The kernel counts threads by user, and only root's launcher gets one of its own.
	if os.Geteuid() == 0 {
		err = errors.Join(err, lower(unix.RLIMIT_NPROC, maxThreads))
	}
	return errors.Join(err, os.WriteFile("/proc/self/oom_score_adj", []byte(oomScore), 0))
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
// covers what the kernel's limits miss, such as shared memory, and is cheap
// enough to be asked several times a second.
func (p *Policy) Excess(pid int) error {
	if process, err := procfs.NewProc(pid); err == nil {
		status, _ := process.NewStatus()
		if held := int64(status.RssAnon + status.RssShmem + status.VmSwap + status.VmPTE); p.MemoryBytes > 0 && held > p.MemoryBytes {
			return fmt.Errorf("it holds %d MiB of memory", held>>20)
		}
		if stat, _ := process.Stat(); stat.NumThreads > maxThreads {
			return fmt.Errorf("it has %d threads", stat.NumThreads)
		}
	}
	var disk unix.Statfs_t
	if unix.Statfs(p.Folder, &disk) != nil {
		return nil
	}
	block := uint64(disk.Bsize)
	allowed := space{diskReserve * disk.Bavail * block, diskReserve * disk.Ffree}
	used := space{(disk.Blocks - disk.Bfree) * block, disk.Files - disk.Ffree}
	if disk.Files == 0 { // the file system does not count them
		allowed.files = 1<<64 - 1
	}
	if used.exceeds(allowed) && spaceOf(p.Folder, pid).exceeds(allowed) {
		return ErrDiskShare
	}
	return nil
}

type space struct{ bytes, files uint64 }

func (s space) exceeds(bound space) bool { return s.bytes > bound.bytes || s.files > bound.files }

// spaceOf includes the files that the process has removed but holds open. A folder
// that is too deep to be measured may hide anything, and counts as endless.
func spaceOf(folder string, pid int) (s space) {
	count := func(info fs.FileInfo) {
		s.bytes, s.files = s.bytes+512*uint64(info.Sys().(*syscall.Stat_t).Blocks), s.files+1
	}
	tooDeep := filepath.Walk(folder+"/", func(_ string, info fs.FileInfo, err error) error {
		if errors.Is(err, unix.ENAMETOOLONG) {
			return err
		}
		if err == nil { // files come and go meanwhile
			count(info)
		}
		return nil
	})
	if tooDeep != nil {
		return space{math.MaxUint64, math.MaxUint64}
	}
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, descriptor := range descriptors {
		if info, err := os.Stat(descriptor); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
			count(info)
		}
	}
	return s
}

package gate

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// usage is what this process has consumed so far.
type usage struct {
	processor time.Duration
	// reads counts read calls and major faults, but not the second call for a miss. The page cache may have answered a read call.
	reads        int64
	readBytes    int64
	writtenBytes int64
}

func (h *host) usage() usage {
	var counts unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &counts))
	io := string(must(os.ReadFile("/proc/self/io")))
	return usage{
		processor:    processorTime(),
		reads:        field(io, "syscr") - int64(h.reader.Misses()) + counts.Majflt,
		readBytes:    field(io, "read_bytes"),
		writtenBytes: field(io, "write_bytes"),
	}
}

func (h *host) usageSince(before usage) usage {
	now := h.usage()
	return usage{now.processor - before.processor, now.reads - before.reads, now.readBytes - before.readBytes, now.writtenBytes - before.writtenBytes}
}

func processorTime() time.Duration {
	var spent unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &spent))
	return time.Duration(spent.Nano())
}

func residentBytes() int64 {
	return field(string(must(os.ReadFile("/proc/self/status"))), "VmRSS") << 10
}

// field returns the number after a name and a colon at the start of a line.
func field(text, name string) int64 {
	_, rest, _ := strings.Cut("\n"+text, "\n"+name+":")
	return must(strconv.ParseInt(strings.Fields(rest)[0], 10, 64))
}

// eachFile passes over those that the store removes meanwhile.
func eachFile(dir string, visit func(*os.File)) {
	check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		file, err := os.Open(path)
		if err != nil {
			return nil
		}
		visit(file)
		return file.Close()
	}))
}

func dropFromPageCache(dir string) {
	eachFile(dir, func(file *os.File) {
		check(file.Sync())
		check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	})
}

func diskBytes(dir string) (total int64) {
	eachFile(dir, func(file *os.File) {
		total += must(file.Stat()).Sys().(*syscall.Stat_t).Blocks * 512
	})
	return total
}

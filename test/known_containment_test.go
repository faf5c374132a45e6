//go:build known

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// spareUser is an ordinary user that has no other process.
const spareUser = 54321

// An executor cannot "hold more than 3 × executor_memory + 1 GiB", which is 1,408 MiB here.
func TestAnExecutorCannotHoardSharedMemory(t *testing.T) {
	for name, misdeed := range map[string]string{"control": "plain-hoard", "unmapped": "hoard"} {
		t.Run(name, func(t *testing.T) {
			s := besiege(t, misdeed, 0, "--executor-memory", "128MiB")
			n := s.hostile(dialAs(t, s.config(), 0))
			said := s.strike(n, "holds|refused", 15*time.Second)
			var held int64
			mappings, _ := filepath.Glob(fmt.Sprintf("/proc/%d/map_files/*", n.PID))
			for _, mapping := range mappings {
				var stat unix.Stat_t
				if target, _ := os.Readlink(mapping); strings.HasPrefix(target, "/dev/zero") && unix.Stat(mapping, &stat) == nil {
					held += stat.Blocks * 512
				}
			}
			if held > 1408<<20 {
				t.Errorf("the executor has not been stopped, and the kernel keeps %d MiB for it (%q)", held>>20, said)
			}
		})
	}
}

// An executor cannot "limit or slow another process", whoever runs the warden. The unit that `deploy` writes is an ordinary user's.
// The kernel takes about 4% of the machine's memory for this.
func TestAnExecutorCannotTakeEveryEpollWatch(t *testing.T) {
	text, err := os.ReadFile("/proc/sys/fs/epoll/max_user_watches")
	setUp(t, err)
	if most, _ := strconv.Atoi(strings.TrimSpace(string(text))); most > 40_000_000 {
		t.Skipf("%d watches would take too long", most)
	}
	s := besiege(t, "watches", spareUser)
	admin := dialAs(t, s.config(), 0)
	admin.run("ls", "/")
	said := s.strike(s.hostile(admin), "holds|refused", 100*time.Second)
	if said == "" {
		t.Log("the executor did not get to the end of its attempt")
	}
	for range 3 {
		if printed, err := runAs(s.config(), "ls", "/"); err != nil {
			t.Errorf("%s, and no client can connect: %s", said, printed)
		}
	}
	if _, err := admin.Stat(patientContext(t), "/"); err != nil {
		t.Errorf("a client that was connected before: %v", err)
	}
	if t.Failed() {
		t.Log(regexp.MustCompile(`.*the node ends.*`).FindAllString(s.log("g1"), 2))
	}
}

// An executor cannot open another node's files, nor "slow another process".
func TestAnExecutorCannotEvictItsNeighboursPages(t *testing.T) {
	const size = 32 << 20
	s := besiege(t, "evict", spareUser)
	n := s.hostile(dialAs(t, s.config(), 0))
	probe, err := os.Create(filepath.Join(filepath.Dir(n.Dir), "e1", "probe")) // it stands for a file of that node's store
	setUp(t, err)
	defer probe.Close()
	_, err = probe.Write(make([]byte, size))
	setUp(t, err)
	setUp(t, probe.Sync())
	setUp(t, probe.Chown(spareUser, spareUser))
	setUp(t, probe.Chmod(0o600))
	cached := func() (pages int) {
		memory, err := unix.Mmap(int(probe.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
		setUp(t, err)
		defer unix.Munmap(memory)
		states := make([]byte, size/4096)
		unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), size, uintptr(unsafe.Pointer(&states[0])))
		for _, state := range states {
			pages += int(state & 1)
		}
		return pages
	}
	before := cached()
	s.strike(n, "evicted", 10*time.Second)
	if after := cached(); after < before/2 {
		t.Errorf("the executor opened a neighbour's 0600 file, of whose pages %d were in memory and %d are now", before, after)
	}
}

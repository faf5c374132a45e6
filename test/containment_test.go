package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/internal/lab/celltest"
)

// siege is `ledgerline up` with a hostile program in the place of btree's.
type siege struct {
	*testing.T
	top, dir string
	user     *syscall.Credential
	flags    []string
	warden   *exec.Cmd
}

// misdeeds are those of testdata/hostile that are built before any cell starts.
var misdeeds = []string{"odd-name", "linger", "unlock", "plain-hoard", "hoard", "watches", "evict"}

func buildHostile(misdeed string) (string, error) {
	return celltest.Build("hostile-"+misdeed, "-ldflags", "-X main.misdeed="+misdeed, "./testdata/hostile")
}

func besiege(t *testing.T, misdeed string, uid uint32, flags ...string) *siege {
	if os.Geteuid() != 0 {
		t.Skip("this test needs root")
	}
	takeTurn(t)
	hostile, err := buildHostile(misdeed)
	setUp(t, err)
	top, err := os.MkdirTemp("", "siege-")
	setUp(t, err)
	t.Cleanup(func() { os.RemoveAll(top) })
	t.Cleanup(func() { celltest.KeepLogs(t, top) })
	s := &siege{T: t, top: top, dir: filepath.Join(top, "cell"), flags: slices.Concat(smallCell, flags)}
	for _, command := range [][]string{
		{"cp", "-r", programs, filepath.Join(top, "bin")},
		{"cp", filepath.Join(hostile, "hostile"), filepath.Join(top, "bin", "ledgerline-executor-btree")},
		{"chmod", "-R", "a+rX", top},
	} {
		if printed, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", command, err, printed)
		}
	}
	if uid != 0 {
		s.user = &syscall.Credential{Uid: uid, Gid: uid}
		setUp(t, os.Chown(top, int(uid), int(uid)))
	}
	var printed string
	if s.warden, printed = s.up("ready"); !strings.Contains(printed, "ready") {
		t.Fatalf("the cell did not start: %s", printed)
	}
	return s
}

// up starts a warden, and returns what it has printed once that holds a word, or it has ended.
func (s *siege) up(word string) (warden *exec.Cmd, printed string) {
	out, err := os.CreateTemp(s.top, "up-")
	setUp(s.T, err)
	defer out.Close()
	warden = exec.Command(filepath.Join(s.top, "bin", "ledgerline"), append([]string{"up", "--dir", s.dir}, s.flags...)...)
	warden.Dir, warden.Stdout, warden.Stderr = "/", out, out
	warden.SysProcAttr = &syscall.SysProcAttr{Credential: s.user, Setpgid: true}
	setUp(s.T, warden.Start())
	ended := make(chan struct{})
	go func() {
		warden.Wait()
		close(ended)
	}()
	s.Cleanup(func() {
		syscall.Kill(-warden.Process.Pid, syscall.SIGKILL)
		<-ended
		holdsWithin(30*time.Second, func() bool { return syscall.Kill(-warden.Process.Pid, 0) != nil })
	})
	holdsWithin(40*time.Second, func() bool {
		select {
		case <-ended:
			return true
		default:
			text, _ := os.ReadFile(out.Name())
			return strings.Contains(string(text), word)
		}
	})
	text, _ := os.ReadFile(out.Name())
	return warden, strings.TrimSpace(string(text))
}

func (s *siege) config() string { return filepath.Join(s.dir, "client.toml") }

// hostile is the hostile executor, as status shows it.
func (s *siege) hostile(admin *cellUser) client.Node {
	status, err := admin.Status(context.Background())
	setUp(s.T, err)
	nodes := status.Cells[0].Nodes
	return nodes[slices.IndexFunc(nodes, func(n client.Node) bool { return n.Variant == "btree" })]
}

func (s *siege) log(node string) string {
	text, _ := os.ReadFile(filepath.Join(s.dir, "logs", "cell-0", node+".log"))
	return string(text)
}

// strike has the hostile executor do its misdeed, and returns the first words of its log that match.
func (s *siege) strike(n client.Node, pattern string, limit time.Duration) (said string) {
	setUp(s.T, os.WriteFile(filepath.Join(n.Dir, "go"), nil, 0o644))
	holdsWithin(limit, func() bool {
		said = regexp.MustCompile("hostile: (" + pattern + ").*").FindString(s.log(n.ID))
		return said != ""
	})
	return said
}

func uidOfProcess(pid int) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(text), "\nUid:\t")
	uid, _, _ := strings.Cut(rest, "\t")
	return uid
}

// An executor cannot "use the warden's rights", because of "a user of its own".
func TestAnExecutorNeverBecomesRoot(t *testing.T) {
	s := besiege(t, "odd-name", 0)
	admin := dialAs(t, s.config(), 0)
	before := s.hostile(admin)
	uid := uidOfProcess(before.PID)
	if uid == "0" {
		t.Skipf("it has no user of its own to begin with: %q", before.Unconfined)
	}
	s.strike(before, "mkdir", 10*time.Second)
	var after client.Node
	holdsWithin(10*time.Second, func() bool {
		after = s.hostile(admin)
		return after.PID != 0 && after.PID != before.PID
	})
	if uidOfProcess(after.PID) == "0" {
		t.Errorf("the executor ran as uid %s, made one folder and exited; it now runs as uid 0, without %q", uid, after.Unconfined)
	}
	// One that cannot start on that folder is not root either, but it is ruined.
	works := holdsWithin(patience, func() bool {
		after = s.hostile(admin)
		return after.PID != 0 && after.PID != before.PID && after.Role == "active"
	})
	_, err := os.Stat(filepath.Join(before.Dir, "\xff"))
	if !works || err != nil || uidOfProcess(after.PID) != uid {
		t.Errorf("the executor is %s as uid %q, and of the folder that it made: %v", after.Role, uidOfProcess(after.PID), err)
	}
}

// One variant may do anything, any process may crash, and "`up` resumes a cell that was killed".
func TestAnExecutorHasNoShareInTheWardensLock(t *testing.T) {
	t.Run("it keeps the warden's lock", func(t *testing.T) {
		s := besiege(t, "linger", 0)
		s.strike(s.hostile(dialAs(t, s.config(), 0)), "lingering", 10*time.Second)
		time.Sleep(200 * time.Millisecond)
		setUp(t, s.warden.Process.Kill())
		for range 3 {
			_, printed := s.up("ready")
			if strings.Contains(printed, "ready") {
				return
			}
			t.Errorf("the cell cannot be started again: %s", printed)
		}
	})
	t.Run("it gives the lock away", func(t *testing.T) {
		s := besiege(t, "unlock", 0)
		if _, printed := s.up("starting"); !strings.Contains(printed, "another warden") {
			t.Fatalf("the control was not refused: %s", printed)
		}
		s.strike(s.hostile(dialAs(t, s.config(), 0)), "unlocked", 10*time.Second)
		if _, printed := s.up("starting"); !strings.Contains(printed, "another warden") {
			t.Errorf("a second warden took charge of a running cell's folders: %s", printed)
		}
	})
}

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
// Without the bound the kernel takes about 4% of the machine's memory for this, but no other user's watches.
func TestAnExecutorCannotTakeEveryEpollWatch(t *testing.T) {
	s := besiege(t, "watches", spareUser)
	admin := dialAs(t, s.config(), 0)
	admin.run("ls", "/")
	n := s.hostile(admin)
	if slices.ContainsFunc(n.Unconfined, func(measure string) bool { return strings.Contains(measure, "epoll") }) {
		t.Skipf("this kernel cannot bound them: %s", s.log(n.ID))
	}
	said := s.strike(n, "holds|refused", 100*time.Second)
	if said == "" {
		t.Error("the executor did not get to the end of its attempt")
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

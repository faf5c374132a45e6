package confine

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	succeeded   = "<nil>"
	honestWork  = "honest work"
	memoryBytes = 256 << 20
	nobody      = 65534
)

// launcher and hostile are programs that any user may copy and run.
var launcher, hostile string

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "confine-"))
	defer os.RemoveAll(dir)
	build := exec.Command("go", "build", "-o", dir, "./testdata/launcher", "./testdata/hostile")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	launcher, hostile = filepath.Join(dir, "launcher"), filepath.Join(dir, "hostile")
	check(errors.Join(build.Run(), os.Chmod(dir, 0o755), os.Chmod(launcher, 0o755), os.Setenv("SECRET", "an operator's")))
	m.Run()
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// machine is what an executor would like to get at, all of it under a folder
// that only the warden's user may enter.
type machine struct {
	Folder, Neighbour, Key, OtherProgram string
	Links, Metrics, Socket               string
	Victim                               int
	MemoryBytes, Threads                 int
	Hoard                                string

	t      *testing.T
	warden *syscall.Credential // nil for the test's own user
	policy Policy
}

func newMachine(t *testing.T, warden *syscall.Credential) *machine {
	dir := must(os.MkdirTemp("", "confine-"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	in := func(name string) string { return filepath.Join(dir, name) }
	listen := func(network, address string) net.Addr {
		listener := must(net.Listen(network, address))
		t.Cleanup(func() { listener.Close() })
		return listener.Addr()
	}
	links := listen("tcp", "127.0.0.1:0").(*net.TCPAddr)
	m := &machine{
		Folder: in("data/e1"), Neighbour: in("data/e2"), Key: in("keys/authority.pem"), OtherProgram: in("bin/other"),
		Links: links.String(), Metrics: listen("tcp", "127.0.0.1:0").String(), Socket: listen("unix", fmt.Sprint("@", dir)).String(),
		MemoryBytes: memoryBytes, t: t, warden: warden,
		policy: Policy{Program: in("bin/hostile"), Folder: in("data/e1"), Ports: []uint16{uint16(links.Port)}, MemoryBytes: memoryBytes},
	}
	for _, name := range []string{"data/e1/restored/file", "data/e2/data", "data/e2/spare", "keys/authority.pem", "bin/other"} {
		check(errors.Join(os.MkdirAll(filepath.Dir(in(name)), 0o700), os.WriteFile(in(name), []byte(name), 0o600)))
	}
	// Another process copies it, or a parallel test's fork could inherit the file open for writing.
	check(errors.Join(exec.Command("cp", hostile, m.policy.Program).Run(), os.Chmod(m.policy.Program, 0o755)))
	if warden != nil {
		check(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			return errors.Join(err, os.Chown(path, int(warden.Uid), int(warden.Gid)))
		}))
	}
	victim := m.command("sleep", "600")
	check(victim.Start())
	m.Victim = victim.Process.Pid
	return m
}

func (m *machine) command(program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(m.t.Context(), program, args...)
	command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Credential: m.warden}
	m.t.Cleanup(func() { command.Wait() })
	return command
}

// attack returns what came of each attempt, or nil if the program died. Otherwise it still runs.
func (m *machine) attack(command *exec.Cmd, start func()) (outcomes map[string]string) {
	in, out := must(command.StdinPipe()), must(command.StdoutPipe())
	start()
	check(json.NewEncoder(in).Encode(m))
	json.NewDecoder(out).Decode(&outcomes)
	return outcomes
}

func (m *machine) attackConfined() (outcomes map[string]string, pid int, missing []string) {
	command := m.command(launcher)
	outcomes = m.attack(command, func() { missing = must(Start(command, m.policy, command.Start)) })
	return outcomes, command.Process.Pid, missing
}

func (m *machine) attackFreely() map[string]string {
	command := m.command(m.policy.Program)
	return m.attack(command, func() { check(command.Start()) })
}

// asEachUser runs a test as the present user and, if that is root, as an ordinary one too.
func asEachUser(t *testing.T, test func(*testing.T, *syscall.Credential)) {
	t.Run("this user", func(t *testing.T) { test(t, nil) })
	if os.Geteuid() == 0 {
		t.Run("ordinary user", func(t *testing.T) { test(t, &syscall.Credential{Uid: nobody, Gid: nobody}) })
	}
}

// TestEveryEscapeFails first lets the program loose, to show that its attempts are real.
func TestEveryEscapeFails(t *testing.T) {
	// A machine's own settings may forbid these to anyone.
	oftenForbidden := []string{"trace a process", "open a process's memory", "use io_uring", "reserve disk at once", "map huge pages", "take its user's timers"}
	asEachUser(t, func(t *testing.T, warden *syscall.Credential) {
		free := newMachine(t, warden).attackFreely()
		confined, _, missing := newMachine(t, warden).attackConfined()
		for _, measure := range []string{fileRules, portRules, callFilter} {
			if slices.Contains(missing, measure) && !kernelAllows(measure) {
				t.Skipf("this kernel lacks %s", measure)
			}
		}
		if confined[honestWork] != succeeded || len(confined) != len(free) {
			t.Fatalf("confined without %q, it cannot work: %v", missing, confined)
		}
		delete(confined, honestWork)
		if slices.Contains(missing, callRations) && !kernelAllows(callRations) {
			delete(confined, "make epoll instances")
			delete(confined, "copy descriptors")
		}
		for escape, outcome := range confined {
			t.Logf("%s: %s", escape, outcome)
			if outcome == succeeded {
				t.Errorf("it can %s", escape)
			}
			if free[escape] != succeeded && !slices.Contains(oftenForbidden, escape) {
				t.Errorf("it cannot %s even when free: %s", escape, free[escape])
			}
		}
	})
}

func kernelAllows(measure string) bool {
	if measure == callFilter {
		return unix.Prctl(unix.PR_GET_SECCOMP, 0, 0, 0, 0) == nil
	}
	if measure == callRations {
		allowed := make(chan bool)
		go func() {
			runtime.LockOSThread() // the thread and its filter end with this goroutine
			allowed <- unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == nil && !isLack(rationCalls(-1))
		}()
		return <-allowed
	}
	version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION)
	return errno == 0 && version >= portsVersion
}

// TestTheReportIsTrue compares it with what the kernel says of the process.
func TestTheReportIsTrue(t *testing.T) {
	asEachUser(t, func(t *testing.T, warden *syscall.Credential) {
		m := newMachine(t, warden)
		_, pid, missing := m.attackConfined()
		proc := fmt.Sprint("/proc/", pid)
		status := string(must(os.ReadFile(proc + "/status")))
		_, hidden := os.Stat(proc + "/root" + m.Key)
		for measure, applied := range map[string]bool{
			ownRoot:        hidden != nil,
			ownUser:        strings.Contains(status, fmt.Sprintf("Uid:\t%d\t%[1]d\t%[1]d\t%[1]d\n", m.policy.user())),
			noCapabilities: strings.Contains(status, "CapPrm:\t0000000000000000\n"),
			callFilter:     strings.Contains(status, "Seccomp:\t2\n"),
		} {
			if applied == slices.Contains(missing, measure) {
				t.Errorf("%s is applied: %v; reported missing are %q", measure, applied, missing)
			}
		}
		if !strings.HasPrefix(status, "Name:\thostile\n") {
			t.Errorf("the launcher's process is not the program's: %s", status)
		}
	})
}

func TestAProgramClosedToOthersRunsAsTheWarden(t *testing.T) {
	m := newMachine(t, nil)
	_, _, before := m.attackConfined() // which gives the folder away
	check(os.Chmod(m.policy.Program, 0o700))
	if HasOwnUser(before) {
		_, err := m.launch()
		if !errors.Is(err, ErrWouldBeRoot) {
			t.Fatalf("before the operator has taken the folder back: %v", err)
		}
		check(os.Chown(m.Folder, 0, 0))
	}
	if outcomes, _, missing := m.attackConfined(); outcomes[honestWork] != succeeded || !slices.Contains(missing, ownUser) {
		t.Fatalf("without %q: %v", missing, outcomes)
	}
}

func TestALaunchThatFailsIsAnError(t *testing.T) {
	m := newMachine(t, nil)
	check(os.RemoveAll(m.Folder))
	command := m.command(launcher)
	if missing, err := Start(command, m.policy, command.Start); err == nil {
		t.Fatalf("it started without its folder, and without %q", missing)
	}
}

func TestHoardingIsNoticed(t *testing.T) {
	for hoard, complaint := range map[string]string{"": succeeded, "read-only memory": "memory", "threads": "threads", "mapped socket": "socket", "socket buffers": "buffers", "no first thread": "first thread"} {
		t.Run(cmp.Or(hoard, "nothing"), func(t *testing.T) {
			m := newMachine(t, nil)
			if m.Hoard = hoard; hoard == "threads" {
				m.policy.MemoryBytes = 0
			}
			outcomes, pid, missing := m.attackConfined()
			if hoard == "threads" && !slices.Contains(missing, ownUser) {
				if outcomes != nil {
					t.Fatal("the kernel let a separate user have them")
				}
				m = newMachine(t, &syscall.Credential{Uid: nobody, Gid: nobody})
				m.Hoard, m.policy.MemoryBytes = hoard, 0
				outcomes, pid, _ = m.attackConfined()
			}
			if excess := fmt.Sprint(m.policy.Excess(pid)); !strings.Contains(excess, complaint) {
				t.Fatalf("after %v the excess is %s", outcomes[hoard], excess)
			}
		})
	}
}

func TestFillingTheDiskIsNoticedBeforeItIsFull(t *testing.T) {
	t.Run("with all rights", func(t *testing.T) { testFillingTheDisk(t, func(look func()) { look() }) })
	t.Run("as root in a container", func(t *testing.T) { testFillingTheDisk(t, withoutTracing) })
}

// withoutTracing takes from a locked thread, for a moment, each right that lets it look into other users' processes.
func withoutTracing(look func()) {
	header := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var held [2]unix.CapUserData
	check(unix.Capget(header, &held[0]))
	fewer := held
	fewer[0].Effective &^= 1<<unix.CAP_SYS_PTRACE | 1<<unix.CAP_SYS_ADMIN
	fewer[1].Effective &^= 1 << (unix.CAP_PERFMON - 32)
	check(unix.Capset(header, &fewer[0]))
	look()
	check(unix.Capset(header, &held[0]))
}

func testFillingTheDisk(t *testing.T, asWarden func(func())) {
	for _, hoard := range []string{"disk", "hidden disk", "mapped disk", "buried disk"} {
		t.Run(hoard, func(t *testing.T) {
			m := newMachine(t, nil)
			// The small disk is seen only by this thread, which ends with the test, and its children.
			runtime.LockOSThread()
			if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
				t.Skip("a small disk needs root: ", err)
			}
			check(unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
			disk := filepath.Dir(m.Folder)
			check(unix.Mount("small", disk, "tmpfs", 0, "size=16m"))
			defer unix.Unmount(disk, unix.MNT_DETACH)
			check(errors.Join(os.Mkdir(m.Folder, 0o700), os.Mkdir(m.Neighbour, 0o700), os.WriteFile(m.Neighbour+"/data", make([]byte, 2<<20), 0o600)))
			m.Hoard = hoard
			outcomes, pid, _ := m.attackConfined()
			var hoarder, neighbour error
			asWarden(func() { hoarder, neighbour = m.policy.Excess(pid), (&Policy{Folder: m.Neighbour}).Excess(m.Victim) })
			if outcomes[hoard] != succeeded || !errors.Is(hoarder, ErrDiskShare) || neighbour != nil {
				t.Fatalf("after %v, the hoarder's excess is %v and its neighbour's %v", outcomes, hoarder, neighbour)
			}
		})
	}
}

func TestAProgramLeavesTheWardenSomeOfTheirUsersThreads(t *testing.T) {
	var warden *syscall.Credential
	if os.Geteuid() == 0 {
		warden = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	_, pid, _ := newMachine(t, warden).attackConfined()
	own := must(must(procfs.Self()).Limits()).Processes
	programs := must(must(procfs.NewProc(pid)).Limits()).Processes
	if own != math.MaxUint64 && programs >= own {
		t.Fatalf("it may bring their user to %d threads of %d", programs, own)
	}
}

// usersThreads is the limit of the user that holdThreads runs programs as.
const usersThreads = 800

// holdThreads starts a program with so many threads, under an ordinary user that no other test has. It returns no outcome if that died.
func holdThreads(t *testing.T, count int) (outcome string, excess error) {
	_, err := exec.LookPath("prlimit")
	if err != nil || os.Geteuid() != 0 {
		t.Skip("this test needs root and prlimit")
	}
	user := uint32(60000 + os.Getpid()%4000)
	m := newMachine(t, &syscall.Credential{Uid: user, Gid: user})
	m.Hoard, m.Threads, m.policy.MemoryBytes = "some threads", count, 0
	command := m.command("prlimit", fmt.Sprint("--nproc=", usersThreads), launcher)
	outcomes := m.attack(command, func() { must(Start(command, m.policy, command.Start)) })
	return outcomes[m.Hoard], m.policy.Excess(command.Process.Pid)
}

func TestAProgramCannotKeepTheThreadsThatOthersOfItsUserNeed(t *testing.T) {
	for _, count := range []int{10, usersThreads / 2} {
		outcome, excess := holdThreads(t, count)
		if outcome != succeeded || (excess == nil) != (count == 10) {
			t.Errorf("with %d of its user's %d threads (%s), the excess is %v", count, usersThreads, outcome, excess)
		}
	}
}

package warden

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/confine"
)

// seize returns a node's process, which ends with the test even if its warden fails to end it.
func seize(t *testing.T, pid uint32) *os.Process {
	process, err := os.FindProcess(int(pid))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = process.Kill() })
	return process
}

func TestADirectiveNeedsNoHelpFromTheExecutor(t *testing.T) {
	m := newMachine(t)
	deaf, _ := m.leave("e1", "data")
	seize(t, deaf.Pid)
	m.tell("e1", "/ignore-signals")
	stopped, _ := m.leave("e2", "data")
	m.check(seize(t, stopped.Pid).Signal(syscall.SIGSTOP))
	for _, old := range []*wire.Process{deaf, stopped} {
		m.direct(old.Id, 1, 0)
		m.awaitIncarnation(old.Id, 2)
		if alive(old) {
			t.Errorf("%v lives beside its successor", old)
		}
	}
}

func TestADirectiveTouchesNoOtherNode(t *testing.T) {
	m := newMachineOf(t, 1)
	var others []*wire.Process
	for _, n := range m.layout.Cells[0].Nodes {
		p, _ := m.leave(n.ID, "data")
		if n.ID != "e1" {
			others = append(others, p)
		}
	}
	m.direct("e1", 1, uint64(time.Now().Add(time.Hour).UnixMilli()))
	m.awaitIncarnation("e1", 2)
	time.Sleep(enough)
	for _, p := range others {
		if !alive(p) || !exists(p.Dir, "data") {
			t.Errorf("%s is alive: %v; its data is in place: %v", p.Id, alive(p), exists(p.Dir, "data"))
		}
	}
}

func TestANodeWhoseFolderIsSwappedForACopyIsRestarted(t *testing.T) {
	m := newMachine(t)
	for _, id := range []string{"e1", "m2"} {
		old, _ := m.leave(id, "data")
		backup := folder(old.Dir + ".backup")
		m.check(backup.prepare(t.Context(), old.Instance-1))
		// The folder is never missing, so only its age can give it away.
		m.check(unix.Renameat2(unix.AT_FDCWD, string(backup), unix.AT_FDCWD, old.Dir, unix.RENAME_EXCHANGE))
		next := m.after(id, old)
		if alive(old) || next.Incarnation != 1 {
			t.Errorf("%v became %v; it lives: %v", old, next, alive(old))
		}
	}
}

// A real share is over a GiB, so this process is given one that it is past already.
func TestAnInstanceEndsWhenItTakesMoreThanItsShare(t *testing.T) {
	t.Parallel()
	self, err := os.FindProcess(os.Getpid())
	if err != nil {
		t.Fatal(err)
	}
	sv := &supervisor{group: new(cellGroup), folder: folder(t.TempDir()), state: state{incarnation: 1}}
	greedy := &child{process: self, policy: &confine.Policy{Folder: string(sv.folder), MemoryBytes: 1}}
	reason := sv.supervise(t.Context(), greedy, 1)
	if !strings.Contains(reason.Error(), "of memory") {
		t.Errorf("the instance ended because %v", reason)
	}
}

// doomedVariable makes the test below play the warden that is killed.
const doomedVariable = "LEDGERLINE_TEST_DOOMED_WARDEN"

// doomedWarden is what that one says of itself.
type doomedWarden struct {
	Dir  string
	Pids []uint32
}

func playDoomedWarden(m *machine) {
	doomed := doomedWarden{Dir: m.dir}
	for _, n := range m.layout.Cells[0].Nodes {
		m.tell(n.ID, "/ignore-signals")
		doomed.Pids = append(doomed.Pids, m.after(n.ID, nil).Pid)
	}
	m.check(json.NewEncoder(os.Stdout).Encode(doomed))
	_, err := io.Copy(io.Discard, os.Stdin)
	m.check(err)
}

// The next warden takes charge only once all are dead.
func TestNoNodeOutlivesAWardenThatIsKilled(t *testing.T) {
	if os.Getenv(doomedVariable) != "" {
		playDoomedWarden(newMachine(t))
		return
	}
	t.Parallel()
	check := (&machine{t: t}).check
	temp := t.TempDir()
	warden := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	warden.Env = append(os.Environ(), doomedVariable+"=1", "TMPDIR="+temp, "GOTMPDIR="+temp)
	_, err := warden.StdinPipe()
	check(err)
	output, err := warden.StdoutPipe()
	check(err)
	check(warden.Start())
	line, err := bufio.NewReader(output).ReadBytes('\n')
	check(err)
	var doomed doomedWarden
	err = json.Unmarshal(line, &doomed)
	if err != nil {
		t.Fatalf("the warden said %s", line)
	}

	// A stopped node cannot notice that its input and output are closed.
	for _, pid := range doomed.Pids {
		check(seize(t, pid).Signal(syscall.SIGSTOP))
	}
	check(warden.Process.Kill())
	_ = warden.Wait() // it was killed
	next, err := Open(doomed.Dir)
	for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); {
		next, err = Open(doomed.Dir)
	}
	check(err)
	check(next.Close())
}

package warden

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/confine"
)

func TestAnOvergrownFolderIsDamage(t *testing.T) {
	m := newMachine(t)
	old, _ := m.leave("e1", "data")
	m.check(os.MkdirAll(old.Dir+strings.Repeat("/d", 100), 0o700))
	m.await("e1", func(p *wire.Process) bool { return p.Damaged })
	if alive(old) {
		t.Error("the executor can go on filling it")
	}
	m.direct("e1", 1, 0)
	m.await("e1", func(p *wire.Process) bool { return p.Incarnation == 2 && p.Pid != 0 && !p.Damaged })
}

func TestASlowLauncherDelaysNeitherADirectiveNorAStop(t *testing.T) {
	m := newMachine(t)
	for _, id := range []string{"e1", "e2"} {
		old, _ := m.leave(id, slowLaunchName)
		m.kill(old)
		m.await(id, func(*wire.Process) bool { return exists(old.Dir, launchingName) })
	}
	m.direct("e1", 1, 0)
	m.awaitIncarnation("e1", 2)
	began := time.Now()
	m.stop()
	if time.Since(began) > slowLaunch/2 {
		t.Errorf("the warden took %v to stop", time.Since(began))
	}
}

// A launcher that finds slowLaunchName in its folder leaves launchingName there, and takes slowLaunch.
const (
	slowLaunchName = "slow-launch"
	launchingName  = "launching"
	slowLaunch     = 2 * time.Minute
)

func delayLaunch(folder string) {
	if exists(folder, slowLaunchName) && os.WriteFile(filepath.Join(folder, launchingName), nil, 0o600) == nil {
		time.Sleep(slowLaunch)
	}
}

func TestAnExecutorsCountOfInstancesIsNotTakenFromItsFolder(t *testing.T) {
	m := newMachine(t)
	first := m.after("e1", nil)
	m.direct("e1", 0, first.Instance+uint64(time.Hour.Milliseconds())) // as if the clock had gone back
	second := m.after("e1", first)
	m.stop()
	m.check(os.WriteFile(filepath.Join(second.Dir, instanceName), fmt.Append(nil, 1<<43-1), 0o600))
	m.start()
	third := m.after("e1", nil)
	if third.Instance <= second.Instance || third.Instance >= 1<<43 {
		t.Errorf("instance %d was followed by %d", second.Instance, third.Instance)
	}
	// An older warden kept no record, and the next must neither go back nor be led astray.
	for _, left := range []uint64{third.Instance, 1<<43 - 1} {
		m.stop()
		m.check(errors.Join(os.RemoveAll(filepath.Join(m.dir, instancesDir)), os.WriteFile(filepath.Join(third.Dir, instanceName), fmt.Append(nil, left), 0o600)))
		m.start()
		next := m.after("e1", nil)
		if (next.Instance > left) != (left == third.Instance) {
			t.Errorf("with %d in the folder, the next instance is %d", left, next.Instance)
		}
	}
}

// The monitors' log may hold any number from before the count was kept out of an executor's reach.
func TestAnExecutorWithAHugeCountOfInstancesIsLeftRunning(t *testing.T) {
	m := newMachine(t)
	first := m.after("e1", nil)
	m.direct("e1", 0, 1<<43)
	second := m.after("e1", first)
	if read := folder(second.Dir).lastInstance(); read != second.Instance {
		t.Errorf("instance %d is read back as %d, so its folder will be taken for replaced", second.Instance, read)
	}
}

func TestAWardenEndsTheExecutorsOfTheLastAndNoOtherProcess(t *testing.T) {
	t.Parallel()
	check := (&machine{t: t}).check
	dir, copied := t.TempDir(), t.TempDir()
	last, err := Open(dir)
	check(err)
	leave := func(id string) *supervisor {
		process := exec.CommandContext(t.Context(), "sleep", "600")
		check(process.Start())
		t.Cleanup(func() { _ = process.Wait() }) // it was killed
		sv := &supervisor{warden: last, group: &cellGroup{name: "cell-0"}, node: cluster.Node{ID: id}}
		check(sv.recordInstance(1, process.Process.Pid))
		return sv
	}
	executor, namesake := leave("e1"), leave("e2")
	earlier := namesake.record
	earlier.Began--
	check(earlier.write(namesake.recordPath()))
	check(last.Close())
	check(os.CopyFS(copied, os.DirFS(dir)))
	for _, opened := range []string{copied, dir} {
		next, err := Open(opened)
		check(err)
		if executor.record.runs() != (opened == copied) || !namesake.record.runs() {
			t.Errorf("in a copy: %v; the executor runs: %v; a later process with another's number runs: %v", opened == copied, executor.record.runs(), namesake.record.runs())
		}
		check(next.Close())
	}
}

func TestAnExecutorThatHasHadItsOwnUserIsNeverStartedAsRoot(t *testing.T) {
	m := newMachine(t)
	m.stop()
	program := filepath.Join(m.programs.ExecutorDir, "ledgerline-executor-a")
	m.check(errors.Join(os.Remove(program), exec.Command("cp", m.programs.Daemon, program).Run(), os.Chmod(program, 0o755)))
	m.start()
	old := m.after("e1", nil)
	if !confine.HasOwnUser(old.Unconfined) {
		t.Skip("a separate user needs root")
	}
	// Neither a new folder nor a new warden makes a difference.
	m.stop()
	m.check(errors.Join(os.Chmod(program, 0o700), os.RemoveAll(old.Dir)))
	m.start()
	m.await("e1", func(p *wire.Process) bool {
		if p.Pid != 0 {
			t.Fatalf("it runs without %q", p.Unconfined)
		}
		log, _ := os.ReadFile(filepath.Join(m.dir, "logs", "warden.log"))
		return strings.Contains(string(log), confine.ErrWouldBeRoot.Error())
	})
	m.check(os.Chmod(program, 0o755))
	m.after("e1", old)
}

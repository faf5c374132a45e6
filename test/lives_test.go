package test

import (
	"net"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// awaitCheckpointsInEveryStore is for a recovery of a new cell. While only one variant has logged the first checkpoint, that needs --trust.
func (f *fleet) awaitCheckpointsInEveryStore() {
	f.await("every executor to hold a checkpoint", func(s cell.Status) bool {
		return !slices.ContainsFunc(executorsOf(s), func(n cell.Node) bool { return n.Checkpoint < 2 })
	})
}

// Two machines of three are given up, and boot again after the recovery. They are a majority of the former life.
func TestMachinesThatARecoveryReplacedStopWhenTheyMeetOneThatItKept(t *testing.T) {
	f := startFleet(t, "standbys = 3", "a", "b", "c")
	ledgerline := func(args ...string) {
		printed, err := exec.Command(f.path("bin", "ledgerline"), args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v: %s", args, err, printed)
		}
	}
	onMachine := func(name, step, file string) {
		ledgerline("recover", step, file, "--machine", f.path("deployment", "machines", name), "--data", f.path("data", name))
	}
	_, err := f.client.Do(f.patiently(), &meta.Request{Op: meta.OpCreate, Path: "file"})
	f.must(err)
	f.awaitCheckpointsInEveryStore()
	former := f.layout().Cells[0]
	f.stopWardens()
	decide := []string{"recover", "--dir", f.path("deployment"), "--accept-loss"}
	for _, name := range []string{"a", "b", "c"} {
		onMachine(name, "gather", f.path(name))
		decide = append(decide, f.path(name))
	}
	for i, name := range []string{"b", "c"} {
		f.must(os.CopyFS(f.path("deployment", "machines", "old-"+name), os.DirFS(f.path("deployment", "machines", name))))
		f.must(exec.Command("cp", "-a", f.path("data", name), f.path("data", "old-"+name)).Run())
		f.rehost(name, i+1)
	}
	ledgerline(decide...)
	f.deploy()
	for _, name := range []string{"a", "b", "c"} {
		onMachine(name, "install", f.path("deployment", "cell-0.recovered"))
		f.boot(name)
	}
	until := func(what string, holds func() bool) {
		for ctx := f.patiently(); !holds(); time.Sleep(lateness / 20) {
			if ctx.Err() != nil {
				t.Fatalf("gave up waiting for %s", what)
			}
		}
	}
	knowsOfRecovery := func(name string) bool { return warden.NotedLife(former.Name, f.path("data", name)).At != 0 }
	until("the recovery to commit", func() bool { return knowsOfRecovery("a") })

	f.boot("old-b")
	f.boot("old-c")
	until("the old machines to learn of it", func() bool { return knowsOfRecovery("old-b") && knowsOfRecovery("old-c") })
	for _, n := range former.Nodes {
		until(n.ID+" to be gone from its old machine", func() bool {
			conn, err := net.Dial("tcp", n.Links)
			if err == nil {
				conn.Close()
			}
			return n.Machine == "a" || err != nil
		})
	}
	f.await("the recovered cell to be whole", func(s cell.Status) bool { return !s.Stale && s.Whole() })
	_, err = f.client.Do(f.patiently(), &meta.Request{Op: meta.OpStat, Path: "file"})
	f.must(err)
}

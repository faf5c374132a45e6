package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
)

func (r *backdooredRig) warden() int { return processField(r.Status().With("leader")[0].PID, "PPid") }

// Nested folders must not keep the launcher busy while the warden waits for it.
func TestNestedFoldersDoNotHangTheWarden(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a folder is handed over only under root")
	}
	r := startBackdoored(t)
	before := pickNodes(r.whole(), "standby", true)[0]
	nests := func() []string {
		found, _ := filepath.Glob(filepath.Join(before.Dir+"*", "l_nest"))
		return found
	}
	r.Cleanup(func() { exec.Command("rm", append([]string{"-rf"}, nests()...)...).Run() })
	order := r.order(fault.Setting{Kind: "l_nest", Peers: []string{before.ID}, Records: 20_000})
	r.await("the liar to exit", func(s cell.Status) bool { return s.Node(before.ID).PID != before.PID })
	r.must(r.Heal(order))
	r.mend()
	// The cell may be ahead of the operator, since the warden reports the folder as damaged.
	if err := r.admin.Rebuild(r.within(patience), before.ID); err != nil {
		t.Log("the order to rebuild was refused: ", err)
	}
	if !r.comes(45*time.Second, func(s cell.Status) bool { return s.Node(before.ID).Incarnation > before.Incarnation }) {
		t.Errorf("45 s after it was condemned, %s is %s with its old key and folder; alarms: %q", before.ID, r.Status().Node(before.ID).Role, r.Status().Alarms)
	}
	warden := r.warden()
	r.must(syscall.Kill(warden, syscall.SIGTERM))
	if !holdsWithin(10*time.Second, func() bool { return processField(warden, "VmRSS") <= 0 }) {
		t.Error("10 s after SIGTERM the warden has ended its other nodes, and still holds the lock of its folder")
	}
}

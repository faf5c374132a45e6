package cell

import (
	"context"
	"math"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestASlownessKeepsItsShareThoughEverySleepOverruns(t *testing.T) {
	const slice, overrun = 2 * time.Millisecond, 1100 * time.Microsecond
	for _, share := range []float64{0.02, 0.33, 0.9} {
		turns := turns{share: share, slice: slice}
		var ran, stopped time.Duration
		for range 1000 {
			ran += slice + overrun
			if turns.ran(slice + overrun); turns.owed > 0 {
				stopped += turns.owed + overrun
				turns.owed = -overrun
			}
		}
		if got := float64(ran) / float64(ran+stopped); math.Abs(got/share-1) > 0.01 {
			t.Errorf("a share of %g came to %g", share, got)
		}
	}
}

func TestASlownessDoesNotEndAPause(t *testing.T) {
	child := exec.Command("sleep", "600")
	err := child.Start()
	if err != nil {
		t.Fatal(err)
	}
	defer child.Wait()
	defer child.Process.Kill()
	pid := child.Process.Pid
	isStopped := func() bool {
		process, _ := procfs.NewProc(pid)
		stat, _ := process.Stat()
		return stat.State == "T"
	}

	c := newCell(Options{}, "")
	pause := c.book.begin(time.Now(), On(Pause, "e1"), Node{ID: "e1", PID: pid})
	signal(syscall.SIGSTOP, pid)
	eventually(t, "the pause did not begin", isStopped)
	if c.stopFor(context.Background(), 0, []int{pid}); !isStopped() {
		t.Error("a paused process was continued")
	}
	pause.Ended = time.Now()
	if c.stopFor(context.Background(), 0, []int{pid}); isStopped() {
		t.Error("a process was left stopped")
	}
}

func TestAnEjectionIsFalseOnlyAwayFromTheSlowMachine(t *testing.T) {
	s := newScript()
	s.fault(1000, OnMachine(Slow, "a").Lasting(20*time.Second))
	s.incidents[0].Residents = []Node{{ID: "e1"}}
	for i, node := range []string{"e1", "e2"} {
		s.eject(3000+2000*i, node, "late")
		s.voting(3100+2000*i, 3)
	}
	ejections := s.account(at(30_000)).Ejections
	if ejections[0].False || !ejections[1].False {
		t.Errorf("the ejections were judged as %+v", ejections)
	}
}

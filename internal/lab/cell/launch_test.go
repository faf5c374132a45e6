package cell

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

const endFirstThread = "LEDGERLINE_TEST_END_FIRST_THREAD"

// Only init is sure to run on the first thread.
func init() {
	if os.Getenv(endFirstThread) != "" {
		syscall.RawSyscall(syscall.SYS_EXIT, 0, 0, 0)
	}
}

// A killed node shows as a zombie once its first thread has ended, but holds its ports until the last has.
func TestAProcessIsAliveUntilItsLastThreadHasEnded(t *testing.T) {
	child := exec.Command(os.Args[0])
	child.Env = append(os.Environ(), endFirstThread+"=1")
	err := child.Start()
	if err != nil {
		t.Fatal(err)
	}
	defer child.Wait()
	defer child.Process.Kill()
	pid := child.Process.Pid

	eventually(t, "the first thread did not end", func() bool {
		process, _ := procfs.NewProc(pid)
		stat, _ := process.Stat()
		return stat.State == "Z"
	})
	if !alive(pid) {
		t.Error("a process with running threads counts as dead")
	}
	signal(syscall.SIGKILL, pid)
	eventually(t, "a killed process still counts as alive", func() bool { return !alive(pid) })
}

func eventually(t *testing.T, complaint string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal(complaint)
		}
	}
}

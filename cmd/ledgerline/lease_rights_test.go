package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// setuidScene has copies of some programs that belong to user and group 1234, for a holder who is not root.
type setuidScene struct {
	*testing.T
	dir  string
	hold []string
}

func newSetuidScene(t *testing.T) *setuidScene {
	if os.Geteuid() != 0 {
		t.Skip("this test needs root")
	}
	s := &setuidScene{T: t, dir: t.TempDir()}
	config := gatewaytest.Start(t, 1).Config(gatewaytest.Admin)
	s.hold = []string{buildHolder(t), "lease", "hold", "--config", config, "--ttl", "1m", "/", "--"}
	script := `
		chmod 755 "$0"; chown -R 1000 "$0"/*
		copy() { cp "$(command -v $1)" $2; chown 1234:1234 $2; chmod $3 $2; }
		copy id setuid 4755; copy id setgid 2755; copy env env 4755; copy sleep sleep 2755`
	prepare := exec.Command("sh", "-ec", script, filepath.Dir(s.dir))
	prepare.Dir = s.dir
	must(prepare.CombinedOutput())
	if printed, _ := s.command("./setuid", "-u").Output(); string(printed) != "1234\n" {
		t.Skip("this test needs a temporary directory in which setuid programs work")
	}
	return s
}

func (s *setuidScene) command(args ...string) *exec.Cmd {
	command := exec.Command(args[0], args[1:]...)
	command.Dir = s.dir
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1000, Gid: 1000}}
	return command
}

func (s *setuidScene) holding(args ...string) *exec.Cmd {
	return s.command(append(s.hold[:len(s.hold):len(s.hold)], args...)...)
}

// rootHolding has root hold the lease for a command that runs as user 1000.
func (s *setuidScene) rootHolding(args ...string) *exec.Cmd {
	_, err := exec.LookPath("setpriv")
	if err != nil {
		s.Skip("this test needs setpriv")
	}
	holder := s.holding(append([]string{"setpriv", "--reuid=1000", "--regid=1000", "--clear-groups"}, args...)...)
	holder.SysProcAttr = nil
	return holder
}

func TestASetuidProgramUnderRootsLeaseHasItsRights(t *testing.T) {
	s := newSetuidScene(t)
	for want, args := range map[string][]string{
		"1234\n":             {"./setuid", "-u"},
		"1234\n1234\n1000\n": {"sh", "-c", `"$PWD"/setuid -u; ./setgid -g; id -u`},
		"a b\n1234\n1\n":     {"sh", "-c", `X='a b' ./env printenv X; ./env id -u; ./env false; echo $?`},
	} {
		if printed, err := s.rootHolding(args...).CombinedOutput(); err != nil || string(printed) != want {
			t.Errorf("%q printed %q, and ended with %v; want %q", args, printed, err, want)
		}
	}
}

func TestASetuidProgramEndsAnyOtherHoldersCommand(t *testing.T) {
	s := newSetuidScene(t)
	for _, args := range [][]string{
		{"./env", "echo", "went on"},
		{"sh", "-c", "sleep 600 & ./env echo went on; echo went on"},
		{"sh", "-c", "./sleep 600; echo went on"},
	} {
		printed, err := s.holding(args...).CombinedOutput()
		if err == nil || strings.Contains(string(printed), "went on") || !strings.Contains(string(printed), "setgid program "+s.dir) {
			t.Errorf("%q printed %q, and ended with %v", args, printed, err)
		}
	}
	printed, err := s.holding("grep", "NoNewPrivs", "/proc/self/status").CombinedOutput()
	if err != nil || string(printed) != "NoNewPrivs:\t1\n" {
		t.Errorf("an ordinary program printed %q, and ended with %v", printed, err)
	}
}

func TestASetuidProgramDiesWithHolderAndSupervisor(t *testing.T) {
	s := newSetuidScene(t)
	args := []string{"sh", "-c", `./sleep 600 & until grep -q '^Gid:.*1234' /proc/$!/status; do sleep 0.01; done; echo $! $PPID; wait`}
	holder := s.rootHolding(args...)
	printed := must(holder.StdoutPipe())
	must(0, holder.Start())
	var worker, parent int
	must(fmt.Fscan(printed, &worker, &parent))
	defer must(os.FindProcess(worker)).Kill()
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		syscall.Kill(parent, signal)
		syscall.Kill(holder.Process.Pid, signal)
	}
	holder.Wait()
	gatewaytest.Eventually(t, "the worker has died", func() bool { return !isWorking(worker) })
}

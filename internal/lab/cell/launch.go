package cell

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"ledgerline/internal/fault/control"
)

const stopLimit = 30 * time.Second

var readyLine = regexp.MustCompile(`\bready\b`)

// launcher is one run of a machine's warden: "ledgerline up" or "ledgerline warden".
type launcher struct {
	process *os.Process
	exited  chan struct{}
	// ready says that it has seen the cell whole, and killed that a fault ended it.
	ready, killed atomic.Bool
}

func (c *Cell) ledgerline() string { return filepath.Join(c.options.Programs, "ledgerline") }

// Log is the path of the file with all that the first machine's warden has printed.
func (c *Cell) Log() string { return c.outputOf(c.machines[0]) }

func (c *Cell) outputOf(m *machine) string { return filepath.Join(Logs(c.options.Dir), m.name+".out") }

// launch boots every machine, and returns once the cell is ready.
func (c *Cell) launch(ctx context.Context) error {
	for _, m := range c.machines {
		err := c.boot(m)
		if err != nil {
			return err
		}
	}
	if c.options.WholeBy.IsZero() {
		return c.awaitReady(ctx)
	}
	waiting, cancel := context.WithDeadline(ctx, c.options.WholeBy)
	defer cancel()
	err := c.awaitReady(waiting)
	if errors.Is(err, context.DeadlineExceeded) {
		c.say("the cluster is not whole yet")
		return nil
	}
	return err
}

// boot starts a machine's warden.
func (c *Cell) boot(m *machine) error {
	log, err := appendTo(c.outputOf(m))
	if err != nil {
		return err
	}
	cmd := exec.Command(c.ledgerline(), slices.Concat(m.args, []string{"--programs", c.options.Programs}, c.options.Args)...)
	cmd.Env = append(os.Environ(), control.Variable+"="+c.options.Dir)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	cmd.Stderr = log
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return errors.Join(err, log.Close())
	}
	warden := &launcher{process: cmd.Process, exited: make(chan struct{})}
	c.mu.Lock()
	m.warden = warden
	c.mu.Unlock()
	go func() {
		defer close(warden.exited)
		defer log.Close()
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			fmt.Fprintln(log, lines.Text())
			if readyLine.MatchString(lines.Text()) {
				warden.ready.Store(true)
			}
		}
		fmt.Fprintln(log, "the warden ended:", cmd.Wait())
	}()
	return nil
}

// awaitReady waits until each machine's latest warden has seen the cell whole.
func (c *Cell) awaitReady(ctx context.Context) error {
	for _, m := range c.machines {
		for !c.wardenOf(m).ready.Load() {
			err := ctx.Err()
			warden := c.wardenOf(m)
			if warden.hasExited() && !warden.killed.Load() {
				err = errors.New("it ended")
			}
			if err != nil {
				printed, _ := os.ReadFile(c.outputOf(m))
				return fmt.Errorf("the warden of %s was not ready: %w\n%s", m.name, err, printed[max(0, len(printed)-2000):])
			}
			sleep(ctx, pollEvery/5)
		}
	}
	return nil
}

func (l *launcher) hasExited() bool {
	select {
	case <-l.exited:
		return true
	default:
		return false
	}
}

// family returns the launcher's process and all that descend from it, parents first.
func (l *launcher) family() []int {
	if l.hasExited() {
		return nil
	}
	children := map[int][]int{}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if parent, ok := parentOf(pid); ok {
				children[parent] = append(children[parent], pid)
			}
		}
	}
	family := []int{l.process.Pid}
	for i := 0; i < len(family); i++ {
		family = append(family, children[family[i]]...)
	}
	return family
}

// owns guards against a stale status, whose process number may since have gone
// to a stranger. Its caller holds c.mu.
func (c *Cell) owns(pid int) bool { return runsOn(pid, c.machines) }

func runsOn(pid int, machines []*machine) bool {
	for alive := true; alive && pid > 1; pid, alive = parentOf(pid) {
		if slices.ContainsFunc(machines, func(m *machine) bool { return m.warden.process.Pid == pid }) {
			return true
		}
	}
	return false
}

// parentOf returns a process's parent, and whether the process is still alive.
func parentOf(pid int) (parent int, alive bool) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	if len(fields) < 2 || fields[0] == "Z" {
		return 0, false
	}
	parent, err := strconv.Atoi(fields[1])
	return parent, err == nil
}

// alive looks at every thread, since a process keeps its ports until the last has ended.
// After a power cut nothing else waits for that: the warden's lock went with the old mount.
func alive(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "Z"
	})
}

// signal ignores errors: a process that has just ended needs no signal.
func signal(sig syscall.Signal, pids ...int) {
	for _, pid := range pids {
		// A node that is not running has the number 0, which would mean this process's own group.
		if pid > 0 {
			_ = syscall.Kill(pid, sig)
		}
	}
}

// haltLimit is for a thread that a slow disk holds in the kernel.
const haltLimit = 5 * time.Second

// halt stops a process, and waits until some of its threads have stopped, or all.
// On a busy machine they all run on until the one that takes the signal has its
// turn. After that, the others only finish the system calls that they are in.
func halt(pid int, all bool) {
	signal(syscall.SIGSTOP, pid)
	for began := time.Now(); time.Since(began) < haltLimit; time.Sleep(time.Millisecond) {
		threads, _ := procfs.AllThreads(pid)
		running := 0
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.State != "T" && stat.State != "Z" {
				running++
			}
		}
		if running == 0 || !all && running < len(threads) {
			return
		}
	}
}

// BehindTheWardens changes the folder of a node that is down. Its warden is stopped
// meanwhile, since it writes there whenever it starts the node again.
func (c *Cell) BehindTheWardens(change func() error) error {
	for _, m := range c.machines {
		warden := c.wardenOf(m)
		if !warden.hasExited() {
			halt(warden.process.Pid, true)
			defer signal(syscall.SIGCONT, warden.process.Pid)
		}
	}
	return change()
}

// freeze stops the whole family, and returns it. It looks twice, because a
// warden may start a node during the first look.
func (l *launcher) freeze() []int {
	signal(syscall.SIGSTOP, l.family()...)
	family := l.family()
	signal(syscall.SIGSTOP, family...)
	return family
}

// kill ends the family without giving any of it a chance to act on the others' end.
func (l *launcher) kill() {
	l.killed.Store(true)
	family := l.freeze()
	signal(syscall.SIGKILL, family...)
	<-l.exited
	for slices.ContainsFunc(family, func(pid int) bool { return syscall.Kill(pid, 0) == nil && alive(pid) }) {
		time.Sleep(pollEvery)
	}
}

func (l *launcher) stop() error {
	signal(syscall.SIGCONT, l.family()...)
	_ = l.process.Signal(syscall.SIGTERM)
	select {
	case <-l.exited:
		return nil
	case <-time.After(stopLimit):
		l.kill()
		return fmt.Errorf("a warden outlived SIGTERM by %v", stopLimit)
	}
}

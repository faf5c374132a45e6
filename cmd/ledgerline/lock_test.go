package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
)

// documentedLockTTL is how long docs/using/MOUNT.md says that a silent mount's locks last.
const documentedLockTTL = 15 * time.Second

// TestLocksOnARealCell has real mounts take locks, and kills or pauses nodes and mounts meanwhile.
func TestLocksOnARealCell(t *testing.T) {
	mounttest.Dir(t)
	startArchive(t, "--gateways", "2")
	// The mounts must end before the cell does, or they wait for it.
	t.Run("mounted", testLocks)
}

func testLocks(t *testing.T) {
	here, there := startMount(t), startMount(t)
	t.Setenv("HERE", here)
	t.Setenv("THERE", there)

	// One lock is held through all that follows, and so for longer than its session's TTL.
	kept := openIn(t, here, "kept")
	must(0, flock(kept, unix.LOCK_EX))
	t.Run("locks", func(t *testing.T) { runScript(t, "locks") })
	t.Run("sqlite", func(t *testing.T) { runScript(t, "sqlite") })
	t.Run("appends while nodes are killed", func(t *testing.T) { testLockedAppends(t, here, there) })
	t.Run("a killed and a paused holder", func(t *testing.T) { testSilentHolders(t, there) })
	err := flock(openIn(t, there, "kept"), unix.LOCK_EX|unix.LOCK_NB)
	if err != syscall.EAGAIN {
		t.Errorf("taking a lock that was held all along: %v", err)
	}
	must(kept.WriteString("still held"))
	must(0, kept.Close())
}

func openIn(t *testing.T, dir, name string) *os.File {
	file := must(os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o644))
	t.Cleanup(func() { file.Close() })
	return file
}

func flock(file *os.File, how int) error { return unix.Flock(int(file.Fd()), how) }

// testLockedAppends has each line carry the number of lines that its writer read before it.
func testLockedAppends(t *testing.T, here, there string) {
	const lines = 200
	var written atomic.Int64
	var writers sync.WaitGroup
	for _, dir := range []string{here, there} {
		file := openIn(t, dir, "log")
		writers.Go(func() {
			for range lines / 2 {
				err := appendLocked(file)
				if err != nil {
					t.Error(err)
				}
				written.Add(1)
			}
		})
	}
	// Both gateways are killed in turn, so each mount loses its own.
	for i, victim := range []func(client.Node) bool{
		func(n client.Node) bool { return n.ID == "g1" },
		func(n client.Node) bool { return n.Role == "leader" },
		func(n client.Node) bool { return n.ID == "g2" },
	} {
		gatewaytest.Eventually(t, "more lines are written", func() bool { return written.Load() >= int64(i+1)*lines/5 })
		killNode(t, victim)
		t.Log("killed a node after line", written.Load())
	}
	writers.Wait()
	got := strings.Fields(string(must(os.ReadFile(filepath.Join(here, "log")))))
	if len(got) != lines {
		t.Errorf("%d appends left %d lines", lines, len(got))
	}
	for i, line := range got {
		if line != fmt.Sprint(i) {
			t.Fatalf("the writer of line %d had read %s lines", i, line)
		}
	}
}

func appendLocked(file *os.File) error {
	err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
	if err != nil {
		return err
	}
	text, readErr := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
	_, writeErr := file.WriteAt(fmt.Appendln(nil, strings.Count(string(text), "\n")), int64(len(text)))
	return errors.Join(readErr, writeErr, file.Sync(), unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
}

func killNode(t *testing.T, victim func(client.Node) bool) {
	gatewaytest.Eventually(t, "the node is killed", func() bool {
		status, err := statusOf(t.Context(), os.Getenv(configVariable))
		if err != nil {
			return false
		}
		for _, n := range status.Cells[0].Nodes {
			if victim(n) && n.PID > 0 {
				return syscall.Kill(n.PID, syscall.SIGKILL) == nil
			}
		}
		return false
	})
}

func testSilentHolders(t *testing.T, there string) {
	signals := []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP}
	var holders []*os.Process
	var files []*os.File
	var dirs []string
	for range signals {
		dir := mounttest.Dir(t)
		mount := mountOn(t, dir)
		t.Cleanup(func() {
			mount.Process.Kill()
			mount.Wait()
		})
		holders = append(holders, mount.Process)
		dirs = append(dirs, dir)
	}
	began := time.Now()
	for i, signal := range signals {
		file := openIn(t, dirs[i], signal.String())
		must(0, flock(file, unix.LOCK_EX))
		// Nothing else is written here, so only the session's end can keep this from being saved.
		must(file.WriteAt([]byte("stale"), 100))
		must(0, holders[i].Signal(signal))
		files = append(files, file)
	}
	for _, signal := range signals {
		successor := openIn(t, there, signal.String())
		must(0, flock(successor, unix.LOCK_EX))
		if waited := time.Since(began); waited < documentedLockTTL {
			t.Errorf("the lock of a mount that was %v was taken after %v", signal, waited)
		}
		must(successor.WriteString("successor"))
		must(0, successor.Close())
	}
	must(0, holders[1].Signal(syscall.SIGCONT))
	err := files[1].Sync()
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("saving under a lock that has expired: %v", err)
	}
	err = os.Remove(filepath.Join(dirs[1], signals[0].String()))
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("removing another file under a lock that has expired: %v", err)
	}
	files[1].Close()
	for _, signal := range signals {
		text := must(os.ReadFile(filepath.Join(there, signal.String())))
		if string(text) != "successor" {
			t.Errorf("after its holder was %v, the file holds %q", signal, text)
		}
	}
}

package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/lab/celltest"
)

// TestUpResumesAfterBeingKilled runs the real programs. The second start can
// take the folder's lock only if every node died with the first warden.
func TestUpResumesAfterBeingKilled(t *testing.T) {
	bin, dir := celltest.Released(t), t.TempDir()
	program := filepath.Join(bin, "ledgerline")
	ledgerline := func(args ...string) (string, error) {
		printed, err := exec.Command(program, append(args, "--config", filepath.Join(dir, "client.toml"))...).CombinedOutput()
		return string(printed), err
	}

	first := startUp(t, program, "--dir", dir, "--gateways", "1", "--standbys", "1")
	if printed, err := ledgerline("mkdir", "/kept"); err != nil {
		t.Fatalf("%v: %s", err, printed)
	}
	if layout, err := cluster.Read(filepath.Join(dir, "cluster.toml")); err != nil {
		t.Fatal(err)
	} else if cell := layout.Cells[0].Describe(); cell.Executors[3].Variant != "pagelog" || cell.RotateEvery != 24*time.Hour {
		t.Errorf("by default the cell is %+v", cell)
	}
	consolePort := strings.TrimSpace(string(must(os.ReadFile(filepath.Join(dir, consolePortName)))))
	first.Process.Kill()
	first.Wait()

	printed, err := exec.Command(program, "up", "--dir", dir, "--standbys", "2").CombinedOutput()
	if err == nil || !strings.Contains(string(printed), "another --standbys") {
		t.Fatalf("resuming with other nodes: %v: %s", err, printed)
	}
	second := startUp(t, program, "--dir", dir, "--rotate-every", "0")
	if layout, err := cluster.Read(filepath.Join(dir, "cluster.toml")); err != nil || layout.Cells[0].RotateEvery != 0 {
		t.Errorf("rotation was not turned off (%v)", err)
	}
	if printed, err := ledgerline("ls", "/"); printed != "kept\n" {
		t.Fatalf("after resuming, ls says %q, %v", printed, err)
	}
	if page := get(t, "http://127.0.0.1:"+consolePort+"/"); !strings.Contains(page, "<title>Ledgerline") {
		t.Errorf("the console's former port serves %q", page)
	}
	second.Process.Signal(syscall.SIGTERM)
	if err := second.Wait(); err != nil {
		t.Fatalf("after SIGTERM: %v", err)
	}
}

// startUp returns once the cluster is ready. If the test fails, its logs are kept.
func startUp(t *testing.T, program string, args ...string) *exec.Cmd {
	dir := args[slices.Index(args, "--dir")+1]
	t.Cleanup(func() { celltest.KeepLogs(t, dir) })
	up := exec.CommandContext(t.Context(), program, append([]string{"up"}, args...)...)
	up.Stderr = t.Output()
	stdout, err := up.StdoutPipe()
	if err == nil {
		err = up.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { up.Wait() })
	defer time.AfterFunc(2*time.Minute, func() { up.Process.Kill() }).Stop()
	if line, err := bufio.NewReader(stdout).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("up printed %q, %v", line, err)
	}
	return up
}

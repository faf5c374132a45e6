package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/internal/lab/celltest"
)

// TestAnArchiveOnARealCell runs each script in testdata/archive against the real
// programs. A script finds the namespace mounted twice, on $HERE and $THERE, and
// starts in an empty local folder.
func TestAnArchiveOnARealCell(t *testing.T) {
	dir := startArchive(t, "--gateways", "1")

	t.Run("commands", func(t *testing.T) { runScript(t, "commands") })
	t.Run("trees", func(t *testing.T) { runScript(t, "trees") })
	t.Run("fstab", func(t *testing.T) {
		mounttest.Dir(t)
		mounttest.NeedRoot(t, "for a mount namespace")
		runScript(t, "fstab")
	})
	t.Run("automount", testAutomount)
	t.Run("mounted", func(t *testing.T) {
		t.Setenv("HERE", startMount(t))
		t.Setenv("THERE", startMount(t))
		for _, name := range []string{"copy", "rsync", "git", "retention", "overwrite", "owncopy", "store", "collect"} {
			t.Run(name, func(t *testing.T) { runScript(t, name) })
		}
	})
	t.Run("links", func(t *testing.T) { testHardLinks(t, dir) })
}

// TestVaultsAndQuotasOnARealCell runs more such scripts. Here $THERE is the mount of
// alice, who has uid 1000 and an ordinary certificate, and $ALICE is her configuration.
func TestVaultsAndQuotasOnARealCell(t *testing.T) {
	dir := startArchive(t, "--gateways", "1")
	alice := issueUser(t, dir, "alice", "1000")
	t.Setenv("ALICE", alice)

	t.Run("first API", func(t *testing.T) { testFirstAPI(t, alice) })
	t.Run("revoke", func(t *testing.T) { testRevoke(t, dir) })
	t.Run("owners", func(t *testing.T) { runScript(t, "owners") })
	t.Run("mounted", func(t *testing.T) {
		t.Setenv("HERE", startMount(t))
		admin := os.Getenv(configVariable)
		t.Setenv(configVariable, alice)
		t.Setenv("THERE", startMount(t))
		t.Setenv(configVariable, admin)
		for _, tool := range []string{"rsync", "rclone", "python3"} {
			t.Run(tool, func(t *testing.T) {
				t.Setenv("TOOL", tool)
				runScript(t, "deposit")
			})
		}
		for _, name := range []string{"forgery", "quota"} {
			t.Run(name, func(t *testing.T) { runScript(t, name) })
		}
	})
	printed, err := exec.Command("ledgerline", "fsck").CombinedOutput()
	if err != nil {
		t.Errorf("fsck: %v: %s", err, printed)
	}
}

// startArchive builds the programs, starts a cell, and points the environment at both. It returns the cell's folder.
func startArchive(t *testing.T, flags ...string) string {
	bin, dir := celltest.Released(t), filepath.Join(t.TempDir(), "cluster")
	t.Setenv("PATH", bin+":"+os.Getenv("PATH"))
	t.Setenv(configVariable, filepath.Join(dir, "client.toml"))
	t.Setenv(storeVariable, "")
	t.Setenv("CLUSTER", dir)
	startUp(t, "ledgerline", append([]string{"--dir", dir, "--standbys", "0", "--executor-memory", "256MiB"}, flags...)...)
	return dir
}

// scriptSkipped is the exit status of a script that lacks a tool.
const scriptSkipped = 77

func runScript(t *testing.T, name string) {
	scripts, err := filepath.Abs("testdata/archive")
	if err != nil {
		t.Fatal(err)
	}
	script := exec.Command("bash", "-c", `. "$0/prelude.sh"; . "$0/$1.sh"`, scripts, name)
	script.Dir = t.TempDir()
	printed, err := script.CombinedOutput()
	if script.ProcessState.ExitCode() == scriptSkipped {
		t.Skipf("%s", printed)
	} else if err != nil {
		t.Fatalf("%v:\n%s", err, printed)
	}
}

// startMount mounts the namespace until the test ends, and returns where.
func startMount(t *testing.T) string {
	dir := mounttest.Dir(t)
	mount := mountOn(t, dir)
	t.Cleanup(func() {
		mount.Process.Signal(syscall.SIGTERM)
		err := mount.Wait()
		if left, listErr := os.ReadDir(dir); err != nil || listErr != nil || len(left) > 0 {
			t.Errorf("after SIGTERM: %v; the directory holds %v, %v", err, left, listErr)
		}
	})
	return dir
}

// mountOn returns a mount's process once it is ready. The caller ends it.
func mountOn(t *testing.T, dir string) *exec.Cmd {
	mounttest.NeedRoot(t, "for a mount that serves every user")
	mount := exec.Command("ledgerline", "mount", dir)
	mount.Stderr = t.Output()
	stdout, err := mount.StdoutPipe()
	if err == nil {
		err = mount.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if !strings.HasPrefix(line, "ready") {
		t.Fatalf("mount printed %q, %v, and ended with %v", line, err, mount.Wait())
	}
	return mount
}

package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
)

// The other cases are in blob and client/archive. This one has the real variants, commands and backups.
func TestATreeComesBackBesideCollectionsAndExports(t *testing.T) {
	const rounds, files = 3, 60
	r := start(t, noStandbys)
	r.mustCommand("store", "set", t.TempDir())
	local := t.TempDir()
	for i := range files {
		path := filepath.Join(local, fmt.Sprintf("tree/d%d/f%d", i%7, i))
		r.must(os.MkdirAll(filepath.Dir(path), 0o755))
		r.must(os.WriteFile(path, fmt.Append(nil, rand.Uint64()), 0o644))
	}
	r.mustCommand("put", filepath.Join(local, "tree"), "/tree")

	var beside errgroup.Group
	var stopped atomic.Bool
	defer beside.Wait()
	defer stopped.Store(true)
	beside.Go(func() error {
		for !stopped.Load() {
			_, _ = r.command("collect") // a starved cell may refuse one, which then removes nothing
		}
		return nil
	})
	for round := range rounds {
		r.mustCommand("rm", "-r", "/tree")
		r.mustCommand("collect")
		if round == rounds-1 {
			backup := filepath.Join(local, "backup")
			r.mustCommand("export", backup)
			r.mustCommand("fsck", backup)
		}
		r.mustCommand("undelete", "/tree")
		r.mustCommand("trash", "drop", "/tree")
		r.mustCommand("collect")
		back := filepath.Join(local, fmt.Sprint("back", round))
		r.mustCommand("get", "/tree", back)
		difference, err := exec.Command("diff", "-r", filepath.Join(local, "tree"), back).CombinedOutput()
		if err != nil {
			t.Fatalf("round %d: %v: %s", round, err, difference)
		}
	}
}

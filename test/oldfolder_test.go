package test

import (
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The folders are this release's, but for the version of their layouts, by which one of rules 1 to 3 is known.
func TestAFolderOfTheFirstSpecificationIsRefusedUntouched(t *testing.T) {
	r := start(t, setup{})
	local := r.inCell()
	deployed := t.TempDir()
	clusterFile := filepath.Join(t.TempDir(), "cluster.toml")
	r.must(os.WriteFile(clusterFile, []byte("[[machines]]\nhost = \"127.0.0.1\"\nname = \"a\"\ncores = 8\n"), 0o600))
	r.mustCommand("deploy", clusterFile, "--dir", deployed)
	machine := filepath.Join(deployed, "machines", "a")
	r.finish()
	r.must(r.Stop())
	r.Cell = nil

	for _, layout := range []string{filepath.Join(local, "cluster.toml"), filepath.Join(deployed, "layout.toml"), filepath.Join(machine, "layout.toml")} {
		text, err := os.ReadFile(layout)
		r.must(err)
		r.must(os.WriteFile(layout, regexp.MustCompile(`(?m)^version = \d+$`).ReplaceAll(text, []byte("version = 1")), 0o600))
	}
	before := r.describeFiles(local, deployed)
	for _, args := range [][]string{
		{"up", "--dir", local},
		{"deploy", clusterFile, "--dir", deployed},
		{"warden", "--machine", machine, "--data", local},
		{"recover", "--dir", local},
	} {
		printed, err := exec.CommandContext(r.patiently(), filepath.Join(programs, "ledgerline"), args...).CombinedOutput()
		if err == nil || !strings.Contains(string(printed), "`ledgerline export`") {
			t.Errorf("%s gave no advice, and the error %v:\n%s", args[0], err, printed)
		}
		if !maps.Equal(before, r.describeFiles(local, deployed)) {
			t.Fatalf("%s changed a folder", args[0])
		}
	}
}

// describeFiles returns the time of change of everything in some folders.
func (r *rig) describeFiles(dirs ...string) map[string]int64 {
	changed := map[string]int64{}
	for _, dir := range dirs {
		r.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			info, err := entry.Info()
			if err == nil {
				changed[path] = info.ModTime().UnixNano()
			}
			return err
		}))
	}
	return changed
}

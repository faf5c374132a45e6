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
	"time"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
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

// The folder is one that the programs of commit 01824be made and stopped, with two cells, a revocation,
// files that were written through a mount, and a compliance retention on the root.
func TestARealOldClusterIsRefusedUntouchedAndComesOverWhole(t *testing.T) {
	u, old := unpackOld(t, "whole-cluster")
	file := filepath.Join(old, "backup.llb")
	before := u.describeFiles(old)
	for _, args := range [][]string{{"up", "--dir", old}, {"recover", "--dir", old, "--cell", "cell-0"}, {"import", file, "--dir", old}} {
		printed, err := exec.CommandContext(u.patiently(), filepath.Join(programs, "ledgerline"), args...).CombinedOutput()
		if err == nil || !strings.Contains(string(printed), "into a new folder") || !maps.Equal(before, u.describeFiles(old)) {
			t.Fatalf("%s changed the folder, or gave no advice. Its error was %v:\n%s", args[0], err, printed)
		}
	}

	dir := t.TempDir()
	u.offline("import", file, "--dir", filepath.Join(dir, "cell"), "--gateways", "1", "--standbys", "0")
	u.boot(cell.Options{Dir: dir})
	root := u.do(meta.Request{Op: meta.OpStat}).Attr
	if root.RetainMode != meta.Compliance || time.Unix(0, root.RetainUntil).UTC().Year() != 2200 {
		t.Errorf("the root has lost its retention: %+v", root)
	}
	u.takeContents(old)
	for _, e := range u.entries {
		u.expectEntry(e)
	}
	u.expectProtected()
	for _, path := range []string{"c/sealing/deed", "c/held"} {
		err := u.session.Unlink(u.patiently(), path)
		if err != meta.Retained {
			t.Errorf("removing %s: %v", path, err)
		}
	}
	u.expectContentsGuarded()
	// Even a client that trusts the new cluster is not let in.
	mallory := filepath.Join(old, "mallory")
	revoked := u.credentials(filepath.Join(mallory, "authority.pem"), filepath.Join(mallory, "certificate.pem"), filepath.Join(mallory, "key.pem"))
	revoked.Trust = u.credentials(u.config.Authority, u.config.Certificate, u.config.Key).Trust
	u.expectBarred("a certificate that the old cluster revoked", revoked)
	u.mustCommand("fsck")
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

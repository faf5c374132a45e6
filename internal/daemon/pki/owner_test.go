//go:build unix

package pki

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/meta"
)

func TestRootLeavesAKeyToThoseWhoHadIt(t *testing.T) {
	if os.Geteuid() != 0 || os.Chown(t.TempDir(), 1000, 1000) != nil {
		t.Skip("it takes root to give a file away")
	}
	for name, test := range map[string]struct {
		folderOwner, oldOwner, want   int
		folderMode, oldMode, wantMode os.FileMode
		old                           string
	}{
		"her folder":           {1000, 1000, 1000, 0o700, 0o600, 0o600, "key.pem"},
		"she has lost her key": {1000, 1000, 1000, 0o700, 0o644, 0o600, "certificate.pem"},
		"her file and group":   {0, 1000, 1000, 0o755, 0o640, 0o640, "key.pem"},
		"a planted file":       {0, 1000, 0, 0o777, 0o644, 0o600, "key.pem"},
		"no folder of keys":    {1000, 1000, 0, 0o700, 0o600, 0o600, "notes"},
	} {
		dir := t.TempDir()
		old, key := filepath.Join(dir, test.old), filepath.Join(dir, "key.pem")
		err := errors.Join(
			os.WriteFile(old, nil, 0o600), os.Chmod(old, test.oldMode), os.Chown(old, test.oldOwner, test.oldOwner),
			os.Chmod(dir, test.folderMode), os.Chown(dir, test.folderOwner, test.folderOwner), WritePrivate(key, []byte("new")),
		)
		if err != nil {
			t.Fatal(err)
		}
		if got := statOf(key); int(got.Uid) != test.want || int(got.Gid) != test.want || os.FileMode(got.Mode).Perm() != test.wantMode {
			t.Errorf("%s: the key belongs to %d:%d, with mode %o", name, got.Uid, got.Gid, got.Mode)
		}
	}
}

func TestRootGivesAKeyOnlyToWhoeverHoldsItsLastCertificate(t *testing.T) {
	dir := t.TempDir()
	if os.Geteuid() != 0 || os.Chown(dir, 1000, 1000) != nil {
		t.Skip("it takes root to give a file away")
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	in := func(name string) string { return filepath.Join(dir, name) }
	giveHerAll := func() {
		paths, err := filepath.Glob(in("*"))
		check(err)
		for _, path := range paths {
			check(os.Chown(path, 1000, 1000))
		}
	}
	var as meta.User
	issue := func(beside string, by *Authority, name string, want uint32) {
		issued, err := by.IssueClient(meta.Caller{Name: name, User: as})
		check(err)
		check(issued.WriteApart(in("authority.pem"), in("certificate.pem"), in("key.pem")))
		if got := statOf(in("key.pem")).Uid; got != want {
			t.Errorf("beside %s, the key belongs to %d", beside, got)
		}
	}
	ours, err := NewAuthority()
	check(err)
	other, err := NewAuthority()
	check(err)
	check(os.WriteFile(in("project.toml"), nil, 0o600))
	giveHerAll()
	check(ours.Write(in("secret.pem")))
	if statOf(in("secret.pem")).Uid != 0 {
		t.Error("a new authority's key was given away")
	}
	issue("any file of hers", other, "ada", 0)
	issue("root's certificate", other, "ada", 0)
	giveHerAll()
	issue("another cluster's certificate", ours, "ada", 0)
	giveHerAll()
	issue("her certificate", ours, "ada", 1000)
	issue("another name's certificate", ours, "ops", 0)
	giveHerAll()
	as.UID = 1000
	issue("her own from before an import", other, "ops", 1000)
}

//go:build unix

package pki

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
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

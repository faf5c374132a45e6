package main

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/deploy"
	"ledgerline/meta"
)

func TestIssuingFollowsNoLinkInTheClientsFolder(t *testing.T) {
	dir, out, elsewhere := t.TempDir(), t.TempDir(), t.TempDir()
	gatewaytest.Must(0, deployOnce(t, dir))
	victim := filepath.Join(elsewhere, "precious")
	gatewaytest.Must(0, os.WriteFile(victim, []byte("precious"), 0o600))
	for _, name := range []string{"key.pem", "certificate.pem", "authority.pem", "client.toml"} {
		gatewaytest.Must(0, os.Symlink(victim, filepath.Join(out, name)))
		gatewaytest.Must(0, os.Symlink(victim, filepath.Join(out, name+".new")))
	}
	before := filesBeneath(elsewhere)
	_, err := deploy.Folder(dir).Issue(meta.Caller{Name: "mallory"}, time.Now().Add(time.Hour), out)
	if err != nil || !maps.Equal(filesBeneath(elsewhere), before) {
		t.Errorf("%v; beyond the links is now %q", err, filesBeneath(elsewhere))
	}
}

func TestIssuingRenewsAClientsFolderAndTakesNoOthers(t *testing.T) {
	dir, out := t.TempDir(), t.TempDir()
	gatewaytest.Must(0, deployOnce(t, dir))
	folder, expiry := deploy.Folder(dir), time.Now().Add(time.Hour)
	gatewaytest.Must(folder.Issue(meta.Caller{Name: "ada", User: meta.User{UID: 1000}}, expiry, out))
	for _, taken := range []string{out, filepath.Join(dir, "admin")} {
		before := filesBeneath(taken)
		_, err := folder.Issue(meta.Caller{Name: "ops", Admin: true}, expiry, taken)
		if err == nil || !maps.Equal(filesBeneath(taken), before) {
			t.Errorf("ops was issued into %s: %v", taken, err)
		}
	}
	_, err := folder.Issue(meta.Caller{Name: "ada", User: meta.User{UID: 1001}}, expiry, out)
	if err != nil {
		t.Errorf("the renewal failed: %v", err)
	}
}

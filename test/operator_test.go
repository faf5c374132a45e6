package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/tools/deploy"
)

func TestAnotherAdministratorRotatesAndDeploysOnceTheFirstIsRevoked(t *testing.T) {
	r := start(t, setup{machines: 3})
	r.abandon() // its certificate is about to be revoked
	out := t.TempDir()
	other := filepath.Join(out, deploy.ClientConfigName)
	r.mustCommand("cert", "issue", "ops", "--admin", "--dir", r.Deployment(), "--out", out)
	r.mustCommand("--config", other, "cert", "revoke", filepath.Join(r.Deployment(), "admin", "certificate.pem"))
	r.mustCommand("--config", other, "cert", "progress", "--dir", r.Deployment())

	plan, err := os.ReadFile(r.ClusterFile())
	r.must(err)
	plan = append(plan, "[[machines]]\nname = \"d\"\nhost = \"127.0.0.4\"\ncores = 8\n"...)
	r.must(os.WriteFile(r.ClusterFile(), plan, 0o600))
	// A node may be away for a moment, but only a command that has the status can know that.
	printed, err := r.command("--config", other, "deploy", r.ClusterFile(), "--dir", r.Deployment())
	if !strings.Contains(printed, " moves ") || err != nil && !strings.Contains(printed, "nothing was written") {
		t.Errorf("deploy: %v", err)
	}
}

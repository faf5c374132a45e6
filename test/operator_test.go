package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/tools/deploy"
	"ledgerline/meta"
)

func TestAnotherAdministratorRotatesAndDeploysOnceTheFirstIsRevoked(t *testing.T) {
	r := start(t, setup{machines: 3})
	r.abandon() // its certificate is about to be revoked
	out := t.TempDir()
	other := filepath.Join(out, deploy.ClientConfigName)
	r.mustCommand("cert", "issue", "ops", "--admin", "--dir", r.Deployment(), "--out", out)
	r.mustCommand("--config", other, "cert", "revoke", filepath.Join(r.Deployment(), "admin", "certificate.pem"), "--dir", r.Deployment())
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

func TestTheFirstAdministratorsCertificateExpires(t *testing.T) {
	r := start(t, noStandbys)
	identity := r.credentials(r.config.Authority, r.config.Certificate, r.config.Key)
	if until := identity.Certificate.NotAfter; until.After(time.Now().AddDate(10, 0, 0)) {
		t.Errorf("the administrator's certificate is good until %d", until.Year())
	}
}

func TestAnOperatorWhoseCertificateHasExpiredIsNotLockedOut(t *testing.T) {
	r := start(t, noStandbys)
	r.abandon()
	authority, err := pki.ReadAuthority(r.inCell("keys", "authority.pem"))
	r.must(err)
	for _, expiry := range []time.Time{time.Now().Add(-time.Hour), time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)} {
		old, err := authority.IssueClientAt(meta.Caller{Name: "admin", Admin: true}, 7, expiry)
		r.must(err)
		r.must(old.WriteApart(r.config.Authority, r.config.Certificate, r.config.Key))
		r.mustCommand("cert", "progress", "--dir", r.inCell())
		r.mustCommand("ls", "/")
		renewed := r.credentials(r.config.Authority, r.config.Certificate, r.config.Key).Certificate
		if pki.NeverExpires(renewed) || pki.IssuedAt(renewed) != 7 {
			t.Errorf("the renewal lasts until %v, and escapes a revocation up to %d", renewed.NotAfter, pki.IssuedAt(renewed))
		}
		r.mustCommand("cert", "revoke", "--keep-sessions", pki.Serial(old.Certificate))
		r.expectBarred("the certificate that was replaced", old)
	}
}

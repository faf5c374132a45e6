//go:build known

package test

import (
	"testing"
	"time"

	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// No gateway sees the certificate while its date is over a minute ahead.
func TestARevocationFromAfarBarsACertificateThatIsKeptBackUntilItsDate(t *testing.T) {
	r := startAlone(t)
	r.mustCommand("cert", "issue", "ops", "--admin", "--dir", r.inCell(), "--out", r.inCell("ops"))
	config, _ := r.issue("ada", "1h")
	authority, err := pki.ReadAuthority(r.inCell("keys", "authority.pem"))
	r.must(err)
	ahead, err := authority.IssueClientAt(meta.Caller{Name: "ada"}, time.Now().Add(50*time.Second).UnixNano(), time.Now().Add(2*time.Hour))
	r.must(err)
	r.mustCommand("cert", "revoke", config.Certificate, "--config", r.inCell("ops", "client.toml"))
	if r.letsIn(config, ahead) {
		t.Error("a certificate from before the revocation is still served")
	}
}

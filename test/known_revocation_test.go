//go:build known

package test

import (
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// letsIn writes credentials over a configuration's, and reports whether the cell serves them.
func (r *rig) letsIn(config *client.Config, credentials *pki.Credentials) bool {
	r.must(credentials.WriteApart(config.Authority, config.Certificate, config.Key))
	c, err := client.Dial(r.patiently(), config, client.Options{})
	if err != nil {
		return false
	}
	defer c.Close()
	_, err = c.Stat(r.patiently(), "/")
	return err == nil
}

func TestARevocationFromAfarBarsACertificateThatWasDatedAhead(t *testing.T) {
	r := startAlone(t)
	r.mustCommand("cert", "issue", "ops", "--admin", "--dir", r.inCell(), "--out", r.inCell("ops"))
	config, _ := r.issue("ada", "1h")
	authority, err := pki.ReadAuthority(r.inCell("keys", "authority.pem"))
	r.must(err)
	ahead, err := authority.IssueClientAt(meta.Caller{Name: "ada"}, time.Now().Add(time.Hour).UnixNano(), time.Now().Add(2*time.Hour))
	r.must(err)
	r.mustCommand("cert", "revoke", config.Certificate, "--config", r.inCell("ops", "client.toml"))
	if r.letsIn(config, ahead) {
		t.Error("a certificate from before the revocation is still served")
	}
}

func TestACopyOfTheLastReleasesAdministratorDies(t *testing.T) {
	r := startAlone(t)
	elsewhere, _ := r.issue("copy", "1h")
	authority, err := pki.ReadAuthority(r.inCell("keys", "authority.pem"))
	r.must(err)
	old, err := authority.IssueClient(meta.Caller{Name: "admin", Admin: true})
	r.must(err)
	r.must(old.WriteApart(r.config.Authority, r.config.Certificate, r.config.Key))
	r.mustCommand("cert", "progress", "--dir", r.inCell())
	if pki.NeverExpires(old.Certificate) && r.letsIn(elsewhere, old) {
		t.Error("the certificate that was replaced is good for ever")
	}
}

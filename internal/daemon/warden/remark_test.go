package warden

import (
	"crypto/rand"
	"crypto/x509"
	"testing"

	"ledgerline/internal/daemon/pki"
)

func TestAWardenReplacesACertificateThatMakesAnExecutorValidAsAServer(t *testing.T) {
	m := &machine{t: t}
	authority, err := pki.NewAuthority()
	m.check(err)
	executor := pki.Node{Cell: "cell-0", ID: "e1", Kind: "executor", Variant: "lsm", Incarnation: 1}
	deputy, err := authority.IssueDeputy("a", []pki.Node{executor})
	m.check(err)
	w, err := OpenWith(t.TempDir(), deputy.AsAuthority())
	m.check(err)
	defer w.Close()

	old, _, err := w.keyOf(executor)
	m.check(err)
	template := *old.Certificate
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth} // as release 0.6.0 made it
	der, err := x509.CreateCertificate(rand.Reader, &template, deputy.Certificate, old.Key.Public(), deputy.Key)
	m.check(err)
	old.Certificate, err = x509.ParseCertificate(der)
	m.check(err)
	m.check(old.Write(w.keyPath(executor)))

	given, _, err := w.keyOf(executor)
	m.check(err)
	stored, err := pki.ReadCredentials(w.keyPath(executor))
	m.check(err)
	if pki.IsForServer(given.Certificate) || pki.IsForServer(stored.Certificate) || !stored.Key.Equal(old.Key) {
		t.Errorf("the executor is given the usages %v, and its file has %v", given.Certificate.ExtKeyUsage, stored.Certificate.ExtKeyUsage)
	}
}

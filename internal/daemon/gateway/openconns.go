package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/core/revocation"
	"ledgerline/internal/daemon/pki"
)

// openConns are the open connections. None has a certificate that is revoked or,
// by the cell's agreed time, has expired. The gateway's own clock has no say.
type openConns struct {
	mu      sync.Mutex
	present map[*identity]*socket
	// revoked only grows, and now only rises, so a deposed leader undoes nothing.
	revoked revocation.List
	now     time.Time
	// postdated are barred here until they are cleared or in the list, by serial number (postdated.go).
	postdated map[string]*suspect
	// No present certificate expires before nextExpiry, unless that is zero.
	nextExpiry time.Time
}

func newOpenConns() *openConns {
	return &openConns{present: map[*identity]*socket{}, postdated: map[string]*suspect{}}
}

func bearerOf(certificate *x509.Certificate) revocation.Bearer {
	caller, _ := pki.CallerOf(certificate) // one that is no client's is refused for that
	return revocation.Bearer{Serial: pki.Serial(certificate), Name: caller.Name, Issued: pki.IssuedAt(certificate)}
}

func (g *openConns) objection(certificate *x509.Certificate) error {
	switch {
	case g.now.After(certificate.NotAfter):
		return errors.New("the certificate has expired")
	case g.revoked.Bars(bearerOf(certificate)) || g.postdated[pki.Serial(certificate)] != nil:
		return errors.New("the certificate is revoked")
	}
	return nil
}

// guard objects during the handshake, so that a client hears that its certificate is at fault.
func (g *openConns) guard(config *tls.Config) *tls.Config {
	guarded := config.Clone()
	guarded.VerifyPeerCertificate = func(shown [][]byte, _ [][]*x509.Certificate) error {
		if slices.ContainsFunc(shown[1:], func(issuer []byte) bool { return len(issuer) > maxIssuerBytes }) {
			return errLongHandshake
		}
		certificate, err := x509.ParseCertificate(shown[0])
		if err != nil {
			return err
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.objection(certificate)
	}
	return guarded
}

// admit looks again, since news may have come during the handshake.
func (g *openConns) admit(who *identity, conn *socket) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.barPostdated(who.certificate())
	err := g.objection(who.certificate())
	if err == nil {
		bearer := bearerOf(who.certificate())
		who.serial, who.nameKey = bearer.Serial, revocation.Key(bearer.Name)
		g.present[who] = conn
		g.expect(who.certificate().NotAfter)
	}
	return err
}

func (g *openConns) expect(expiry time.Time) {
	if g.nextExpiry.IsZero() || expiry.Before(g.nextExpiry) {
		g.nextExpiry = expiry
	}
}

func (g *openConns) forget(who *identity) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.present, who)
	who.left.Store(true)
}

func (g *openConns) bars(certificate *x509.Certificate) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.objection(certificate) != nil
}

func (g *openConns) each(visit func(*identity)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for who := range g.present {
		visit(who)
	}
}

func (g *openConns) isRevoked(entry string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.revoked.Has(entry)
}

func (g *openConns) revocations() []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.revoked.Entries()
}

func (g *openConns) revoke(entries []string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	known := len(g.revoked.Entries())
	if !g.revoked.Add(entries...) {
		return
	}
	// Judging every connection again would hold up the gateway's requests.
	subjects := map[string]bool{}
	for _, entry := range g.revoked.Entries()[known:] {
		if key, _, isName := revocation.ParseName(entry); isName {
			subjects[key] = true
		}
		subjects[entry] = true
	}
	g.sweep(func(who *identity) bool { return subjects[who.serial] || subjects[who.nameKey] })
}

func (g *openConns) expire(now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if now.After(g.now) {
		g.now = now
	}
	if !g.nextExpiry.IsZero() && g.now.After(g.nextExpiry) {
		g.nextExpiry = time.Time{}
		g.sweep(func(*identity) bool { return true })
	}
}

func (g *openConns) sweep(isConcerned func(*identity) bool) {
	for who, conn := range g.present {
		if !isConcerned(who) {
			continue
		}
		g.barPostdated(who.certificate())
		if g.objection(who.certificate()) == nil {
			g.expect(who.certificate().NotAfter)
			continue
		}
		who.barred.Store(true)
		delete(g.present, who)
		conn.sever()
	}
}

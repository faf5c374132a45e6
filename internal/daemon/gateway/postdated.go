package gateway

import (
	"context"
	"crypto/x509"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/core/revocation"
	"ledgerline/internal/daemon/pki"
)

// A revoked name is let in again by a certificate of a later date. But a date that has yet to come was written by
// a fast clock, perhaps before the revocation. Such a certificate is revoked as soon as it is seen, or it would only have to wait.

// issuerSkew is how fast an issuer's clock may be.
const issuerSkew = time.Minute

// barPostdated takes a certificate that has been verified. The caller holds the lock.
func (g *openConns) barPostdated(certificate *x509.Certificate) {
	bearer := bearerOf(certificate)
	earliest := time.Unix(0, bearer.Issued).Add(-issuerSkew)
	// The cell's time may be behind, as after days switched off, so this machine's must agree.
	if earliest.After(g.now) && earliest.After(time.Now()) && g.revoked.SparesByDate(bearer) {
		g.postdated[bearer.Serial] = certificate
	}
}

func (g *openConns) postdatedCertificates() []*x509.Certificate {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Collect(maps.Values(g.postdated))
}

// revokePostdated puts them in the log until ctx ends.
func (g *gateway) revokePostdated(ctx context.Context) {
	for {
		select {
		case <-time.After(listEvery):
		case <-ctx.Done():
			return
		}
		for _, certificate := range g.openConns.postdatedCertificates() {
			serial := pki.Serial(certificate)
			_ = g.commit(ctx, revocation.Lapse(serial, certificate.NotAfter), serial) // it is tried again
		}
	}
}

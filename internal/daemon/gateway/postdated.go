package gateway

import (
	"context"
	"crypto/x509"
	"time"

	"ledgerline/internal/core/revocation"
	"ledgerline/internal/daemon/pki"
)

// A revoked name is let in again by a certificate of a later date. But a date that has yet to come was written by
// a fast clock, perhaps before the revocation. Such a certificate is barred as soon as it is seen, and then revoked, or it would only have to wait.

// issuerSkew is how fast an issuer's clock may be.
const issuerSkew = time.Minute

// reviewsNeeded is how often the cell's time must be seen to run before it counts against a certificate. After a
// start, a pause or an outage this gateway knows only an old one, and its own clock alone must not revoke anybody.
const reviewsNeeded = 8

// suspect is a certificate whose date seemed to be ahead.
type suspect struct {
	certificate *x509.Certificate
	// reviews counts those at which the cell's time had risen, last to reviewedAt, and was still short of that date.
	reviews    int
	reviewedAt time.Time
}

func isDatedAfter(certificate *x509.Certificate, now time.Time) bool {
	return time.Unix(0, pki.IssuedAt(certificate)).Add(-issuerSkew).After(now)
}

// barPostdated takes a certificate that has been verified. The caller holds the lock.
func (g *openConns) barPostdated(certificate *x509.Certificate) {
	bearer := bearerOf(certificate)
	// The cell's time may be behind, as after days switched off, so this machine's must agree.
	isAhead := isDatedAfter(certificate, g.now) && isDatedAfter(certificate, time.Now())
	if isAhead && g.revoked.SparesByDate(bearer) && g.postdated[bearer.Serial] == nil {
		g.postdated[bearer.Serial] = &suspect{certificate: certificate, reviewedAt: g.now}
	}
}

// reviewPostdated clears those whose date the cell's time bears out, and returns those that are to be revoked.
func (g *openConns) reviewPostdated() (due []*x509.Certificate) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for serial, s := range g.postdated {
		switch {
		case g.revoked.Has(serial):
			delete(g.postdated, serial)
		case s.reviews == reviewsNeeded:
			due = append(due, s.certificate)
		case !isDatedAfter(s.certificate, g.now):
			delete(g.postdated, serial)
		case g.now.After(s.reviewedAt):
			s.reviews++
			s.reviewedAt = g.now
		}
	}
	return due
}

// revokePostdated puts them in the log until ctx ends.
func (g *gateway) revokePostdated(ctx context.Context) {
	for {
		select {
		case <-time.After(listEvery):
		case <-ctx.Done():
			return
		}
		for _, certificate := range g.openConns.reviewPostdated() {
			serial := pki.Serial(certificate)
			_ = g.commit(ctx, revocation.Lapse(serial, certificate.NotAfter), serial) // it is tried again
		}
	}
}

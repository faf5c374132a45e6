package pki

import (
	"crypto/x509"
	"errors"
	"slices"
)

// A rotation has two steps, and no clock has a part in either. After the first,
// old keys and new accept each other, so holders may change over in any order.
// The second retires the old, and must wait until none is in use.

// RotateKeys returns the authority as it is in the next series of the nodes' keys.
func (a *Authority) RotateKeys() *Authority {
	next := *a.own
	next.Trust.Series.Newest++
	return &Authority{own: &next}
}

// InSeries returns the authority whose keys are of an earlier series, and so are retired with that.
func (a *Authority) InSeries(earlier Series) *Authority {
	former := *a.own
	former.Trust.Series = earlier
	return &Authority{own: &former}
}

// RotateAuthority returns a successor, which begins the next series too. The old
// authority endorses it, so those who know only the old one accept its word.
func (a *Authority) RotateAuthority() (*Authority, error) {
	trust := a.RotateKeys().Trust()
	if len(trust.Authorities) > 1 {
		// An endorsement reaches back only one authority.
		return nil, errors.New("the last rotation of the authority is not finished")
	}
	next, err := certify(authorityTemplate(trust.Series.Newest), nil)
	if err != nil {
		return nil, err
	}
	endorsement, err := sign(authorityTemplate(trust.Series.Newest), next.Key, a.own)
	if err != nil {
		return nil, err
	}
	trust.Authorities = []*x509.Certificate{next.Certificate, a.own.Certificate}
	next.Trust, next.Chain = trust, []*x509.Certificate{endorsement}
	return &Authority{own: next}, nil
}

// Retire returns the authority as it is once it accepts nothing from before the rotation.
func (a *Authority) Retire() *Authority {
	next, t := *a.own, a.Trust()
	next.Trust = Trust{
		Authorities: t.Authorities[:1], Retired: slices.Concat(t.Authorities[1:], t.Retired),
		Series: Series{Newest: t.Series.Newest, Oldest: t.Series.Newest},
	}
	return &Authority{own: &next}
}

// Trust is what the authority tells those whom it certifies to accept.
func (a *Authority) Trust() Trust { return a.own.Trust }

// Signed reports whether the authority signed a certificate with its present key.
func (a *Authority) Signed(certificate *x509.Certificate) bool {
	return certificate.CheckSignatureFrom(a.own.Certificate) == nil
}

// Predates reports whether a certificate is of a later series than this copy of the authority knows.
func (a *Authority) Predates(certificate *x509.Certificate) bool {
	return seriesOf(certificate) > a.Trust().Series.Newest
}

// Supersedes reports whether a node's key is of an earlier series than the authority now makes.
func (a *Authority) Supersedes(c *Credentials) bool {
	return seriesOf(c.Certificate) < a.Trust().Series.Newest
}

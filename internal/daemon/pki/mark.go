package pki

import (
	"crypto/x509"
	"slices"
	"strings"
)

// Two machines that were given one folder, or one disk, make certificates that state the same nodes. So each
// start of a warden draws a mark, and puts it in all the certificates that it and its nodes show.

// Marking returns the authority that puts a mark in the certificates of nodes.
func (a *Authority) Marking(mark string) *Authority {
	return &Authority{own: a.own, marks: []string{mark}}
}

// MarkOf returns "" for a certificate that an earlier release's warden made.
func MarkOf(certificate *x509.Certificate) string {
	return strings.Join(certificate.Subject.Locality, "")
}

// IsForServer reports whether other TLS libraries accept a certificate as a server's. Only a gateway's should be.
func IsForServer(certificate *x509.Certificate) bool {
	return slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
}

// Remark gives a node's key a certificate with the authority's mark. It returns the credentials
// as they are if they are not of its series, or it may not vouch for the node.
func (a *Authority) Remark(c *Credentials, hosts ...string) (*Credentials, error) {
	n, err := NodeOf(c.Certificate)
	if err != nil {
		return nil, err
	}
	if !a.Covers(n) || seriesOf(c.Certificate) != a.Trust().Series.Newest {
		return c, nil
	}
	return certifyKey(a.nodeTemplate(n, hosts), c.Key, a.own)
}

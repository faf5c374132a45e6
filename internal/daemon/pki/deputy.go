package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/url"

	"ledgerline/internal/core/incarnation"
)

// IssueDeputy makes a machine's own authority, so that the cluster's can stay
// offline. A deputy's word counts only for the nodes named here, each in the
// generation of its incarnation, and never for a client.
func (a *Authority) IssueDeputy(machine string, nodes []Node) (*Credentials, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: machine, OrganizationalUnit: []string{"Ledgerline deputy"}},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}
	for _, n := range nodes {
		template.URIs = append(template.URIs, n.mandate())
	}
	return certify(template, a.own)
}

// ReadAuthority reads the file of a cluster's authority, or of a deputy.
func ReadAuthority(path string) (*Authority, error) {
	own, err := ReadCredentials(path)
	if err != nil {
		return nil, err
	}
	return &Authority{own: own}, nil
}

// AsAuthority is for the credentials that IssueDeputy made.
func (c *Credentials) AsAuthority() *Authority { return &Authority{own: c} }

// Machine is the name of a deputy's machine.
func (a *Authority) Machine() string { return a.own.Certificate.Subject.CommonName }

// Covers reports whether peers would accept the authority's word for a node.
func (a *Authority) Covers(n Node) bool { return !a.own.isDeputy() || covers(a.own.Certificate, n) }

// Write keeps the authority in a file, key and all.
func (a *Authority) Write(path string) error { return a.own.Write(path) }

func (c *Credentials) isDeputy() bool { return !isAuthority(c.Certificate) }

// mandate is how a deputy's certificate names a node.
func (n Node) mandate() *url.URL {
	n.Incarnation -= n.Incarnation % incarnation.Generation
	return n.uri()
}

func covers(deputy *x509.Certificate, n Node) bool {
	wanted := n.mandate().String()
	for _, uri := range deputy.URIs {
		if uri.String() == wanted {
			return true
		}
	}
	return false
}

// checkChain refuses what a deputy signed beyond its mandate, and an authority
// that poses as a peer. The chain's signatures have been verified.
func checkChain(chain []*x509.Certificate) error {
	if chain[0].IsCA {
		return errors.New("the certificate is an authority's")
	}
	if len(chain) < 3 {
		return nil
	}
	if n, err := NodeOf(chain[0]); err != nil || !covers(chain[1], n) {
		return fmt.Errorf("the machine %s may not vouch for %s", chain[1].Subject.CommonName, chain[0].Subject.CommonName)
	}
	return nil
}

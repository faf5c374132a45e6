package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
)

// GatewayConfig is for a gateway's public listener. It accepts only clients.
func (c *Credentials) GatewayConfig() *tls.Config {
	return c.config(func(peer *x509.Certificate) error {
		_, err := CallerOf(peer)
		return err
	})
}

// ClientConfig is for a client. It accepts only the gateways of the named cell.
// Credentials that came from files are read again for each connection, so a
// running client takes up a renewed certificate.
func (c *Credentials) ClientConfig(cell string) *tls.Config {
	config := c.NodeConfig(cell, func(peer Node) error {
		if peer.Kind != gatewayRole {
			return fmt.Errorf("%s is not a gateway: its kind is %s", peer.ID, peer.Kind)
		}
		return nil
	})
	if c.files != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return new(c.renewed().shown()), nil
		}
	}
	return config
}

// NodeConfig is for either end of a link. It accepts the nodes of the named
// cell to which accept does not object.
func (c *Credentials) NodeConfig(cell string, accept func(peer Node) error) *tls.Config {
	return c.config(func(certificate *x509.Certificate) error {
		peer, err := NodeOf(certificate)
		if err != nil {
			return err
		}
		if peer.Cell != cell {
			return fmt.Errorf("%s belongs to %s, not to %s", peer.ID, peer.Cell, cell)
		}
		return accept(peer)
	})
}

func (c *Credentials) shown() tls.Certificate {
	own := tls.Certificate{Certificate: [][]byte{c.Certificate.Raw}, PrivateKey: c.Key, Leaf: c.Certificate}
	if c.Deputy != nil {
		own.Certificate = append(own.Certificate, c.Deputy.Raw)
	}
	return own
}

func (c *Credentials) config(checkRole func(peer *x509.Certificate) error) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.shown()},
		// The standard check demands a host name. VerifyConnection replaces it at
		// both ends, so the peer is PeerCertificates[0] and VerifiedChains is empty.
		InsecureSkipVerify:     true,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := Verify(c.Authority, state.PeerCertificates); err != nil {
				return err
			}
			return checkRole(state.PeerCertificates[0])
		},
	}
}

// Verify checks a peer's certificate, which its deputy's may follow. It looks at no clock.
func Verify(authority *x509.Certificate, shown []*x509.Certificate) error {
	if len(shown) == 0 || len(shown) > 2 {
		return errors.New("a peer shows its certificate, and at most a deputy's")
	}
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	options.CurrentTime = validFrom
	options.Roots.AddCert(authority)
	for _, deputy := range shown[1:] {
		options.Intermediates.AddCert(deputy)
	}
	chains, err := shown[0].Verify(options)
	if err != nil {
		return err
	}
	return checkChain(chains[0])
}

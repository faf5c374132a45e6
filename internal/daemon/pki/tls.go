package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// GatewayConfig is for a gateway's public listener. It accepts only clients.
func (c *Credentials) GatewayConfig() *tls.Config {
	return c.config(c.unchanged, func(peer *x509.Certificate) error {
		_, err := CallerOf(peer)
		return err
	})
}

// SisterConfig is for those callers at a gateway's public listener who say that they are gateways too, of any cell.
func (c *Credentials) SisterConfig() *tls.Config {
	return c.config(c.unchanged, func(certificate *x509.Certificate) error {
		peer, err := NodeOf(certificate)
		if err != nil {
			return err
		}
		return checkGateway(peer)
	})
}

func checkGateway(peer Node) error {
	if peer.Kind != gatewayRole {
		return fmt.Errorf("%s is not a gateway: its kind is %s", peer.ID, peer.Kind)
	}
	return nil
}

// ClientConfig is for a client. It accepts only the gateways of the named cell.
// Credentials that came from files are read again for each connection, so a
// running client takes up a renewed certificate, and a new authority.
func (c *Credentials) ClientConfig(cell string) *tls.Config {
	config := c.config(c.renewed, nodesOf(cell, checkGateway))
	config.ServerName = c.Trust.Pass()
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
	return c.config(c.unchanged, nodesOf(cell, accept))
}

// KnockConfig is for seeing who answers at an address. It accepts an ID in any cell, since a warden answers for all of them at one.
func (c *Credentials) KnockConfig(id string) *tls.Config {
	return c.config(c.unchanged, func(certificate *x509.Certificate) error {
		peer, err := NodeOf(certificate)
		if err == nil && peer.ID != id {
			err = fmt.Errorf("%s answers in the place of %s", peer.ID, id)
		}
		return err
	})
}

func (c *Credentials) unchanged() *Credentials { return c }

func nodesOf(cell string, accept func(peer Node) error) func(*x509.Certificate) error {
	return func(certificate *x509.Certificate) error {
		peer, err := NodeOf(certificate)
		if err != nil {
			return err
		}
		if peer.Cell != cell {
			return fmt.Errorf("%s belongs to %s, not to %s", peer.ID, peer.Cell, cell)
		}
		return accept(peer)
	}
}

func (c *Credentials) shown() tls.Certificate {
	own := tls.Certificate{Certificate: [][]byte{c.Certificate.Raw}, PrivateKey: c.Key, Leaf: c.Certificate}
	for _, certificate := range c.Chain {
		own.Certificate = append(own.Certificate, certificate.Raw)
	}
	return own
}

func (c *Credentials) config(latest func() *Credentials, checkRole func(peer *x509.Certificate) error) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.shown()},
		// The standard check demands a host name. VerifyConnection replaces it at
		// both ends, so the peer is PeerCertificates[0] and VerifiedChains is empty.
		InsecureSkipVerify:     true,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := latest().Trust.Verify(state.PeerCertificates); err != nil {
				return err
			}
			return checkRole(state.PeerCertificates[0])
		},
	}
}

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
func (c *Credentials) ClientConfig(cell string) *tls.Config {
	return c.NodeConfig(cell, func(peer Node) error {
		if peer.Kind != gatewayRole {
			return fmt.Errorf("%s is not a gateway: its kind is %s", peer.ID, peer.Kind)
		}
		return nil
	})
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

func (c *Credentials) config(checkRole func(peer *x509.Certificate) error) *tls.Config {
	chain := x509.VerifyOptions{Roots: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	chain.Roots.AddCert(c.Authority)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{c.Certificate.Raw}, PrivateKey: c.Key, Leaf: c.Certificate}},
		// The standard check demands a host name. VerifyConnection replaces it at
		// both ends, so the peer is PeerCertificates[0] and VerifiedChains is empty.
		InsecureSkipVerify:     true,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return errors.New("the peer showed no certificate")
			}
			if _, err := state.PeerCertificates[0].Verify(chain); err != nil {
				return err
			}
			return checkRole(state.PeerCertificates[0])
		},
	}
}

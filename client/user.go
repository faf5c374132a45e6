package client

import (
	"crypto/tls"
	"reflect"
	"slices"

	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// User returns the user that the client's certificate names. A renewed certificate counts once a connection that shows it is in use.
func (c *Client) User() meta.User {
	user := c.caller.Load().User
	user.Groups = slices.Clone(user.Groups)
	return user
}

// IsAdmin reports whether the client's certificate is an administrator's.
func (c *Client) IsAdmin() bool { return c.caller.Load().Admin }

// GivesRoots reports whether gateways take a locator with a root of piece hashes from the client.
func (c *Client) GivesRoots() bool { return c.IsAdmin() || c.caller.Load().GivesRoots }

// noteCaller has a link learn whom its handshake names, since the certificate's files are read anew for each.
func (l *link) noteCaller(config *tls.Config) {
	choose := config.GetClientCertificate
	if choose == nil {
		return
	}
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		shown, err := choose(request)
		if err == nil {
			caller, _ := pki.CallerOf(shown.Leaf) // a gateway has the better error
			l.caller = &caller
		}
		return shown, err
	}
}

// takeUpCaller follows a link that comes into use. Pointers change only with the caller, so that the cache need compare no more.
func (c *cell) takeUpCaller(l *link) {
	if l.caller == nil {
		return
	}
	latest := c.client.caller.Load()
	if !reflect.DeepEqual(latest, l.caller) {
		latest = l.caller
		c.client.caller.Store(latest)
	}
	c.caller.Store(latest)
}

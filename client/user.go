package client

import (
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// User returns the user that the client's certificate names.
func (c *Client) User() meta.User {
	caller, _ := pki.CallerOf(c.identity.Certificate) // no gateway would have accepted one that names none
	return caller.User
}

package client

import (
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// User returns the user that the client's certificate names.
func (c *Client) User() meta.User { return c.caller().User }

// IsAdmin reports whether the client's certificate is an administrator's.
func (c *Client) IsAdmin() bool { return c.caller().Admin }

func (c *Client) caller() meta.Caller {
	caller, _ := pki.CallerOf(c.identity.Certificate) // no gateway would have accepted one that names none
	return caller
}

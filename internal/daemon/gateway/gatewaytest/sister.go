package gatewaytest

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/pki"
)

// SisterCredentials are those of a gateway of another cell of the cluster.
func (c *Cell) SisterCredentials(cell string) *pki.Credentials {
	return Must(c.authority.IssueNode(pki.Node{Cell: cell, ID: "g1", Kind: string(node.Gateway), Incarnation: 1}))
}

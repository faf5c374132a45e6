package warden

import (
	"errors"
	"fmt"
	"io/fs"

	"ledgerline/internal/pki"
)

// keyOf returns a node's present key, or else makes its first, of the
// incarnation that it is given.
func (w *Warden) keyOf(n pki.Node, hosts ...string) (_ *pki.Credentials, incarnation uint64, err error) {
	credentials, err := pki.ReadCredentials(w.keyPath(n))
	if errors.Is(err, fs.ErrNotExist) || err == nil && predates(credentials, n) {
		credentials, err = w.rekey(n, hosts...)
	}
	if err != nil {
		return nil, 0, err
	}
	if !w.Authority().SameCluster(credentials) {
		return nil, 0, fmt.Errorf("%s belongs to another cluster: give this one a data folder of its own", w.keyPath(n))
	}
	stated, err := pki.NodeOf(credentials.Certificate)
	if n.Incarnation = stated.Incarnation; err == nil && stated != n {
		err = fmt.Errorf("%s was made for %+v, but the layout now says %+v", w.keyPath(n), stated, n)
	}
	return credentials, n.Incarnation, err
}

// predates reports whether a key is from an earlier stay of the node on this machine.
func predates(key *pki.Credentials, n pki.Node) bool {
	stated, err := pki.NodeOf(key.Certificate)
	return err == nil && stated.Incarnation < n.Incarnation
}

// rekey replaces a node's key, durably, so that no incarnation ever has two.
func (w *Warden) rekey(n pki.Node, hosts ...string) (*pki.Credentials, error) {
	credentials, err := w.Authority().IssueNode(n, hosts...)
	if err != nil {
		return nil, err
	}
	return credentials, credentials.Write(w.keyPath(n))
}

func (w *Warden) keyPath(n pki.Node) string { return w.path("keys", n.Cell, n.ID+".pem") }

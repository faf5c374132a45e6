package warden

import "ledgerline/internal/daemon/pki"

// remark gives a node's key a certificate of this start. That replaces the one in the key's
// file only if a warden of an older release has made the node valid as a server.
func (w *Warden) remark(n pki.Node, stored *pki.Credentials, hosts ...string) (*pki.Credentials, error) {
	marked, err := w.Marking(w.Authority()).Remark(stored, hosts...)
	if err != nil || !pki.IsForServer(stored.Certificate) || pki.IsForServer(marked.Certificate) {
		return marked, err
	}
	return marked, marked.Write(w.keyPath(n))
}

package warden

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"ledgerline/internal/core/layout"
	"ledgerline/internal/daemon/pki"
)

// keyOf returns a node's present key, or else makes its first, of the
// incarnation that it is given. A key that is damaged is lost like any other.
func (w *Warden) keyOf(n pki.Node, hosts ...string) (_ *pki.Credentials, incarnation uint64, err error) {
	credentials, err := readKey(w.keyPath(n), w.Authority().Trust())
	if err == nil && !w.Authority().Trust().SameCluster(credentials.Trust) {
		return nil, 0, errOtherCluster(w.keyPath(n))
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamagedKey) || err == nil && predates(credentials, n) {
		credentials, err = w.rekey(w.Authority(), n, hosts...)
	}
	if err != nil {
		return nil, 0, err
	}
	stated, err := pki.NodeOf(credentials.Certificate)
	if n.Incarnation = stated.Incarnation; err == nil && stated != n {
		err = fmt.Errorf("%s was made for %+v, but the layout now says %+v", w.keyPath(n), stated, n)
	}
	if err == nil {
		credentials, err = w.remark(n, credentials, hosts...)
	}
	return credentials, n.Incarnation, err
}

// predates reports whether a key is from an earlier stay of the node on this machine.
func predates(key *pki.Credentials, n pki.Node) bool {
	stated, err := pki.NodeOf(key.Certificate)
	return err == nil && stated.Incarnation < n.Incarnation
}

// rekey replaces a node's key, durably, so that no incarnation has two in one series.
func (w *Warden) rekey(authority *pki.Authority, n pki.Node, hosts ...string) (*pki.Credentials, error) {
	if !authority.Covers(n) {
		return nil, fmt.Errorf("the machine's folder is for a layout in which %s runs elsewhere: run `ledgerline deploy --apply`", n.ID)
	}
	credentials, err := w.Marking(authority).IssueNode(n, hosts...)
	if err != nil {
		return nil, err
	}
	err = w.leaveUnreadableKeys(folder(filepath.Dir(w.keyPath(n))))
	if err != nil {
		return nil, err
	}
	return credentials, credentials.Write(w.keyPath(n))
}

// followRotation readies the credentials of the node's next instance. A key of a new
// series keeps the incarnation: a higher one would escape a directive that is on its way.
func (sv *supervisor) followRotation(authority *pki.Authority, incarnation uint64) error {
	next := new(*sv.credentials)
	if authority.Supersedes(next) {
		sv.log.Info("re-keying", "series", authority.Trust().Series.Newest)
		var err error
		if next, err = sv.warden.rekey(authority, sv.identity(incarnation), sv.hosts()...); err != nil {
			return err
		}
	}
	next.Trust, sv.credentials = authority.Trust(), next
	return nil
}

// hosts are the names by which clients reach a gateway.
func (sv *supervisor) hosts() []string {
	if host, _, err := net.SplitHostPort(sv.node.Clients); err == nil {
		return []string{host, "localhost"}
	}
	return nil
}

func (w *Warden) keyPath(n pki.Node) string { return keyPathIn(w.dir, n) }

func keyPathIn(dir string, n pki.Node) string { return filepath.Join(dir, "keys", n.Cell, n.ID+".pem") }

// Incarnation returns the one that a node has in a warden's folder, or would be given there if its key is lost.
func Incarnation(dir string, trust pki.Trust, n pki.Node) uint64 {
	least := leastIncarnation(dir, trust, n)
	credentials, err := readKey(keyPathIn(dir, n), trust)
	if err != nil {
		return least
	}
	stated, _ := pki.NodeOf(credentials.Certificate) // a key that is no node's has none
	return max(stated.Incarnation, least)
}

// leastIncarnation is the node's first, or a later one that its folder's label or a recovery names.
func leastIncarnation(dir string, trust pki.Trust, n pki.Node) uint64 {
	text, _ := os.ReadFile(keyPathIn(dir, n) + leastSuffix) // most nodes have none
	ordered, _ := strconv.ParseUint(string(text), 10, 64)
	least := n.Incarnation
	for _, named := range []uint64{ordered, folder(DataDir(dir, n.Cell, n.ID)).labelled(trust, n)} {
		if !layout.HasLeft(n.Incarnation, named) {
			least = max(least, named)
		}
	}
	return least
}

// leastSuffix follows a key's path in that of the note which RaiseIncarnation leaves.
const leastSuffix = ".least"

// RaiseIncarnation has a stopped warden give an executor a key of at least an incarnation, and leave it its store.
func RaiseIncarnation(dir string, n pki.Node, least uint64) error {
	return pki.WritePrivate(keyPathIn(dir, n)+leastSuffix, strconv.AppendUint(nil, least, 10))
}

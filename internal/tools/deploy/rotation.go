package deploy

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
)

// LocalLayoutName is the layout in the folder of `up`.
const LocalLayoutName = "cluster.toml"

// Rotate begins a new series of keys for every node, warden and deputy, and
// perhaps a new authority. The layout gets a new secret. It cuts nobody off, whoever hears of it first.
func (f Folder) Rotate(newAuthority bool) error {
	authority, err := f.authority()
	if err != nil {
		return err
	}
	if !newAuthority {
		return f.publish(authority.RotateKeys(), rand.Text())
	}
	if authority, err = authority.RotateAuthority(); err != nil {
		return err
	}
	return f.publish(authority, rand.Text())
}

// Retire ends a rotation. It cuts off whoever still has an old key.
func (f Folder) Retire() error {
	authority, err := f.authority()
	if err == nil {
		err = f.checkHolders(authority.Trust().Series)
	}
	if err != nil {
		return err
	}
	return f.publish(authority.Retire(), "")
}

// publish keeps the authority first, so that nobody can hold what it has no record of.
// An empty secret leaves the layout's as it is.
func (f Folder) publish(authority *pki.Authority, secret string) error {
	unlock, err := f.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	layout, local, err := f.anyLayout()
	if err != nil {
		return err
	}
	if err := authority.Write(f.authorityPath()); err != nil {
		return err
	}
	layout.Secret = cmp.Or(secret, layout.Secret)
	if !local {
		return f.Write(layout)
	}
	err = layout.Write(f.path(LocalLayoutName))
	if err != nil {
		return err
	}
	return WriteClientConfig(string(f), layout, authority)
}

func (f Folder) anyLayout() (layout *cluster.Layout, local bool, err error) {
	if local = f.authorityPath() != f.path(authorityName); local {
		layout, err = cluster.Read(f.path(LocalLayoutName))
	} else {
		layout, err = f.Layout()
	}
	return layout, local, err
}

// Progress is how far a rotation has come. Nodes are named CELL/NODE.
type Progress struct {
	Series uint64 `json:"series"`
	// Retired says that the second step has been ordered.
	Retired bool `json:"retired"`
	// OldKeys are the nodes that are not known to run with a key of the series.
	OldKeys []string `json:"old_keys,omitempty"`
	// Lenient are those that are not known to refuse every earlier series.
	Lenient []string `json:"lenient,omitempty"`
	// OldClients are the names whose valid certificates are all the outgoing authority's.
	OldClients []string `json:"old_clients,omitempty"`
}

// Progress compares the folder with the cluster's status. A warden changes over
// before any of its nodes does, so they speak for it.
func (f Folder) Progress(status *client.Status, now time.Time) (*Progress, error) {
	authority, err := f.authority()
	if err != nil {
		return nil, err
	}
	layout, _, err := f.anyLayout()
	if err != nil {
		return nil, err
	}
	series := authority.Trust().Series
	p := &Progress{Series: series.Newest, Retired: series.Oldest == series.Newest}
	for _, cell := range layout.Cells {
		for _, n := range cell.Nodes {
			seen := nodeIn(status, cell.Name, n.ID)
			if seen.KeySeries < p.Series {
				p.OldKeys = append(p.OldKeys, cell.Name+"/"+n.ID)
			}
			if seen.OldestSeries < p.Series {
				p.Lenient = append(p.Lenient, cell.Name+"/"+n.ID)
			}
		}
	}
	if len(authority.Trust().Authorities) > 1 {
		p.OldClients, err = f.oldClients(authority, now)
	}
	return p, err
}

// nodeIn returns what is freshly known of a node, which may be nothing.
func nodeIn(status *client.Status, cell, id string) client.Node {
	for _, c := range status.Cells {
		if i := slices.IndexFunc(c.Nodes, func(n client.Node) bool { return n.ID == id }); i >= 0 && c.Name == cell && !c.Stale {
			return c.Nodes[i]
		}
	}
	return client.Node{}
}

func (f Folder) oldClients(authority *pki.Authority, now time.Time) (names []string, err error) {
	issued, err := f.Issued()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	outgoing, renewed := authority.Trust().Authorities[1], map[string]bool{}
	for _, certificate := range issued {
		switch name := certificate.Subject.CommonName; {
		case now.After(certificate.NotAfter):
		case authority.Signed(certificate):
			renewed[name] = true
		case certificate.CheckSignatureFrom(outgoing) == nil:
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return renewed[name] }), nil
}

// Package deploy turns a layout into the files that machines and clients need.
//
// A deployment's folder holds:
//
//	authority.pem        the cluster's authority, which no machine needs
//	layout.toml          where everything runs
//	client.toml, admin/  an administrator's configuration and key
//	edits                the names of the edits that its settings descend from
//	change.json          the moves of an Apply that has not ended
//	recovered/CELL       the time of a cell's last recovery, if it has had one
//	may-begin/CELL       a new cell's permit to begin
//	founded/CELL         the note that takes its place once the cell is seen to have begun
//	latest-life/CELL     left by `begin`, so that the cell starts a new life
//	machines/NAME/       all that one machine needs:
//	  layout.toml
//	  edits
//	  deputy.pem           the authority for its own nodes
//	  ledgerline.service   its systemd unit
//	  may-begin/CELL
//	  founded/CELL
//	  recovered/CELL
//	  latest-life/CELL
package deploy

import (
	"cmp"
	_ "embed"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/warden"
)

const (
	layoutName    = orders.LayoutName
	authorityName = "authority.pem"
	unitName      = "ledgerline.service"
)

//go:embed ledgerline.service
var unit []byte

// Folder is the path of a deployment's folder.
type Folder string

func (f Folder) path(names ...string) string {
	return filepath.Join(string(f), filepath.Join(names...))
}

// Machine returns the path of one machine's folder.
func (f Folder) Machine(name string) string { return f.path("machines", name) }

// ClientConfig returns the path of the administrator's configuration.
func (f Folder) ClientConfig() string { return f.path(ClientConfigName) }

// Layout reads the layout that was last written.
func (f Folder) Layout() (*cluster.Layout, error) { return cluster.Read(f.path(layoutName)) }

// Write signs a layout, and writes every file for it. It keeps the authority and the
// administrator's key, and makes an authority only in a folder that has no cluster yet.
func (f Folder) Write(layout *cluster.Layout) error {
	err := f.CheckIntact()
	if err != nil {
		return err
	}
	authority, err := pki.OpenAuthority(f.path(authorityName))
	if err != nil {
		return err
	}
	err = cmp.Or(f.permitNewCells(layout), f.noteEdit(layout))
	if err != nil {
		return err
	}
	layout.Sign(authority)
	// The layout goes first, so that no machine can hold a later one.
	if err := layout.Write(f.path(layoutName)); err != nil {
		return err
	}
	for _, m := range layout.Machines {
		delivery, err := f.deliveryFor(authority, layout, m)
		if err != nil {
			return err
		}
		dir := f.Machine(m.Name)
		err = errors.Join(delivery.Write(dir), os.WriteFile(filepath.Join(dir, unitName), unit, 0o644))
		if err != nil {
			return err
		}
	}
	err = f.passOnRecoveries(layout)
	if err != nil {
		return err
	}
	return WriteClientConfig(string(f), layout, authority)
}

func (f Folder) deliveryFor(authority *pki.Authority, layout *cluster.Layout, m cluster.Machine) (*orders.Delivery, error) {
	deputy, err := authority.IssueDeputy(m.Name, layout.Identities(m))
	d := &orders.Delivery{Layout: string(layout.Text()), Deputy: deputy, Recoveries: map[string]uint64{}, Beginnings: map[string]warden.Beginning{}}
	edits := orders.EditsIn(string(f))
	d.Edits = &edits
	for _, cell := range layout.Cells {
		d.Beginnings[cell.Name] = warden.BeginningIn(string(f), cell.Name)
		if err == nil {
			d.Recoveries[cell.Name], err = warden.LastRecovery(string(f), cell.Name)
		}
	}
	return d, err
}

// NoteRecovery notes a cell's recovery in every machine's folder, so that one which is set up anew knows of it.
func (f Folder) NoteRecovery(layout *cluster.Layout, cell string, recoveredAt uint64) error {
	err := warden.NoteRecovery(string(f), cell, recoveredAt)
	if err != nil {
		return err
	}
	return f.passOnRecoveries(layout)
}

func (f Folder) passOnRecoveries(layout *cluster.Layout) error {
	for _, cell := range layout.Cells {
		recoveredAt, err := warden.LastRecovery(string(f), cell.Name)
		for _, m := range layout.Machines {
			err = errors.Join(err, warden.NoteRecovery(f.Machine(m.Name), cell.Name, recoveredAt))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IsWritten reports whether every machine's folder is that of a layout.
func (f Folder) IsWritten(layout *cluster.Layout) bool {
	return !slices.ContainsFunc(layout.Machines, func(m cluster.Machine) bool {
		written, err := orders.Read(f.Machine(m.Name))
		return err != nil || written.Layout.Serial != layout.Serial
	})
}

// LocalOrders are those of `up`, in whose folder only the authority and the secret may change.
func (f Folder) LocalOrders(layout *cluster.Layout, authority *pki.Authority) *orders.Orders {
	return &orders.Orders{Dir: string(f), Layout: layout, Machine: layout.Machines[0], Deputy: authority, Reread: func() (*orders.Orders, error) {
		latest, err := f.authority()
		next := *layout
		if written, err := cluster.Read(f.path(LocalLayoutName)); err == nil {
			next.Secret = cmp.Or(written.Secret, next.Secret)
		}
		return f.LocalOrders(&next, latest), err
	}}
}

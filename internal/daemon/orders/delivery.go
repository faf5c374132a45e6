package orders

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/warden"
)

// deliveryName holds a whole Delivery while its files are being written, since a warden cannot start on half of them.
const deliveryName = "delivery.json"

// Delivery is what a machine's folder gets from `deploy`.
type Delivery struct {
	Layout string
	Deputy *pki.Credentials
	// Edits is nil from a `deploy` of 0.7.0, which leaves the folder's as they are.
	Edits *warden.Edits
	// Recoveries has the time of each cell's last recovery, or 0.
	Recoveries map[string]uint64
	// Beginnings says of each cell whether it has begun, or may.
	Beginnings map[string]warden.Beginning
}

func (d *Delivery) orders(dir string) (*Orders, error) {
	layout, err := cluster.Parse(d.Layout)
	if err != nil {
		return nil, err
	}
	if d.Deputy == nil {
		return nil, errors.New("the folder has no deputy")
	}
	return assemble(dir, layout, d.Deputy.AsAuthority())
}

// accept writes a delivery that may follow both the orders in use and those in the folder.
func (d *Delivery) accept(present *Orders, w *warden.Warden) error {
	next, err := d.orders(present.Dir)
	if err != nil {
		return err
	}
	if !next.Layout.IsSigned(present.Deputy.Trust()) {
		return errors.New("the cluster's authority did not sign the layout")
	}
	written, err := present.Reread()
	if err == nil && written.checkFollows(present, w) == nil {
		present = written
	}
	err = next.checkFollows(present, w)
	if err != nil {
		return err
	}
	return d.Write(present.Dir)
}

// Write puts the delivery in a machine's folder. Wherever it is interrupted, Read finds the old orders or the new.
func (d *Delivery) Write(dir string) error {
	err := os.MkdirAll(dir, 0o700)
	for cell, beginning := range d.Beginnings {
		err = errors.Join(err, beginning.Write(dir, cell))
	}
	if err != nil {
		return err
	}
	for cell, recoveredAt := range d.Recoveries {
		noted, _ := warden.LastRecovery(dir, cell) // a damaged note is replaced
		err := warden.NoteRecovery(dir, cell, max(noted, recoveredAt))
		if err != nil {
			return err
		}
	}
	whole, err := json.Marshal(d)
	if err == nil {
		err = pki.WritePrivate(filepath.Join(dir, deliveryName), whole)
	}
	if err == nil {
		err = d.Deputy.Write(filepath.Join(dir, DeputyName))
	}
	if err == nil {
		err = disk.Replace(osdisk.Dir(dir), LayoutName, []byte(d.Layout))
	}
	if err == nil && d.Edits != nil {
		err = WriteEdits(dir, *d.Edits)
	}
	if err != nil {
		return err
	}
	return os.Remove(filepath.Join(dir, deliveryName))
}

// readInterrupted returns the orders that were being written to a folder, or nil.
func readInterrupted(dir string) *Orders {
	var d Delivery
	whole, _ := os.ReadFile(filepath.Join(dir, deliveryName))
	if json.Unmarshal(whole, &d) != nil {
		return nil
	}
	o, _ := d.orders(dir)
	return o
}

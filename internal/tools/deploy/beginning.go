package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/warden"
)

// permitNewCells must come before the layout is written, since that makes them old.
func (f Folder) permitNewCells(layout *cluster.Layout) error {
	written, err := f.Layout()
	if errors.Is(err, fs.ErrNotExist) {
		written, err = new(cluster.Layout), nil
	}
	for _, cell := range layout.Cells {
		if err == nil && written.Cell(cell.Name) == nil {
			err = warden.Beginning{PermittedUntil: time.Now().Add(warden.PermitLasts)}.Write(string(f), cell.Name)
		}
	}
	return err
}

// AwaitsBeginning reports whether this is a deployment's folder that would let some cell begin.
func (f Folder) AwaitsBeginning() bool {
	cells, _ := osdisk.Dir(f).List(warden.PermitsDir)
	for _, cell := range cells {
		if time.Now().Before(warden.PermittedUntil(string(f), cell)) {
			return f.has("machines")
		}
	}
	return false
}

// NoteFounding notes that a cell has begun, so that no machine which is set up anew begins it again.
func (f Folder) NoteFounding(cell string) error {
	if warden.BeginningIn(string(f), cell) == (warden.Beginning{Founded: true}) {
		return nil
	}
	return f.inAllOrders(func(dir string) error { return warden.NoteFounding(dir, cell) })
}

// Begin takes an operator's word that a cell may begin empty. The folder is a deployment's, a machine's or that of `up`.
func (f Folder) Begin(cell string) (until time.Time, err error) {
	layout, err := f.Layout()
	if errors.Is(err, fs.ErrNotExist) {
		layout, err = cluster.Read(f.path(LocalLayoutName))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return until, fmt.Errorf("%s holds no layout: name a machine's folder, or one that `deploy` or `up` wrote", f)
	}
	if err != nil {
		return until, err
	}
	if layout.Cell(cell) == nil {
		return until, fmt.Errorf("the cluster of %s has no cell %q", f, cell)
	}
	unlock, err := f.Lock()
	if err != nil {
		return until, err
	}
	defer unlock()
	if cell == layout.Cells[0].Name {
		err = f.checkFirstIsNew(cell)
		if err != nil {
			return until, err
		}
	}
	until = time.Now().Add(warden.PermitLasts)
	return until, f.inAllOrders(func(dir string) error { return warden.PermitAgain(dir, cell, until) })
}

// checkFirstIsNew demands a permit, however old, since only that shows that the folder would have noted a beginning.
// It also goes by the revocations, which only a running cluster takes, and by the machines' folders, on which wardens may run.
func (f Folder) checkFirstIsNew(cell string) error {
	hasBegun := f.has(revokedDir)
	err := f.inAllOrders(func(dir string) error {
		hasBegun = hasBegun || warden.BeginningIn(dir, cell).Founded
		return nil
	})
	switch {
	case hasBegun:
		return fmt.Errorf("%s has begun before: mount its disks, or run `ledgerline recover`. If its data is lost, %s", cell, warden.StartAnew)
	case warden.PermittedUntil(string(f), cell).IsZero():
		return fmt.Errorf("%s has no permit for %s, which may therefore have begun before: mount its disks, or run `ledgerline recover`. "+
			"If it has no data, %s", f, cell, warden.StartAnew)
	}
	return err
}

// inAllOrders takes the folder itself last, so that it shows whether all its machines' are done.
func (f Folder) inAllOrders(do func(dir string) error) error {
	machines, err := osdisk.Dir(f).List("machines")
	for _, machine := range machines {
		if Folder(f.Machine(machine)).has(layoutName) {
			err = errors.Join(err, do(f.Machine(machine)))
		}
	}
	if err != nil {
		return err
	}
	return do(string(f))
}

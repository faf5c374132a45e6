// Package orders reads the folder that `deploy` writes for one machine, and has
// the machine's warden follow it as it changes.
package orders

import (
	"context"
	"fmt"
	"path/filepath"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/warden"
)

// The files of a machine's folder.
const (
	LayoutName = "layout.toml"
	DeputyName = "deputy.pem"
)

// Orders are what a machine's folder tells its warden.
type Orders struct {
	// Dir is the folder that they are from.
	Dir     string
	Layout  *cluster.Layout
	Machine cluster.Machine
	// Deputy is the authority itself, if the machine is the whole cluster.
	Deputy *pki.Authority

	// Reread returns what the folder says now.
	Reread func() (*Orders, error)
}

// Read reads a machine's folder, and checks that its files belong together.
func Read(dir string) (*Orders, error) {
	o, err := readFiles(dir)
	if err != nil {
		o = readInterrupted(dir)
	}
	if o == nil {
		return nil, err
	}
	return o, nil
}

func readFiles(dir string) (*Orders, error) {
	layout, err := cluster.Read(filepath.Join(dir, LayoutName))
	if err != nil {
		return nil, err
	}
	deputy, err := pki.ReadAuthority(filepath.Join(dir, DeputyName))
	if err != nil {
		return nil, err
	}
	return assemble(dir, layout, deputy)
}

func assemble(dir string, layout *cluster.Layout, deputy *pki.Authority) (*Orders, error) {
	machine, ok := layout.Machine(deputy.Machine())
	if !ok {
		return nil, fmt.Errorf("the layout in %s has no machine %s", dir, deputy.Machine())
	}
	for _, n := range layout.Identities(machine) {
		if !deputy.Covers(n) {
			return nil, fmt.Errorf("%s and %s in %s were not written together: %s of %s is in only one", LayoutName, DeputyName, dir, n.ID, n.Cell)
		}
	}
	return &Orders{Dir: dir, Layout: layout, Machine: machine, Deputy: deputy, Reread: func() (*Orders, error) { return Read(dir) }}, nil
}

// Obey runs a warden until ctx ends, and has it follow the folder that the orders are from.
func (o *Orders) Obey(ctx context.Context, w *warden.Warden, programs warden.Programs, announcer *Announcer) error {
	err := w.CheckIdentity(ctx, o.Layout, o.Machine)
	if err == nil {
		err = w.CheckHasEveryCell(o.Layout)
	}
	if err != nil {
		return err
	}
	err = w.NoteFoundingsIn(o.Dir)
	if err != nil {
		fmt.Fprintln(announcer.Warnings, "warning:", err)
	}
	remote := newServer(w, o)
	if o.Layout.FirstPort != 0 {
		go remote.run(ctx, announcer.Warnings)
		go remote.askMissing(ctx)
	}
	go o.Watch(ctx, w, func(next *Orders, err error) {
		if err != nil {
			fmt.Fprintln(announcer.Warnings, "keeping the present layout and keys:", err)
			return
		}
		remote.orders.Store(next)
		w.Follow(ctx, next.Layout, next.Machine, next.Deputy)
	})
	announcer.cells = len(o.Layout.Cells)
	announcer.whole = map[string]bool{}
	return w.Run(ctx, o.Layout, o.Machine, programs, announcer.observe)
}

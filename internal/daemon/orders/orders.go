// Package orders reads the folder that `deploy` writes for one machine, and has
// the machine's warden follow it as it changes.
package orders

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/warden"
)

// The files of a machine's folder.
const (
	LayoutName = "layout.toml"
	DeputyName = "deputy.pem"
	editsName  = "edits"
)

// Orders are what a machine's folder tells its warden.
type Orders struct {
	// Dir is the folder that they are from.
	Dir     string
	Layout  *cluster.Layout
	Machine cluster.Machine
	// Deputy is the authority itself, if the machine is the whole cluster.
	Deputy *pki.Authority
	Edits  warden.Edits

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
	return &Orders{Dir: dir, Layout: layout, Machine: machine, Deputy: deputy, Edits: EditsIn(dir), Reread: func() (*Orders, error) { return Read(dir) }}, nil
}

// EditsIn returns those of a machine's or a deployment's folder.
func EditsIn(dir string) warden.Edits {
	text, _ := os.ReadFile(filepath.Join(dir, editsName)) // a folder of 0.7.0 has none
	return strings.Fields(string(text))
}

// WriteEdits makes the file even if it is empty, so that a folder which is copied over another brings its own.
func WriteEdits(dir string, edits warden.Edits) error {
	return disk.Replace(osdisk.Dir(dir), editsName, []byte(strings.Join(edits, "\n")))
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
	first := o.settled(w, announcer.Warnings)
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
		w.Follow(ctx, next.settled(w, announcer.Warnings), next.Machine, next.Deputy)
	})
	announcer.cells = len(o.Layout.Cells)
	announcer.whole = map[string]bool{}
	return w.Run(ctx, first, o.Machine, programs, announcer.observe)
}

// settled returns the layout to run. The folder is given the settings that were kept, so that it shows those in force.
func (o *Orders) settled(w *warden.Warden, warnings io.Writer) *cluster.Layout {
	layout := w.Settle(o.Layout, o.Edits)
	if layout != o.Layout {
		fmt.Fprintln(warnings, "warning: keeping the present settings, since a stale copy of the deployment's folder wrote this machine's: `ledgerline deploy --apply` catches up")
		_ = layout.Write(filepath.Join(o.Dir, LayoutName)) // they are kept either way
	}
	return layout
}

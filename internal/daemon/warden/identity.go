package warden

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/link"
	"ledgerline/internal/daemon/pki"
)

// Marking returns the authority whose certificates bear the mark of this start of the warden.
func (w *Warden) Marking(authority *pki.Authority) *pki.Authority { return authority.Marking(w.mark) }

// CheckIdentity refuses to be a machine of a layout if the data or the address shows that this is another.
func (w *Warden) CheckIdentity(ctx context.Context, layout *cluster.Layout, machine cluster.Machine) error {
	err := w.checkOwner(layout, machine)
	if err != nil {
		return err
	}
	return w.checkAddress(ctx, layout, machine)
}

// checkOwner goes by the keys. No node runs in the folder before it has one there, none is ever removed, and each shows who made it.
func (w *Warden) checkOwner(layout *cluster.Layout, machine cluster.Machine) error {
	names, err := fs.Glob(os.DirFS(w.dir), "keys/*/*.pem")
	if err != nil {
		return err
	}
	var foreign error
	for _, name := range names {
		key, err := pki.ReadCredentials(w.path(name))
		if err != nil {
			continue // keyOf reports that, if the node is to run here
		}
		maker, listed := layout.Machine(key.Certificate.Issuer.CommonName)
		switch {
		case !w.Authority().Trust().SameCluster(key.Trust):
			foreign = errOtherCluster(w.dir)
		case maker.Name == machine.Name:
			return nil // an earlier release may have left another's keys beside this one
		case listed && layout.WardenAddress(maker) != layout.WardenAddress(machine): // at one address, it is being renamed
			foreign = fmt.Errorf("%s has the data of machine %s, but the machine's folder is that of %s: "+
				"copy the right one, or give a new machine an empty data folder", w.dir, maker.Name, machine.Name)
		}
	}
	return foreign
}

func errOtherCluster(path string) error {
	return fmt.Errorf("%s belongs to another cluster: give this one a data folder of its own", path)
}

// twinPatience is how long a warden's start waits for an answer from its own address.
const twinPatience = time.Second

func (w *Warden) checkAddress(ctx context.Context, layout *cluster.Layout, machine cluster.Machine) error {
	address := layout.WardenAddress(machine)
	if address == "" {
		return nil
	}
	credentials, err := w.Authority().IssueNode(machine.Identity(layout.Cells[0].Name))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, twinPatience)
	defer cancel()
	shown := link.Knock(ctx, credentials, link.Address{ID: machine.Warden, Kind: node.Warden, HostPort: address})
	if shown == nil {
		return nil
	}
	return fmt.Errorf("the warden of machine %s already runs at %s: give this machine its own folder, or, if it replaces that one, "+
		"give it that address first", machine.Name, address)
}

package deploy

import (
	"errors"
	"fmt"
	"os"
	"path"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
)

// A rotation is to shut out the machines that have left. It cannot if one of them took the new keys along.

// holdersDir has a folder for each series, and in that a file for each machine that got it during its rotation.
// The file has the address at which it did, since another machine may take the name.
const holdersDir = "key-holders"

func holdersOf(series pki.Series) string { return path.Join(holdersDir, fmt.Sprint(series.Newest)) }

// noteHolder must come before the machine is sent the series.
func (f Folder) noteHolder(series pki.Series, machine, address string) error {
	name := path.Join(holdersOf(series), machine)
	if series.Oldest == series.Newest || f.has(name) {
		return nil
	}
	return disk.Replace(osdisk.Dir(f), name, []byte(address))
}

// checkHolders refuses to end a rotation whose keys a machine has that was removed since.
func (f Folder) checkHolders(series pki.Series) error {
	holders, err := osdisk.Dir(f).List(holdersOf(series))
	if err != nil || len(holders) == 0 || series.Oldest == series.Newest {
		return err
	}
	layout, err := f.Layout()
	if err != nil {
		return err
	}
	for _, machine := range holders {
		address, err := os.ReadFile(f.path(holdersOf(series), machine))
		if err != nil {
			return err
		}
		m, stays := layout.Machine(machine)
		if !stays || layout.WardenAddress(m) != string(address) {
			return errors.New("machine " + machine + " got the new keys before it was removed, or got another host: run `ledgerline cert rotate` again")
		}
	}
	return nil
}

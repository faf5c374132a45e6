package recovery

import (
	"bytes"
	"slices"
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/warden"
)

func TestALiarsCopyOfTheStateTakesBoundedMemory(t *testing.T) {
	p := newPast(t)
	machine := p.machine(t.TempDir())
	const version, emptyCertificate = 1, "\x12\x00"
	for id, count := range map[string]int{"e1": 1000, "e2": 3 << 20} {
		body := append([]byte{version}, bytes.Repeat([]byte(emptyCertificate), count)...)
		digest := wire.Hash(body)
		err := disk.Replace(osdisk.Dir(warden.DataDir(machine.Dir, p.cell.Name, id)), "monitor-state", slices.Concat(digest[:], body))
		if err != nil {
			t.Fatal(err)
		}
	}
	folders := Gather(machine).Folders
	if len(folders[0].Kept.GetMonitors()) != maxKeysTried || folders[1].Kept != nil || folders[1].Trouble == "" {
		t.Errorf("%d and %d certificates were kept", len(folders[0].Kept.GetMonitors()), len(folders[1].Kept.GetMonitors()))
	}
}

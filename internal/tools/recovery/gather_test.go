package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/warden"
)

// The files are spares, so that only their headers are read.
func TestTheCheckpointsOfALongAbsenceAreGathered(t *testing.T) {
	p := newPast(t)
	machine := p.machine(t.TempDir())
	dir := warden.DataDir(machine.Dir, p.cell.Name, "e1")
	log, err := wal.Open(osdisk.Dir(dir), "checkpoints", nil)
	if err != nil {
		t.Fatal(err)
	}
	certificate, _ := proto.Marshal(&wire.Certificate{Number: 7})
	_, err = log.Append([]byte("C"), wire.Number(7), certificate)
	spare := filepath.Join(dir, "spare")
	err = errors.Join(err, log.Write(), log.Close(), os.WriteFile(spare, nil, 0o600), os.Truncate(spare, 16<<20))
	for i := 0; i < 128<<30/(16<<20) && err == nil; i++ {
		err = os.Link(spare, filepath.Join(dir, "checkpoints", fmt.Sprint("spare-", i)))
	}
	if err != nil {
		t.Fatal(err)
	}
	f := Gather(machine).Folders[0]
	if len(f.Certificates) != 1 || f.Trouble != "" {
		t.Errorf("%d certificates were gathered: %s", len(f.Certificates), f.Trouble)
	}
}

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

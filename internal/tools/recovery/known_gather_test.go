//go:build known

package recovery

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/warden"
)

// No monitor has signed these rounds, and none follows from another. The same goes on up to maxGatheredBytes.
func TestALiarsJournalOfJunkTakesLittleMemory(t *testing.T) {
	const junkMiB = 64
	p := newPast(t)
	machine := p.machine(t.TempDir())
	journal, err := wal.Open(osdisk.Dir(warden.DataDir(machine.Dir, p.cell.Name, "e1")), "journal", nil)
	if err != nil {
		t.Fatal(err)
	}
	junk, err := proto.Marshal(&wire.JournalEntry{Number: 1, Round: make([]byte, 1<<20)})
	for i := 0; i < junkMiB && err == nil; i++ {
		_, err = journal.Append(junk)
	}
	err = errors.Join(err, journal.Write(), journal.Close())
	if err != nil {
		t.Fatal(err)
	}
	heldBytes := 0
	for _, entry := range Gather(machine).Folders[0].Rounds {
		heldBytes += len(entry.Round)
	}
	if heldBytes>>20 > junkMiB/2 {
		t.Errorf("a recovery holds %d MiB of the liar's junk", heldBytes>>20)
	}
}

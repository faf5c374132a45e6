package archive

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"ledgerline/client/walk"
	"ledgerline/meta"
)

func TestAnEmptyDirectoryGivesWayToNoEarlierEmptyOne(t *testing.T) {
	r := newRig(t)
	r.mkdir("/intake", 0o755)
	r.mkdir("/intake/drop", 0o777)
	r.removeTree("/intake/drop")
	r.mkdir("/intake/drop", 0o700)
	r.give("/intake/drop", 7, 7, 0o700)
	r.removeTree("/intake")
	must(r.undelete(Restoration{}, "/intake", ""))
	r.hasMode("/intake/drop", 0o700)
	r.failed(nil)
}

func TestANameOfAFileWithManyCostsNoPassOverItsRecords(t *testing.T) {
	const gap = 50
	b := &biography{steps: map[uint64]*trashed{}}
	for i := range int64(100) {
		b.steps[uint64(i)] = &trashed{Trashed: &meta.Trashed{Attr: meta.Attr{Version: uint64(i), Ctime: i}, Time: i + 1}}
	}
	all := b.steps
	missing := all[gap]
	delete(b.steps, gap)
	b.isRecordedUpTo(all[0], &all[1].Attr)
	b.steps = nil // a further pass would find nothing
	all[gap] = missing
	for from := range uint64(100) {
		for to := from + 1; to < 100; to++ {
			if got, want := b.isRecordedUpTo(all[from], &all[to].Attr), from >= gap || to <= gap; got != want {
				t.Fatalf("from %d to %d: %v", from, to, got)
			}
		}
	}
}

func TestTheInventoryHasTheSumOfAFileOfHoles(t *testing.T) {
	var out strings.Builder
	inventory := NewInventory(&out)
	const size = zeroStride + 5
	must(0, inventory.Write(Match{Entry: &walk.Entry{Name: "/f", Attr: meta.Attr{Type: meta.TypeFile, Size: size}}}))
	must(0, inventory.Flush())
	if !strings.Contains(out.String(), fmt.Sprintf(",%x,", sha256.Sum256(make([]byte, size)))) {
		t.Errorf("the inventory is %s", &out)
	}
}

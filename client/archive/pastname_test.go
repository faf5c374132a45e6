package archive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/client/walk"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// savedOften gives /d/f the sizes from 1 up, in two directories in turn, and under a period that is shortened on the way.
// It returns the time at which it had each size.
func (r *rig) savedOften(saves int) (had map[int]time.Time) {
	had = map[int]time.Time{}
	for size := 1; size <= saves; size++ {
		save := meta.Request{Op: meta.OpSetAttr, Path: "/d/f", Set: meta.SetContent, Size: uint64(size), Digest: meta.Digest{1}, Value: "tape:1"}
		switch size {
		case saves / 4:
			must(0, r.client.SetTrashPeriod(r.Context(), 24*time.Hour))
		case saves / 2:
			r.removeTree("/d")
			fallthrough
		case 1:
			r.send(meta.Request{Op: meta.OpMkdir, Path: "/d", Mode: 0o755})
			save.Op, save.Set, save.Mode = meta.OpCreate, 0, 0o644
		}
		had[size] = time.Unix(0, r.send(save).Attr.Ctime+1)
	}
	return had
}

func TestANameThatWasSavedOftenIsListedRestoredAndDroppedWithFewOfItsRecordsInMemory(t *testing.T) {
	const saves = 2400 // so that a stretch takes several replies
	r := newRig(t)
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "/", Set: meta.SetMode, Mode: 0o777})
	had := r.savedOften(saves)
	var want []uint64
	for size := range uint64(saves - 1) {
		want = append(want, size+1)
	}
	for _, top := range []string{"/", "/d/f"} {
		var sizes []uint64
		held := 0
		must(0, ListTrash(t.Context(), r.client, top, time.Time{}, r, func(e *walk.Entry, t *meta.Trashed) error {
			if t.Name == "f" {
				sizes, held = append(sizes, t.Attr.Size), len(pastOf(e).records)
			}
			return nil
		}))
		if !slices.Equal(sizes, want) || held > heldRecords {
			t.Errorf("with %d records in memory, %s lists the sizes %v", held, top, sizes)
		}
	}

	must(r.undelete(Restoration{}, "/d/f", "/last"))
	r.equal("the last save but one", r.lstat("/last").Size, uint64(saves-1))
	for _, size := range []int{1, 300, 900, 2000} {
		to := fmt.Sprint("/at-", size)
		must(r.undelete(Restoration{Since: had[size]}, "/d/f", to))
		r.equal(to, r.lstat(to).Size, uint64(size))
	}
	r.failed(nil)

	r.equal("the count", must(r.drop("/d", func(t *meta.Trashed) bool { return t.Attr.Size != 700 })), saves-2)
	r.equal("what stays", r.trash("/d"), []string{"/d/f root", "/d root"})
}

func TestAUserIsShownEachSaveOfHerFile(t *testing.T) {
	r := newRig(t)
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "/", Set: meta.SetMode, Mode: 0o777})
	r.become(gatewaytest.User)
	r.send(meta.Request{Op: meta.OpMkdir, Path: "/d", Mode: 0o755})
	r.send(meta.Request{Op: meta.OpCreate, Path: "/d/f", Mode: 0o644, Size: 1, Digest: meta.Digest{1}})
	for size := range uint64(3 * heldRecords) {
		r.send(meta.Request{Op: meta.OpSetAttr, Path: "/d/f", Set: meta.SetContent, Size: 2 + size, Digest: meta.Digest{1}})
	}
	r.removeTree("/d")
	r.equal("the listing", r.trash("/d"), append(slices.Repeat([]string{"/d/f ada"}, 3*heldRecords+1), "/d ada"))
}

package archive

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"ledgerline/blob"
)

// moveStore leaves r.store as the former one.
func (r *rig) moveStore() {
	copied := r.TempDir()
	must(0, os.CopyFS(copied, os.DirFS(r.where)))
	must(0, blob.Assign(r.Context(), r.client, copied, blob.RequireContents))
	r.where = copied
}

func TestWhatWasReadInAFormerStoreDoesNotCount(t *testing.T) {
	r := newRig(t)
	r.shell("echo f > f")
	r.put("f", "/f")
	_, _, err := r.verify(Verification{Listed: func([]byte, string) error {
		r.moveStore()
		return nil
	}}, "/")
	if !errors.Is(err, blob.ErrWrongStore) {
		t.Errorf("a run across the move gave %v", err)
	}
	r.damage("/f")
	r.store = must(blob.Open(t.Context(), r.client, ""))
	if _, result, err := r.verify(Verification{Resume: true}, "/"); err != nil || result.Bad != 1 {
		t.Errorf("the resumed run gave %+v, %v", result, err)
	}
}

func TestAScheduleFollowsTheStore(t *testing.T) {
	r := newRig(t)
	r.shell("echo f > f")
	r.put("f", "/f")
	r.moveStore()
	r.damage("/f")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	how := Verification{Store: r.store, Every: time.Second, Found: func(Finding) error { return nil }}
	how.Reopen = func(ctx context.Context) (*blob.Store, error) { return blob.Open(ctx, r.client, "") }
	must(0, Watch(ctx, r.client, how, "/", r, func(result Result, err error) error {
		stop()
		if err != nil || result.Bad != 1 {
			t.Errorf("the run gave %+v, %v", result, err)
		}
		return nil
	}))
}

func TestAPointInAFormerStoreIsNotResumed(t *testing.T) {
	r := newRigWithTree(t)
	r.stopVerify("/t", 4)
	r.moveStore()
	r.damage("/t/a/1")
	r.store = must(blob.Open(t.Context(), r.client, ""))
	found, _, err := r.verify(Verification{Resume: true}, "/t")
	r.equal("the next run", []any{found, err}, []any{[]string{"damaged /t/a/1"}, nil})
}

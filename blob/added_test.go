package blob_test

import (
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestAnAddedCellTakesNoSaveIntoAFormerStore(t *testing.T) {
	where, ctx := t.TempDir(), t.Context()
	a := newArchive(t, where)
	must(0, a.assign(copyOfStore(t, where)))
	a.cell.Grow(1)
	admin := a.dial(gatewaytest.Admin)
	must(must(admin.OpenSession(ctx, time.Minute)).MakeVolume(ctx, "v", 0o755, "cell-1"))
	gatewaytest.Eventually(t, "the client to know the new cell", func() bool {
		_, err := a.client.Stat(ctx, "v")
		return err == nil && len(a.client.Cells()) == 2
	})
	former := a.Store
	a.Store = must(blob.Open(ctx, a.client, ""))
	file := a.write("v/f", "text")
	_, err := former.Put(ctx, file, strings.NewReader("late"), 4)
	a.fails(err, blob.ErrWrongStore, "saving into the former store")
}

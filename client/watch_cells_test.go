package client_test

import (
	"fmt"
	"testing"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestACursorGivesNoChangesOfAnotherCellThatHasLeapt(t *testing.T) {
	cells, _ := threeCells(t)
	cells[1].Recover(cells[1].CopyWithLeap(1 << 38))
	expectNoChangesOfAnotherCell(t, cells)
}

func TestEachCellThatHasLeaptResumesItsOwnCursorsAndNoOthers(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(2)
	for i, cell := range cells {
		cell.Recover(cell.CopyWithLeap(uint64(3-i) << 38))
	}
	u, ctx := join(t, cells[0], gatewaytest.Admin, ample), t.Context()
	var watchers []*client.Watcher
	for i := range cells {
		must(u.MakeVolume(ctx, fmt.Sprint("/", i), 0o755, fmt.Sprint("cell-", i)))
	}
	for i := range cells {
		watchers = append(watchers, must(u.client.Watch(ctx, fmt.Sprint("/", i), 0)))
		for n := range 100 {
			must(u.Create(ctx, fmt.Sprint("/", i, "/", n), 0o644, client.Content{}))
		}
	}
	for i, own := range watchers {
		path, program := fmt.Sprint("/", i), byGRPC(t, cells, i, gatewaytest.Admin)
		for j, other := range watchers {
			want := meta.CursorExpired
			if i == j {
				want = meta.OK
			}
			_, err := must(u.client.Watch(ctx, path, other.Cursor())).Next(ctx)
			expect(t, err, want)
			_, err = u.client.Resume(own.Directory(), other.Cursor()).Next(ctx) // which is how release 0.6.0 reads by a path too
			expect(t, err, want)
			expect(t, codeIn(program.Changes(ctx, &api.ChangesRequest{Path: path, Cursor: other.Cursor()})), want)
			expect(t, codeIn(must(program.Watch(ctx, &api.ChangesRequest{Path: path, Cursor: other.Cursor()})).Recv()), want)
		}

		// Release 0.6.0 gave the same position a cursor that other cells can have.
		old := meta.NearCursor(i, meta.LocalCursor(i, own.Cursor()))
		_, err := must(u.client.Watch(ctx, path, old)).Next(ctx)
		expect(t, err, meta.CursorExpired)
		expect(t, codeIn(program.Changes(ctx, &api.ChangesRequest{Path: path, Cursor: old})), meta.CursorExpired)
		expect(t, codeIn(must(program.Watch(ctx, &api.ChangesRequest{Path: path, Cursor: old})).Recv()), meta.CursorExpired)
		if event := must(u.client.Resume(own.Directory(), old).Next(ctx)); event.Path != "0" {
			t.Errorf("by its inode, the old cursor went on at %q", event.Path)
		}
	}
}

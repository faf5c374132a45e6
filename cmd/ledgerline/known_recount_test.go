//go:build known

package main

import (
	"testing"

	"ledgerline/meta"
)

func TestAFileThatIsOpenAndUnlinkedDuringARecountGivesNoRoom(t *testing.T) {
	r := newQuotaRig(t)
	r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.limit("/v")
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/kept", Size: 600})
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/unlinked", Size: 400})
	opened := must(r.session.Do(r.ctx, &meta.Request{Op: meta.OpOpen, Path: "v/unlinked", Access: meta.Read}))
	r.write(meta.Request{Op: meta.OpUnlink, Path: "v/unlinked"})
	err := r.recount("/v")
	if err != nil {
		t.Fatal(err)
	}
	r.write(meta.Request{Op: meta.OpClose, Handle: opened.Handle})
	usage := must(r.Do(r.ctx, &meta.Request{Op: meta.OpUsage, Path: "v"})).Usage
	if usage.Bytes != 600 {
		t.Errorf("the volume holds 600 bytes, and is charged for %d", usage.Bytes)
	}
}

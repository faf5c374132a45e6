package audit_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"ledgerline/blob"
	"ledgerline/client/archive"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// saveBeforeOpens makes d/f, and has an empty file take its name just before each of the next three opens.
func (r *rig) saveBeforeOpens(isKeptOpen bool) {
	r.do(r.operator, meta.Request{Op: meta.OpMkdir, Path: "d", Mode: 0o755})
	r.write("d/f", 0o644, "old")
	r.start()
	if isKeptOpen {
		r.do(r.operator, meta.Request{Op: meta.OpOpen, Path: "d/f", Access: meta.Read})
	}
	var saves atomic.Int32
	r.cells[0].BeforeEach(func(call *meta.Call) {
		if call.Op == meta.OpOpen && saves.Add(1) <= 3 {
			r.cells[0].Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpCreate, Path: "d/new", Mode: 0o644}})
			r.cells[0].Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "d/new", ToPath: "d/f"}})
		}
	})
}

func TestGetCopiesAFileThatIsSavedByARenameBeforeItsOpen(t *testing.T) {
	for name, c := range map[string]struct {
		remote, copied string
		isKeptOpen     bool
	}{"in a tree": {"d", "f", false}, "alone": {"d/f", "", false}, "still open": {"d", "f", true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.saveBeforeOpens(c.isKeptOpen)
			local := filepath.Join(t.TempDir(), "copy")
			retrieval := &archive.Retrieval{Client: r.user, Store: gatewaytest.Must(blob.Open(r.Context(), r.user, ""))}
			_, err := archive.Get(r.Context(), retrieval, c.remote, local, failures{})
			r.must(err)
			if contents, err := os.ReadFile(filepath.Join(local, c.copied)); err != nil || len(contents) != 0 {
				t.Errorf("the copy of the last file, which is empty, has %q, %v", contents, err)
			}
		})
	}
}

func TestAManifestSaysThatItLacksAFileSavedByARename(t *testing.T) {
	r := newRig(t, 1)
	r.saveBeforeOpens(false)
	var told []string
	result, err := archive.Verify(r.Context(), &archive.Verification{
		Session: r.ada, Store: gatewaytest.Must(blob.Open(r.Context(), r.user, "")),
		Found:  func(f archive.Finding) error { told = append(told, f.Path); return nil },
		Listed: func(_ []byte, name string) error { told = append(told, "/d/"+name); return nil },
	}, "d", failures{})
	if !slices.Contains(told, "/d/f") {
		t.Errorf("the run gives %+v, %v, and tells of %q", result, err, told)
	}
}

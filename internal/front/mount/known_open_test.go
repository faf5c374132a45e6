//go:build known

package mount

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// TestAFileThatIsRemovedDuringItsPauseTakesLocksAndAttributes is explained in journal/bugs/J94-two-needless-estales.md.
func TestAFileThatIsRemovedDuringItsPauseTakesLocksAndAttributes(t *testing.T) {
	r := newRig(t)
	file := r.open(r.mount().path("f"))
	must(file.WriteString("text"))
	r.interposeBefore(meta.OpOpen, meta.Request{Op: meta.OpUnlink, Path: "f"})
	r.ok(closeCopy(file))
	if locked, changed := flock(file, unix.LOCK_EX), file.Chmod(0o600); locked != nil || changed != nil {
		t.Errorf("an open file was refused: flock gave %v, and fchmod %v", locked, changed)
	}
}

// TestRenamesFoilNoSave is explained in journal/bugs/J59-what-one-user-can-block.md.
func TestRenamesFoilNoSave(t *testing.T) {
	r := newRig(t)
	file := r.openWith(r.mount().path("f"), os.O_WRONLY|os.O_CREATE)
	must(file.WriteString("text"))
	r.interposeBefore(meta.OpSetAttr, meta.Request{Op: meta.OpRename, Path: "f", ToPath: "g"}, meta.Request{Op: meta.OpRename, Path: "g", ToPath: "f"})
	if err := file.Sync(); err != nil {
		t.Errorf("renames made the save fail: %v", err)
	}
}

// interposeBefore has another client's requests come before each bundle that has an operation.
func (r *rig) interposeBefore(op meta.Op, requests ...meta.Request) {
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == op }) {
			for _, request := range requests {
				r.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: request})
			}
		}
		return gatewaytest.Answered
	})
}

package bolt

import (
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// The machine that closes the last handle neither saw the unlink nor inherited that handle.
func TestAnOrphanOpenedAgainIsDestroyedByItsLastClose(t *testing.T) {
	r := &directoryRig{T: t, store: openSmall(t, t.TempDir()), uncut: make(map[string]record.Change)}
	start := func() {
		var err error
		r.machine, err = r.store.Start(0, 0)
		must(t, err)
	}
	start()
	session := r.apply(meta.Request{Op: meta.OpOpenSession, TTL: 10_000}).Session
	inode := r.apply(meta.Request{Op: meta.OpCreate, Path: "f"}).Attr.Inode
	inherited := r.apply(meta.Request{Op: meta.OpOpen, Session: session, ID: 1, Path: "f"}).Handle
	r.apply(meta.Request{Op: meta.OpUnlink, Path: "f"})
	r.checkpoint()
	r.machine.Stop()

	start()
	defer r.machine.Stop()
	own := r.apply(meta.Request{Op: meta.OpOpen, Session: session, ID: 2, At: inode}).Handle
	for i, handle := range []uint64{inherited, own} {
		r.apply(meta.Request{Op: meta.OpClose, Session: session, ID: uint64(3 + i), Handle: handle})
		if destroyed := r.uncut[string(appendKey(nil, tableInode, inode, ""))].Deleted; destroyed != (handle == own) {
			t.Fatalf("after %d of 2 closes, destroyed is %v", i+1, destroyed)
		}
	}
}

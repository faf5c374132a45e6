package archive

import (
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestASaveJustBeforeTheRenameStays(t *testing.T) {
	r := newRig(t)
	r.shell("echo draft > old; echo deed > new")
	r.put("old", "/t/f")
	r.interpose(meta.OpRename, meta.Request{Op: meta.OpSetAttr, Path: "/t/f", Set: meta.SetSize})
	r.put("new", "/t/f")
	r.failed(map[string]error{"new": meta.Exists})
	r.equal("the size", r.lstat("/t/f").Size, uint64(0))
}

func TestPutTakesNoNameFromAWriterUnasked(t *testing.T) {
	for _, dir := range []string{"/t/", "/"} {
		cell := gatewaytest.Start(t, 1)
		cell.Grow(1)
		r := newRigOn(t, cell)
		r.shell("mkdir t; echo deed > t/f")
		r.put("t", dir)
		r.damage(dir + "f")
		open := r.send(meta.Request{Op: meta.OpOpen, Path: dir + "f", Access: meta.Write})
		r.put("t", dir)
		r.failed(map[string]error{"t/f": errBeingWritten})
		r.equal("the inode", r.lstat(dir+"f").Inode, open.Attr.Inode)
		r.send(meta.Request{Op: meta.OpClose, Handle: open.Handle})
		r.equal("copied", r.put("t", dir).Copied, uint64(1))
		r.failed(nil)
	}
}

func TestUndeleteTakesNoNameFromAWriter(t *testing.T) {
	r := newRig(t)
	r.shell("echo deed > f")
	r.put("f", "/t/f")
	r.removeTree("/t/f")
	open := r.send(meta.Request{Op: meta.OpCreate, Path: "/t/f", Mode: 0o600, Flags: meta.AndOpen, Access: meta.Write})
	must(r.undelete(Restoration{}, "/t/f", ""))
	r.failed(map[string]error{"/t/f": errBeingWritten})
	r.equal("the inode", r.lstat("/t/f").Inode, open.Attr.Inode)
}

package mount

import (
	"os"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

// unseen gives requests the number 0, as Linux does for callers outside the mount's PID namespace.
type unseen struct{ fuse.RawFileSystem }

func (u unseen) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	header.Pid = 0
	return u.RawFileSystem.Lookup(cancel, header, name, out)
}

func (u unseen) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	in.Pid = 0
	return u.RawFileSystem.Open(cancel, in, out)
}

func (u unseen) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	in.Pid = 0
	return u.RawFileSystem.Create(cancel, in, name, out)
}

func (u unseen) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	in.Pid = 0
	return u.RawFileSystem.SetAttr(cancel, in, out)
}

func (u unseen) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	in.Pid = 0
	return u.RawFileSystem.Rename(cancel, in, from, to)
}

// unseenWriters hides those who write and close too.
type unseenWriters struct{ unseen }

func (u unseenWriters) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	in.Pid = 0
	return u.RawFileSystem.Write(cancel, in, data)
}

func (u unseenWriters) Flush(cancel <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	in.Pid = 0
	return u.RawFileSystem.Flush(cancel, in)
}

// hideWriters keeps the mounts that are started after it from telling the close of a copy from the last.
func (r *rig) hideWriters() {
	r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem { return unseenWriters{unseen{served}} }
}

func TestAnUnseenCallerHasHerGroupsAndNoOthers(t *testing.T) {
	r := newRig(t)
	r.shell(r.mount(), 0, "mkdir ours ours/d theirs; echo plan | tee ours/f > secret; chgrp -R 500 ours; chgrp 600 theirs secret; chmod -R g+w,o= *", "")
	r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem { return unseen{served} }
	m := r.mount()
	r.shell(m, 1000, "cat ours/f > ours/g && mv ours/d . && chgrp 500 ours/g && chmod 2750 ours/g && stat -c '%g %a %s' ours/g", "500 2750 5")
	r.shell(m, 1000, "cat secret", denied)
	r.shell(m, 1000, "touch theirs/f", denied)
	r.shell(m, 1000, "chgrp 600 ours/g", "Operation not permitted")

	// Linux has checked nothing about a file that turns up as it is to be made.
	in := &fuse.CreateIn{InHeader: fuse.InHeader{NodeId: m.fs.inodeAt(m.path("ours")), Caller: fuse.Caller{Owner: fuse.Owner{Uid: 1000, Gid: 1000}}}}
	r.ok(r.session.Rename(t.Context(), "secret", "ours/secret", 0))
	if m.fs.Create(nil, in, "secret", new(fuse.CreateOut)) == fuse.OK {
		t.Error("she opened a file of another group")
	}
}

// The test plays the kernel, for two callers who are refused before either has tried again.
func TestEachUnseenReaderOpensAtTheSecondTry(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "the first"))
	for try, text := range []string{"second", "last"} {
		r.openWith(here.path("f"), os.O_RDONLY)
		var found [2]fuse.EntryOut
		for i := range found {
			here.fs.Lookup(nil, &fuse.InHeader{NodeId: meta.Root}, "f", &found[i])
		}
		r.ok(there.write("f", text))
		for _, entry := range found {
			var opened fuse.OpenOut
			status := here.fs.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: entry.NodeId}}, &opened)
			if status == fuse.OK {
				here.fs.Release(nil, &fuse.ReleaseIn{Fh: opened.Fh})
			} else if try > 0 {
				t.Errorf("a second try gave %v", status)
			}
		}
	}
}

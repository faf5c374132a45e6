package archive

import (
	"context"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

func TestPutGivesAnEmptyFileItsContents(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; cd t; touch plain linked private; ln linked twin")
	r.put("t", "/t")
	before := r.lstat("/t/plain").Inode
	r.shell("cd t; rm twin; echo deed | tee plain linked private; chmod 600 private; chmod 755 plain")
	must(0, unix.Setxattr(r.local("t/plain"), "user.shelf", []byte("7"), 0))
	r.put("t", "/t")
	r.failed(map[string]error{"t/linked": ErrTaken, "t/private": ErrTaken})
	now := r.lstat("/t/plain")
	r.equal("the file", []any{now.Inode, now.Mode, r.text("/t/plain")}, []any{before, uint32(0o755), "deed\n"})
	r.equal("its attribute", must(r.client.GetXattr(t.Context(), "/t/plain", "user.shelf")), "7")
	r.equal("the empty", r.find("/t", Query{}, "size", "0"), []string{"/t/linked", "/t/private", "/t/twin"})
}

// A mount that has the copy open saves to its inode.
func TestALinkedCopyKeepsItsInodeWhenOnlyItsAttributesChange(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/sub; echo deed > t/f; ln t/f t/sub/f; ln t/f outside")
	r.put("t", "/t")
	before := r.lstat("/t/f").Inode
	r.shell("chmod 600 t/f")
	r.put("t", "/t")
	r.failed(nil)
	for _, name := range []string{"/t/f", "/t/sub/f"} {
		r.equal(name, []any{r.lstat(name).Inode, r.lstat(name).Mode}, []any{before, uint32(0o600)})
	}
}

func TestPutGivesNoAttributesToWhatWasSavedMeanwhile(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; echo deed > t/f; chmod 600 t/f")
	r.put("t", "/t")
	r.shell("chmod 644 t/f")
	r.interpose(meta.OpSetAttr, meta.Request{Op: meta.OpSetAttr, Path: "/t/f", Set: meta.SetSize})
	r.put("t", "/t")
	r.failed(map[string]error{"t/f": meta.Exists})
	r.equal("the mode", r.lstat("/t/f").Mode, uint32(0o600))
}

func TestGetLeavesALinkedFileThatIsBeingWritten(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; echo deed > t/f; ln t/f t/twin")
	r.put("t", "/t")
	r.shell("chmod 600 t/f")
	writer := must(os.OpenFile(r.local("t/f"), os.O_WRONLY, 0))
	defer writer.Close()
	r.get("/t", "t")
	r.failed(map[string]error{"/t/f": ErrTaken, "/t/twin": ErrTaken})
}

func TestOnlyTheSameTreesPutFinishesAStoppedOnesDirectory(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/draft other; echo deed > t/draft/f; echo more > other/g")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	_, _ = Put(ctx, &Deposit{Session: r.session, Store: r.store}, r.local("t"), "/t", meddler{r, stop}) // it is stopped
	r.put("other", "/t")
	r.equal("after another tree", r.lstat("/t").Mode, uint32(0o1700))
	r.shell("mv t/draft t/final")
	r.put("t", "/t")
	r.equal("after the same", r.lstat("/t").Mode, uint32(0o755))
	r.failed(nil)
}

func TestACopyInItsOwnersPrivateGroupKeepsItsMode(t *testing.T) {
	r := newRig(t)
	r.shell("echo deed > f; chmod 664 f")
	must(r.session.Mkdir(t.Context(), "/open", 0o777))
	id := uint32(os.Getegid()) + 1
	r.become(meta.Caller{Name: "alone", User: meta.User{UID: id, GID: id}})
	r.put("f", "/open/f")
	r.equal("the mode", r.lstat("/open/f").Mode, uint32(0o664))
}

func TestAUsersLockedCopyMayHaveAnotherGroup(t *testing.T) {
	r := newRig(t)
	r.shell("echo deed > f")
	gid := uint32(os.Getegid())
	r.put("f", "/deeds/f")
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "/deeds/f", Set: meta.SetUID | meta.SetGID, UID: 1000, GID: gid + 1})
	must(r.session.Hold(t.Context(), "/deeds/f", "case"))
	r.become(meta.Caller{Name: "member", User: meta.User{UID: 1000, GID: gid}})
	r.put("f", "/deeds/f")
	r.failed(nil)
	r.shell("chmod 600 f")
	r.put("f", "/deeds/f")
	r.failed(map[string]error{"f": meta.Retained})
}

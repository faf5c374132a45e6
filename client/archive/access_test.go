package archive

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/blob"
	"ledgerline/meta"
)

func TestAFailedCopyLeavesASharedTargetItsMode(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; head -c 5000 /dev/urandom > t/large; mkdir -m 700 sealed; echo secret > sealed/secret")
	r.put("sealed", "/sealed")
	must(0, r.session.SetQuota(t.Context(), "/sealed", 0, 1000))
	r.put("t", "/sealed")
	r.failed(map[string]error{"t/large": meta.NoSpace})
	r.equal("put", r.lstat("/sealed").Mode, uint32(0o700))

	r.put("t", "/t")
	r.damage("/t/large")
	r.get("/t", "sealed")
	r.failed(map[string]error{"/t/large": blob.ErrCorrupt})
	r.equal("get", r.shell("stat -c %a sealed"), "700\n")
}

// aclWith returns one of mode 0755 that gives uid 3000 other rights.
func aclWith(allowed byte) []byte {
	acl := []byte{2, 0, 0, 0}
	for _, entry := range [][2]byte{{0x01, 7}, {0x02, allowed}, {0x04, 5}, {0x10, 5}, {0x20, 5}} {
		acl = append(acl, entry[0], 0, entry[1], 0, 3000&0xff, 3000>>8, 0, 0)
	}
	return acl
}

func TestADirectoryIsClosedWhileItIsFilled(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t back; echo record > t/f")
	must(0, unix.Setxattr(r.local("t"), aclXattr, aclWith(0), 0))
	must(r.session.Mkdir(t.Context(), "/old", 0o755))
	for _, dir := range []string{"/new", "/old"} {
		r.putWhile("t", dir, func() { r.equal(dir+" meanwhile", r.lstat(dir).Mode&0o77, uint32(0)) })
		r.equal(dir, r.lstat(dir).Mode, uint32(0o700))
	}
	r.getWhile("/new", "back", func() { r.equal("a folder meanwhile", r.shell("stat -c %a back"), "700\n") })
	r.failed(nil)
}

func TestATargetThatProvesToHoldOtherThingsGetsItsModeBack(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -m 700 t; mkdir -m 1777 shared; echo mine > t/f; echo ours > shared/f")
	r.put("t", "/t")
	r.put("shared", "/shared")
	r.put("t", "/shared")
	r.get("/t", "shared")
	r.failed(map[string]error{"t/f": ErrTaken, "/t/f": ErrTaken})
	r.equal("put", r.lstat("/shared").Mode, uint32(0o1777))
	r.equal("get", r.shell("stat -c %a shared"), "1777\n")
}

func TestACopyIsOpenToNoOtherGroup(t *testing.T) {
	r := newRig(t)
	r.shell("echo private > f; chmod 640 f")
	gid := uint32(os.Getegid())
	must(r.session.Mkdir(t.Context(), "/project", 0o777))
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "/project", Set: meta.SetGID | meta.SetMode, GID: gid + 1, Mode: 0o2777})
	r.become(meta.Caller{Name: "member", User: meta.User{UID: 1000, GID: gid}})
	r.put("f", "/project/a")
	r.equal("in her own group", []uint32{r.lstat("/project/a").GID, r.lstat("/project/a").Mode}, []uint32{gid, 0o640})
	r.become(meta.Caller{Name: "outsider", User: meta.User{UID: 1000, GID: gid + 2}})
	r.put("f", "/project/b")
	r.equal("in another", r.lstat("/project/b").Mode, uint32(0o600))
	r.failed(nil)
}

func TestAFoldersDefaultACLOpensNoCopy(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t open; echo private > t/f; mkfifo t/pipe; chmod -R o= t")
	must(0, unix.Setxattr(r.local("open"), "system.posix_acl_default", aclWith(5), 0))
	r.put("t", "/t")
	r.get("/t", "open/t")
	for _, name := range []string{"open/t", "open/t/f", "open/t/pipe"} {
		_, err := unix.Getxattr(r.local(name), aclXattr, nil)
		r.equal(name+" has no ACL", errors.Is(err, unix.ENODATA), true)
	}
	r.failed(nil)
}

func TestSymlinksAndFIFOsKeepTheirAttributes(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give them extended attributes")
	}
	const name = "trusted.origin"
	r := newRig(t)
	r.makeVault(time.Hour)
	r.shell("mkdir t; ln -s nowhere t/link; mkfifo t/pipe; chmod 2750 t/pipe")
	for _, entry := range []string{"t/link", "t/pipe"} {
		must(0, unix.Lsetxattr(r.local(entry), name, []byte("kept"), 0))
	}
	for _, dir := range []string{"/plain", "/vault/t", "/removed"} {
		r.put("t", dir)
	}
	r.removeTree("/removed")
	must(r.undelete(Restoration{}, "/removed", ""))
	for _, dir := range []string{"/plain", "/vault/t", "/removed"} {
		r.get(dir, "back"+dir)
		for _, entry := range []string{"/link", "/pipe"} {
			value := make([]byte, 4)
			_, _ = unix.Lgetxattr(r.local("back"+dir+entry), name, value) // the value tells
			r.equal(dir+entry, string(value), "kept")
		}
		r.equal(dir, r.shell("stat -c %a back"+dir+"/pipe"), "2750\n")
	}
	r.failed(nil)
}

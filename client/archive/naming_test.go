package archive

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// before acts once, just before the cell first executes an operation.
func (r *rig) before(op meta.Op, act func()) {
	act = sync.OnceFunc(act)
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == op }) {
			act()
		}
		return gatewaytest.Answered
	})
}

// interpose is before for another client's write.
func (r *rig) interpose(op meta.Op, write meta.Request) {
	r.before(op, func() { r.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: write}) })
}

// meddler is an Observer that acts while contents are being copied.
type meddler struct {
	*rig
	act func()
}

func (m meddler) AddBytes(uint64) { m.act() }

func (r *rig) getWhile(remote, local string, act func()) {
	must(Get(r.Context(), &Retrieval{Client: r.client, Store: r.store}, remote, r.local(local), meddler{r, sync.OnceFunc(act)}))
}

func (r *rig) putWhile(local, remote string, act func()) {
	must(Put(r.Context(), &Deposit{Session: r.session, Store: r.store}, r.local(local), remote, meddler{r, sync.OnceFunc(act)}))
}

func (r *rig) lstat(remote string) *meta.Attr { return must(r.client.Lstat(r.Context(), remote)) }

func TestUndeleteLeavesAFileThatWasMadeMeanwhile(t *testing.T) {
	for _, top := range []string{"/t/d", "/t/d/f"} {
		r := newRig(t)
		r.shell("echo old > f")
		r.put("f", "/t/d/f")
		r.removeTree("/t/d/f")
		// The trash has been read by the time that the name is looked up in order to be filled.
		hasRead, create := false, sync.OnceFunc(func() {
			r.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpCreate, Path: "/t/d/f", Mode: 0o600}})
		})
		r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
			for _, c := range calls {
				isLookUp := c.Op == meta.OpStat && c.Path == "f"
				if isLookUp && hasRead {
					create()
				}
				hasRead = hasRead || isLookUp || c.Op == meta.OpList
			}
			return gatewaytest.Answered
		})
		must(r.undelete(Restoration{}, top, ""))
		r.failed(map[string]error{"/t/d/f": meta.Exists})
		r.equal(top, r.text("/t/d/f"), "")
	}
}

func TestAnEmptyFileThatIsBeingWrittenKeepsItsName(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t back; echo old > t/f")
	r.put("t", "/t")
	writer := must(os.Create(r.local("back/f")))
	defer writer.Close()
	r.get("/t", "back")
	r.failed(map[string]error{"/t/f": ErrTaken})

	r.removeTree("/t/f")
	must(r.session.Mkdir(t.Context(), "/u", 0o755))
	open := r.send(meta.Request{Op: meta.OpCreate, Path: "/u/f", Mode: 0o600, Flags: meta.AndOpen, Access: meta.Write}).Attr.Inode
	must(r.undelete(Restoration{}, "/t/f", "/u/f"))
	r.put("t", "/u")
	r.failed(map[string]error{"/t/f": meta.Exists})
	r.equal("the inode", r.lstat("/u/f").Inode, open)
	r.equal("its contents", r.text("/u/f"), "old\n")
}

func TestTheEmptyFileOfAKilledRunIsReplaced(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; echo deed > t/f")
	r.put("t", "/t")
	for _, resume := range []func(){func() { must(r.undelete(Restoration{}, "/t", "")) }, func() { r.put("t", "/t") }} {
		r.removeTree("/t/f")
		r.send(meta.Request{Op: meta.OpCreate, Path: "/t/f", Mode: 0o1600})
		resume()
		r.equal("the file", r.text("/t/f"), "deed\n")
	}
	r.failed(nil)
}

func TestACopyLeavesWhatWasSavedAtItsTargetMeanwhile(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t free empty; echo deed > t/f; : > empty/f")
	r.put("t", "/t")
	for _, dir := range []string{"free", "empty"} {
		r.getWhile("/t", dir, func() { r.shell("echo work > " + dir + "/f") })
		r.failed(map[string]error{"/t/f": ErrTaken})
		r.equal(dir, r.shell("cd "+dir+"; ls -A; cat f"), "f\nwork\n")
	}
	for _, op := range []meta.Op{meta.OpClose, meta.OpRename} {
		dir := "/" + op.String()
		must(r.session.Mkdir(t.Context(), dir, 0o755))
		r.send(meta.Request{Op: meta.OpCreate, Path: dir + "/f", Mode: 0o1600})
		r.interpose(op, meta.Request{Op: meta.OpSetAttr, Path: dir + "/f", Set: meta.SetSize, Size: 99})
		r.put("t", dir)
		r.failed(map[string]error{"t/f": meta.Exists})
		r.equal(dir, r.find(dir, Query{}, "type", "f"), r.find(dir, Query{}, "size", "99"))
	}
}

func TestAFurtherNameGetsItsOwnContents(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; echo deed > t/a; ln t/a t/b; echo draft > new")
	names := strings.Fields(r.shell("ls -U t"))
	// The walk runs ahead of the copying, which waits for the directory. If it has not, the test only shows less.
	r.before(meta.OpMkdir, func() {
		time.Sleep(50 * time.Millisecond)
		must(0, os.Rename(r.local("new"), r.local("t/"+names[0])))
	})
	r.put("t", "/t")
	r.equal("the two", r.text("/t/"+names[0])+r.text("/t/"+names[1]), "draft\ndeed\n")
	r.failed(nil)
}

func TestAUserReplacesHerTopLevelFileInAnyCell(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	cell.Grow(1)
	r := newRigOn(t, cell)
	r.become(gatewaytest.User)
	r.shell("echo 1 > first; echo 2 > second; ln -s first link")
	must(r.session.MakeVolume(t.Context(), "/drafts", 0o755, "cell-1"))
	r.put("first", "/drafts/f")
	r.send(meta.Request{Op: meta.OpRename, Path: "/drafts/f", ToPath: "/f"})
	for _, name := range []string{"link", "second"} {
		r.put(name, "/f")
		r.failed(nil)
	}
	r.equal("entries", r.find("/", Query{}), []string{"/", "/drafts", "/f"})
	r.equal("the file", r.text("/f"), "2\n")
}

func TestNoDeviceOrDescriptorIsTakenForAFile(t *testing.T) {
	r := newRig(t)
	redirected := must(os.Create(r.local("out")))
	defer redirected.Close()
	r.shell(fmt.Sprint("echo deed > f; mkfifo pipe; ln -s pipe link; ln -s /proc/self/fd/", redirected.Fd(), " stdout"))
	r.put("f", "/f")
	for _, name := range []string{"link", "stdout", "pipe"} {
		r.put(name, "/f")
		r.equal("a put of "+name+" fails", r.failures[name] != nil, true)
		r.equal("after a put of "+name, r.lstat("/f").Type, meta.TypeFile)
		_, err := Get(t.Context(), &Retrieval{Client: r.client, Store: r.store}, "/f", r.local(name), r)
		r.equal("a get to "+name+" fails", err != nil, true)
	}
	r.equal("the targets", r.shell("stat -c %F link stdout pipe"), "symbolic link\nsymbolic link\nfifo\n")
}

func TestTwoGetsToOneTargetBothEndWithAWholeFile(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; echo deed > t/f")
	r.put("t", "/t")
	r.getWhile("/t", "back", func() { r.get("/t", "back") })
	r.failed(nil)
	r.sameTrees("t", "back")
}

func TestPutStoresAgainWhatTheStoreCannotGiveBack(t *testing.T) {
	for _, trustTimes := range []bool{false, true} {
		r := newRig(t)
		r.shell("mkdir t; cd t; for f in damaged missing external sound; do echo $f > $f; done; ln missing twin")
		r.put("t", "/t")
		putAgain := func() uint64 {
			return must(Put(t.Context(), &Deposit{Session: r.session, Store: r.store, TrustTimes: trustTimes}, r.local("t"), "/t", r)).Copied
		}
		blobName, _, _ := strings.Cut(r.lstat("/t/missing").Locator, "+")
		must(0, os.Remove(r.where+"/"+blobName))
		a := r.lstat("/t/external")
		r.send(meta.Request{Op: meta.OpSetAttr, Path: "/t/external", Set: meta.SetContent | meta.SetMtime, Size: a.Size, Digest: a.Digest, Mtime: a.Mtime, Value: "tape:7"})
		r.send(meta.Request{Op: meta.OpSetXattr, Path: "/t/external", Name: "user.shelf", Value: "7"})
		r.equal("the absent", putAgain(), uint64(3))
		r.equal("what only the copy had", must(r.client.GetXattr(t.Context(), "/t/external", "user.shelf")), "7")
		r.damage("/t/damaged")
		found, _, _ := r.verify(Verification{}, "/t")
		r.equal("findings", len(found), 1)
		r.equal("the damaged", putAgain(), uint64(1))
		r.get("/t", "back")
		r.failed(nil)
		r.sameTrees("t", "back")
	}
}

func TestPutNamesALockedFileWhoseContentsAreLost(t *testing.T) {
	r := newRig(t)
	r.shell("echo deed > f")
	r.put("f", "/f")
	must(r.session.Hold(t.Context(), "/f", "case"))
	r.damage("/f")
	r.put("f", "/f")
	r.failed(map[string]error{"f": meta.Retained})
}

func TestUndeleteBringsBackContentsThatAnExternalLocatorReplaced(t *testing.T) {
	r := newRig(t)
	r.shell("echo deed > f")
	r.put("f", "/f")
	must(r.session.SetContent(t.Context(), "/f", client.Content{Size: 5, Digest: r.lstat("/f").Digest, Locator: "tape:7"}))
	r.equal("copied", must(r.undelete(Restoration{}, "/f", "")).Copied, uint64(1))
	r.equal("the file", r.text("/f"), "deed\n")
}

func TestAPutOfOneNameChangesNoOther(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; cd t; echo deed > master; mkfifo pipe; chmod 400 *; ln master working; ln master third; ln pipe tube")
	r.put("t", "/t")
	r.shell("cd t; rm -f working tube; cp master working; mkfifo tube; chmod 666 working tube")
	r.put("t/working", "/t/working")
	r.put("t/tube", "/t/tube")
	r.equal("modes", []uint32{r.lstat("/t/master").Mode, r.lstat("/t/pipe").Mode}, []uint32{0o400, 0o400})
	r.shell("chmod 440 t/master") // which keeps its other name
	r.put("t", "/t")
	r.get("/t", "again")
	r.sameTrees("t", "again")
	r.failed(nil)
}

func TestAFileThatChangesThroughAMappingIsNotDeposited(t *testing.T) {
	const size = 4096
	r := newRig(t)
	file := must(os.Create(r.local("f")))
	defer file.Close()
	must(0, file.Truncate(size))
	mapping := must(unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	defer func() { must(0, unix.Munmap(mapping)) }()
	mapping[0] = 1
	r.putWhile("f", "/f", func() { mapping[0] = 2 })
	r.failed(map[string]error{"f": ErrChanged})
}

func TestAnInterruptedPutLeavesNoUnfinishedSymlinkOrFIFO(t *testing.T) {
	r := newRig(t)
	r.makeVault(time.Hour)
	r.shell("ln -s deed link; mkfifo pipe; touch -h -d @1 link pipe")
	for _, dir := range []string{"/vault", "/plain"} {
		for name, op := range map[string]meta.Op{"link": meta.OpSymlink, "pipe": meta.OpMknod} {
			ctx, interrupt := context.WithCancel(t.Context())
			r.before(op, interrupt)
			_, _ = Put(ctx, &Deposit{Session: r.session, Store: r.store}, r.local(name), dir+"/"+name, r) // it is interrupted
			interrupt()
			made, err := r.client.Lstat(t.Context(), dir+"/"+name)
			if err == nil && made.Mtime != 1e9 {
				t.Errorf("%s/%s has its name and not its attributes", dir, name)
			}
		}
	}
	r.equal("leftovers", r.find("/vault", Query{}, "name", PartialPrefix+"*"), []string(nil))
}

func TestAllOfAFilesManyNamesFollowItsNewCopy(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; : > t/f; for i in {1..60}; do ln t/f t/$i; done")
	for _, mode := range []string{"644", "600"} {
		r.shell("chmod " + mode + " t/f")
		r.put("t", "/t")
		r.get("/t", "back")
		r.failed(nil)
		r.sameTrees("t", "back")
	}
}

package archive

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// These files have their text as their locator, so they need no store.

func (r *rig) create(name, text string, mode uint32) {
	r.send(meta.Request{Op: meta.OpCreate, Path: name, Mode: mode, Size: 1, Digest: sha256.Sum256([]byte(text)), Value: text})
}

func saving(name, text string) meta.Request {
	return meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetContent, Size: 1, Digest: sha256.Sum256([]byte(text)), Value: text}
}

func (r *rig) mkdir(name string, mode uint32) { must(r.session.Mkdir(r.Context(), name, mode)) }

func (r *rig) ln(from, to string) { r.send(meta.Request{Op: meta.OpLink, Path: from, ToPath: to}) }

func (r *rig) give(name string, uid, gid, mode uint32) {
	r.send(meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetUID | meta.SetGID | meta.SetMode, UID: uid, GID: gid, Mode: mode})
}

// has demands a tree, as a line for each entry: its path, owner, mode, and for a file its links and text.
func (r *rig) has(top string, want ...string) {
	r.Helper()
	var got []string
	for name, a := range r.snapshot(top) {
		line := fmt.Sprintf("%s %d %o", name, a.UID, a.Mode)
		if a.Type == meta.TypeFile {
			line = fmt.Sprint(line, " ", a.Nlink, " ", a.Locator)
		}
		got = append(got, line)
	}
	slices.Sort(got)
	r.equal(top, got, want)
}

func TestAFileThatWasOverwrittenAndThenRemovedComesBackAsItWasAtTheTime(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o755)
	r.create("/t/f", "good", 0o644)
	r.create("/t/g", "good", 0o644)
	since := time.Now()
	r.send(saving("/t/f", "spoilt"))
	r.send(saving("/t/g", "spoilt"))
	must(0, r.session.Rename(t.Context(), "/t/g", "/t/h", 0))
	r.removeTree("/t")
	must(r.undelete(Restoration{Since: since}, "/t", ""))
	r.failed(nil)
	r.has("/t", "/t 0 755", "/t/f 0 644 1 good", "/t/h 0 644 1 good")
}

func TestATreeWhoseNameWasUsedAgainComesBackOrIsNamed(t *testing.T) {
	r := newRig(t)
	for top, reuse := range map[string]func(string){
		"/made":     func(top string) { r.mkdir(top, 0o777) },
		"/restored": func(top string) { must(r.undelete(Restoration{}, top+"/f", "")) },
		"/file":     func(top string) { r.create(top, "other", 0o644) },
	} {
		r.mkdir(top, 0o700)
		r.create(top+"/f", "f", 0o644)
		r.create(top+"/g", "g", 0o644)
		r.removeTree(top)
		reuse(top)
		r.removeTree(top)
		must(r.undelete(Restoration{}, top, ""))
		if top == "/file" {
			r.failed(map[string]error{"/file/f": meta.Exists, "/file/g": meta.Exists})
			top = "/beside"
			must(r.undelete(Restoration{}, "/file/", top))
		}
		r.failed(nil)
		r.has(top, top+" 0 700", top+"/f 0 644 1 f", top+"/g 0 644 1 g")
	}
}

func TestAnInodeGetsOneFormerStateByWhicheverNamesItWasOverwritten(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o755)
	r.mkdir("/private", 0o700)
	r.create("/t/a", "good", 0o644)
	r.create("/t/c", "good", 0o644)
	r.ln("/t/a", "/t/b")
	r.ln("/t/c", "/private/c")
	how := Restoration{Since: time.Now(), Replace: true}
	for _, name := range []string{"/t/b", "/t/a", "/private/c"} {
		r.send(saving(name, name))
	}
	for _, copied := range []uint64{2, 0} {
		r.equal("copied", must(r.undelete(how, "/t", "")).Copied, copied)
		r.failed(nil)
		r.has("/t", "/t 0 755", "/t/a 0 644 2 good", "/t/b 0 644 2 good", "/t/c 0 644 2 good")
	}
}

func TestLinksComeBackWithTheAttributesThatTheirFileHadLast(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o755)
	r.create("/t/a", "deed", 0o666)
	r.ln("/t/a", "/t/b")
	r.removeTree("/t/a")
	r.give("/t/b", 7, 7, 0o600)
	r.removeTree("/t")
	must(r.undelete(Restoration{}, "/t", ""))
	r.failed(nil)
	r.has("/t", "/t 0 755", "/t/a 7 600 2 deed", "/t/b 7 600 2 deed")
}

func TestARunThatIsKilledAtAnyStepIsResumedToTheSameTree(t *testing.T) {
	r := newRig(t)
	for _, suffix := range []string{"", "-copy"} {
		for bundles, wasKilled := 0, true; wasKilled; bundles++ {
			top := fmt.Sprint("/t", bundles, suffix)
			r.mkdir(top, 0o755)
			r.mkdir(top+"/d", 0o755)
			r.create(top+"/a", "deed", 0o640)
			r.ln(top+"/a", top+"/d/b")
			r.send(meta.Request{Op: meta.OpMknod, Path: top + "/p", Type: meta.TypeFIFO})
			r.give(top+"/p", 7, 7, 0o644)
			r.give(top+"/d", 7, 7, 0o550)
			r.removeTree(top)
			to := top + suffix
			wasKilled = r.killedUndelete(gatewaytest.Admin, Restoration{}, top, to, bundles)
			for range 2 {
				must(r.undelete(Restoration{}, top, to))
			}
			r.failed(nil)
			r.has(to, to+" 0 755", to+"/a 0 640 2 deed", to+"/d 7 550", to+"/d/b 0 640 2 deed", to+"/p 7 644")
		}
	}
}

func TestADirectoryAboveAFileComesBackWithAllItsAttributes(t *testing.T) {
	r := newRig(t)
	r.become(gatewaytest.User)
	r.mkdir("/d", 0o755)
	r.create("/d/f", "f", 0o644)
	r.ln("/d/f", "/d/a")
	r.send(meta.Request{Op: meta.OpSetXattr, Path: "/d", Name: "user.shelf", Value: "17"})
	r.removeTree("/d/f")
	r.removeTree("/d/a")
	r.give("/d", 1000, 1000, 0o555)
	r.removeTree("/d")
	must(r.undelete(Restoration{}, "/d/f", ""))
	r.has("/d", "/d 1000 555", "/d/f 1000 644 1 f")
	r.equal("its attributes", r.lstat("/d").Xattrs, uint32(1))
	must(r.undelete(Restoration{}, "/d", ""))
	r.has("/d", "/d 1000 555", "/d/a 1000 644 2 f", "/d/f 1000 644 2 f")
	r.failed(nil)
}

func TestAUsersReadOnlyDirectoriesStaySo(t *testing.T) {
	r := newRig(t)
	r.become(gatewaytest.User)
	for bundles, wasKilled := 0, true; wasKilled; bundles++ {
		top := fmt.Sprint("/t", bundles)
		r.mkdir(top, 0o755)
		r.mkdir(top+"/d", 0o755)
		r.create(top+"/d/f", "f", 0o644)
		r.removeTree(top + "/d/f")
		r.give(top, 1000, 1000, 0o555)
		r.give(top+"/d", 1000, 1000, 0o555)
		wasKilled = r.killedUndelete(gatewaytest.User, Restoration{}, top, "", bundles)
		if wasKilled {
			must(r.undelete(Restoration{}, top, ""))
		}
		r.failed(nil)
		r.has(top, top+" 1000 555", top+"/d 1000 555", top+"/d/f 1000 644 1 f")
	}
}

func TestAVolumeComesBackInItsCell(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	cell.Grow(1)
	r := newRigOn(t, cell)
	for _, name := range []string{"/a", "/b"} {
		must(r.session.MakeVolume(t.Context(), name, 0o755, "cell-1"))
	}
	r.create("/a/f", "f", 0o644)
	r.ln("/a/f", "/b/f")
	r.removeTree("/a")
	r.removeTree("/b/f")
	must(r.undelete(Restoration{}, "/", ""))
	r.failed(nil)
	r.has("/a", "/a 0 755", "/a/f 0 644 2 f")
}

func TestTheTrashOfAVolumeNeedsNoOtherCell(t *testing.T) {
	t.Parallel()
	cell := gatewaytest.Start(t, 1)
	cells := cell.Grow(1)
	r := newRigOn(t, cell)
	must(r.session.MakeVolume(t.Context(), "/v", 0o755, "cell-0"))
	r.create("/v/f", "f", 0o644)
	r.removeTree("/v")
	cells[len(cells)-1].Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.NoMajority })
	r.equal("the listing", r.trash("/v"), []string{"/v/f root", "/v root"})
	must(r.undelete(Restoration{}, "/v/f", ""))
	r.equal("the records dropped", must(r.drop("/v", anyRecord)), 2)
	r.failed(nil)
	r.has("/v", "/v 0 755", "/v/f 0 644 1 f")
}

func TestFormerContentsAreOpenToNobodyWhomTheyWereClosedTo(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o755)
	r.mkdir("/t/private", 0o700)
	r.create("/t/opened", "secret", 0o600)
	r.create("/t/private/moved", "secret", 0o644)
	r.create("/t/private/linked", "secret", 0o644)
	how := Restoration{Since: time.Now(), Replace: true}
	for _, name := range []string{"/t/opened", "/t/private/moved", "/t/private/linked"} {
		r.send(saving(name, "public"))
	}
	r.give("/t/opened", 0, 0, 0o644)
	held := r.send(meta.Request{Op: meta.OpOpen, Path: "/t/opened", Access: meta.Read}).Handle
	must(0, r.session.Rename(t.Context(), "/t/private/moved", "/t/moved", 0))
	r.ln("/t/private/linked", "/linked")
	must(r.undelete(how, "/t", ""))
	r.failed(map[string]error{"/t/moved": meta.AccessDenied, "/t/private/linked": meta.AccessDenied})
	r.has("/t", "/t 0 755", "/t/moved 0 644 1 public", "/t/opened 0 600 1 secret",
		"/t/private 0 700", "/t/private/linked 0 644 2 public", "/t/private/moved 0 644 1 secret")
	r.equal("what a reader has open", r.send(meta.Request{Op: meta.OpStat, Handle: held}).Attr.Locator, "public")
}

func TestAPrivateDirectorysFilesComeIntoNoOpenOne(t *testing.T) {
	r := newRig(t)
	r.mkdir("/open", 0o755)
	for _, dir := range []string{"/a", "/b"} {
		r.mkdir(dir, 0o700)
		r.create(dir+"/f", "secret", 0o644)
		r.removeTree(dir)
	}
	r.mkdir("/a", 0o755)
	must(r.undelete(Restoration{}, "/a", ""))
	must(r.undelete(Restoration{}, "/b", "/open"))
	r.failed(map[string]error{"/a/f": meta.Exists, "/b": meta.Exists})
	must(r.undelete(Restoration{}, "/a", "/open/a"))
	must(r.undelete(Restoration{}, "/a/f", "/open/g"))
	must(r.undelete(Restoration{}, "/b/f", "/b/f.old"))
	r.failed(nil)
	r.has("/a", "/a 0 755")
	r.has("/b", "/b 0 700", "/b/f.old 0 644 1 secret")
	r.has("/open", "/open 0 755", "/open/a 0 700", "/open/a/f 0 644 1 secret", "/open/g 0 600 1 secret")
}

func TestAUsersFileOfAGroupThatSheHasLeftIsOpenToNoOther(t *testing.T) {
	r := newRig(t)
	r.create("/f", "f", 0)
	r.give("/f", 1000, 7, 0o640)
	r.removeTree("/f")
	r.become(gatewaytest.User)
	must(r.undelete(Restoration{}, "/f", ""))
	r.has("/f", "/f 1000 600 1 f")
}

func TestAUserTakesNoOthersDirectory(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o1777)
	for name, mode := range map[string]uint32{"/t/shut": 0o700, "/t/open": 0o755, "/t/inbox": 0o777} {
		r.mkdir(name, mode)
	}
	for _, name := range []string{"/t/hers", "/t/inbox/hers"} {
		r.create(name, "f", 0)
		r.give(name, 1000, 1000, 0o644)
	}
	for _, name := range []string{"/t/shut", "/t/open", "/t/inbox", "/t/hers"} {
		r.removeTree(name)
	}
	r.become(gatewaytest.User)
	must(r.undelete(Restoration{}, "/t/inbox/hers", ""))
	r.failed(map[string]error{"/t/inbox": meta.NotPermitted})
	must(r.undelete(Restoration{}, "/t", ""))
	r.failed(map[string]error{"/t/inbox": meta.NotPermitted, "/t/shut": meta.AccessDenied})
	r.has("/t", "/t 0 1777", "/t/hers 1000 644 1 f")
}

func TestALiveDirectoryGetsNeitherAStrangersFilesNorOtherAttributes(t *testing.T) {
	r := newRig(t)
	for dir, uid := range map[string]uint32{"/vault": 0, "/strangers": 7, "/own": 0} {
		r.mkdir(dir, 0)
		r.give(dir, uid, uid, 0o777)
		r.create(dir+"/f", "old", 0o644)
		r.removeTree(dir)
	}
	r.makeVault(time.Hour)
	r.mkdir("/strangers", unfinishedDirectory)
	r.mkdir("/own", unfinishedDirectory)
	must(r.undelete(Restoration{}, "/", ""))
	r.failed(map[string]error{"/vault/f": meta.Exists, "/strangers/f": meta.Exists})
	r.equal("the vault's entries", r.lstat("/vault").Size, uint64(0))
	r.has("/strangers", "/strangers 0 1700")
	r.has("/own", "/own 0 1700", "/own/f 0 644 1 old")
}

func TestAPartialNameHidesNoContents(t *testing.T) {
	r := newRig(t)
	r.become(gatewaytest.User)
	r.mkdir("/t", 0o755)
	stolen, leftOver := "/t/"+partialName("f"), "/t/"+partialName("g")
	r.create("/t/f", "f", 0o644)
	r.create("/t/g", "g", 0o644)
	r.create(stolen, "work", 0o644)
	r.create(leftOver, "g", 0o644)
	r.send(meta.Request{Op: meta.OpCreate, Path: "/t/" + partialName("h"), Mode: unfinishedFile})
	r.removeTree("/t")
	listed := r.trash("/t")
	r.equal("the listing", []any{len(listed), slices.Contains(listed, stolen+" ada")}, []any{5, true})
	must(r.undelete(Restoration{}, "/t", ""))
	r.failed(nil)
	r.has("/t", "/t 1000 755", stolen+" 1000 644 1 work", "/t/f 1000 644 1 f", "/t/g 1000 644 1 g")
}

func TestAFileThatWasRemovedWhileOpenComesBackAsLastSaved(t *testing.T) {
	for _, caller := range []meta.Caller{gatewaytest.Admin, gatewaytest.User} {
		r := newRig(t)
		r.become(caller)
		r.create("/log", "first", 0o644)
		save := saving("", "synced")
		save.Handle = r.send(meta.Request{Op: meta.OpOpen, Path: "/log", Access: meta.Write}).Handle
		r.removeTree("/log")
		r.send(save)
		must(r.undelete(Restoration{}, "/log", "/open"))
		r.send(meta.Request{Op: meta.OpClose, Handle: save.Handle})
		must(r.undelete(Restoration{}, "/log", ""))
		r.failed(nil)
		r.equal(caller.Name, []string{r.lstat("/open").Locator, r.lstat("/log").Locator}, []string{"synced", "synced"})
	}
}

func TestWhoeverRemovesAnothersOpenFileGetsNoLaterContents(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o777)
	r.create("/t/f", "first", 0o644)
	save, holder := saving("", "secret"), r.session
	save.Op, save.Flags, save.Handle = meta.OpClose, meta.AndSet, r.send(meta.Request{Op: meta.OpOpen, Path: "/t/f", Access: meta.Write}).Handle
	r.become(gatewaytest.User)
	r.removeTree("/t/f")
	must(holder.Do(t.Context(), &save))
	must(r.undelete(Restoration{}, "/t/f", ""))
	r.failed(map[string]error{"/t/f": meta.NotFound})
	r.has("/t/f", "/t/f 1000 644 1 first")
}

func TestAPathIsFollowedThroughASymlinkToARemovedDirectory(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o755)
	r.mkdir("/d", 0o755)
	r.create("/d/f", "f", 0o644)
	r.send(meta.Request{Op: meta.OpSymlink, Path: "/t/link", Value: "../d"})
	r.removeTree("/d")
	must(r.undelete(Restoration{}, "/t/link/f", ""))
	r.has("/d", "/d 0 755", "/d/f 0 644 1 f")
}

func TestTwoRunsThatMeetBothSucceed(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o755)
	want := []string{"/t 0 755"}
	for i := range 10 {
		name := fmt.Sprint("/t/", i)
		r.create(name, "f", 0o644)
		r.ln(name, name+"b")
		want = append(want, name+" 0 644 2 f", name+"b 0 644 2 f")
	}
	for _, line := range want[1:] {
		r.removeTree(strings.Fields(line)[0])
	}
	// The first run's writes wait, so that the second finds all still missing.
	r.before(meta.OpCreate, func() { time.Sleep(50 * time.Millisecond) })
	var runs sync.WaitGroup
	for range 2 {
		runs.Go(func() { must(r.undelete(Restoration{}, "/t", "")) })
	}
	runs.Wait()
	r.failed(nil)
	r.has("/t", want...)
}

func TestARunOutlastsAnOutageThatLosesItsAnswers(t *testing.T) {
	for _, op := range []meta.Op{meta.OpMkdir, meta.OpCreate, meta.OpRename} {
		t.Run(op.String(), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.mkdir("/t", 0o755)
			r.create("/t/f", "f", 0o644)
			r.removeTree("/t")
			const patience = 4 * time.Second
			impatient := must(client.Dial(t.Context(), must(client.LoadConfig(r.cell.Config(gatewaytest.Admin))), client.Options{Patience: patience}))
			defer impatient.Close()
			how := &Restoration{Session: must(impatient.OpenSession(t.Context(), time.Hour))}
			var began time.Time
			r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
				if began.IsZero() && slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == op }) {
					began = time.Now()
					return gatewaytest.Doubted
				}
				if time.Since(began) < patience+time.Second {
					return gatewaytest.NoMajority
				}
				return gatewaytest.Answered
			})
			must(Undelete(t.Context(), how, "/t", "", r))
			r.failed(nil)
			r.has("/t", "/t 0 755", "/t/f 0 644 1 f")
		})
	}
}

func TestNoRequestOfAUserReadsAllOfOthersRecords(t *testing.T) {
	r := newRig(t)
	r.mkdir("/inbox", 0o1777)
	for i := range 1500 {
		for _, op := range []meta.Op{meta.OpCreate, meta.OpUnlink} {
			r.cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: op, Path: fmt.Sprint("inbox/", i, strings.Repeat("a", 240))}})
		}
	}
	r.become(gatewaytest.User)
	r.create("/inbox/z", "hers", 0o644)
	r.removeTree("/inbox/z")
	// A request that needs many reads is cut off here, as a real one is by the client's patience.
	reads := 0
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if !slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpTrash }) {
			return gatewaytest.Answered
		}
		reads++
		if reads%4 == 0 {
			return gatewaytest.Overloaded
		}
		return gatewaytest.Answered
	})
	r.equal("her listing", r.trash("/inbox"), []string{"/inbox/z ada"})
}

func emptying(name string) meta.Request {
	return meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetContent}
}

func TestTheTruncationThatBeginsAWritingIsNoFormerContents(t *testing.T) {
	r := newRig(t)
	r.create("/f", "good", 0o644)
	undo := func(wanted ...string) {
		for _, want := range wanted {
			must(r.undelete(Restoration{}, "/f", ""))
			r.has("/f", "/f 0 644 1 "+want)
		}
	}
	r.send(emptying("/f"))
	r.send(saving("/f", "bad"))
	undo("good", "bad", "good")
	r.send(emptying("/f"))
	undo("good", "", "good")
	r.failed(nil)
}

func TestANewFileIsNotCutDownToItsFirstPiece(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o755)
	write := func(name string, texts ...string) {
		r.send(meta.Request{Op: meta.OpCreate, Path: name, Mode: 0o644})
		for _, text := range texts {
			r.overwrite(name, text)
		}
	}
	write("/t/old", "1")
	since := time.Now()
	r.overwrite("/t/old", "12")
	write("/t/live", "1", "12", "123")
	write("/t/removed", "1", "12", "123")
	write("/t/spoilt", "1", "12", "123", "1bad", "1badly")
	write("/t/moved", "1", "12", "123")
	r.mkdir("/t/private", 0o700)
	must(0, r.session.Rename(t.Context(), "/t/moved", "/t/private/moved", 0))
	r.overwrite("/t/private/moved", "123 secret")
	r.removeTree("/t/private/moved")
	r.removeTree("/t/removed")
	must(r.undelete(Restoration{Since: since}, "/t", ""))
	r.equal("the removed one", r.text("/t/removed"), "123")
	for range 2 {
		must(r.undelete(Restoration{Since: since, Replace: true}, "/t", ""))
		for name, want := range map[string]string{"/t/old": "1", "/t/live": "123", "/t/removed": "123", "/t/spoilt": "123", "/t/moved": "12"} {
			r.equal(name, r.text(name), want)
		}
	}
	must(r.undelete(Restoration{Since: since}, "/t/live", ""))
	r.equal("the one that was named", r.text("/t/live"), "1")
	r.failed(nil)
}

func TestLinksInOnePrivateTreeBarNoFormerContents(t *testing.T) {
	r := newRig(t)
	r.mkdir("/home", 0o750)
	r.mkdir("/home/snapshot", 0o755)
	r.mkdir("/home/secret", 0o700)
	for name, link := range map[string]string{"/home/f": "/home/snapshot/f", "/home/secret/g": "/home/snapshot/g"} {
		r.create(name, "good", 0o644)
		r.send(saving(name, "bad"))
		r.ln(name, link)
		must(r.undelete(Restoration{}, name, ""))
	}
	r.failed(map[string]error{"/home/secret/g": errNowOpen})
	r.has("/home/snapshot", "/home/snapshot 0 755", "/home/snapshot/f 0 644 2 good", "/home/snapshot/g 0 644 2 bad")
}

func TestAUsersNewCopyWithAnOldAtimeLacksNoRecord(t *testing.T) {
	r := newRig(t)
	r.become(gatewaytest.User)
	r.mkdir("/t", 0o755)
	how := Restoration{Since: time.Now(), Replace: true}
	r.create("/t/new", "new", 0o644)
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "/t/new", Set: meta.SetAtime, Atime: 1})
	r.create("/t/f", "f", 0o644)
	r.removeTree("/t/f")
	must(r.undelete(how, "/t", ""))
	r.failed(nil)
}

func TestAFileThatWasEmptiedAfterItsRemovalComesBackAsItWasRemoved(t *testing.T) {
	r := newRig(t)
	r.create("/log", "good", 0o644)
	empty := emptying("")
	empty.Handle = r.send(meta.Request{Op: meta.OpOpen, Path: "/log", Access: meta.Write}).Handle
	r.removeTree("/log")
	r.send(empty)
	r.send(meta.Request{Op: meta.OpClose, Handle: empty.Handle})
	must(r.undelete(Restoration{}, "/log", ""))
	r.failed(nil)
	r.has("/log", "/log 0 644 1 good")
}

func TestAUsersNewLinkedCopyWithAnOldAtimeFailsNoUndelete(t *testing.T) {
	r := newRig(t)
	r.become(gatewaytest.User)
	r.mkdir("/t", 0o755)
	how := Restoration{Since: time.Now(), Replace: true}
	r.create("/t/new", "new", 0o644)
	r.send(meta.Request{Op: meta.OpLink, Path: "/t/new", ToPath: "/t/link"})
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "/t/new", Set: meta.SetAtime, Atime: 1})
	r.create("/t/f", "f", 0o644)
	r.removeTree("/t/f")
	if _, err := r.undelete(how, "/t", ""); len(r.failures) > 0 {
		t.Errorf("a new file was taken for an overwritten one: %v (%v)", r.failures, err)
	}
}

package archive

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func (r *rig) chmod(name string, mode uint32) {
	r.send(meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetMode, Mode: mode})
}

func (r *rig) mv(from, to string) { must(0, r.session.Rename(r.Context(), from, to, 0)) }

// asEither runs a test as the administrator and as a user.
func asEither(t *testing.T, test func(r *rig, caller meta.Caller)) {
	for _, caller := range []meta.Caller{gatewaytest.Admin, gatewaytest.User} {
		t.Run(caller.Name, func(t *testing.T) {
			r := newRig(t)
			r.become(caller)
			test(r, caller)
		})
	}
}

func (r *rig) hasMode(name string, mode uint32) {
	r.Helper()
	r.equal(name+"'s mode", fmt.Sprintf("%o", r.lstat(name).Mode), fmt.Sprintf("%o", mode))
}

func TestAFileStaysPrivateIfItsDirectoryWasOpenedAfterItsRemoval(t *testing.T) {
	asEither(t, func(r *rig, _ meta.Caller) {
		for top, open := range map[string]func(top string) (dir string){
			"/mode": func(top string) string {
				r.chmod(top, 0o755)
				return top + "/d"
			},
			"/moved": func(top string) string {
				r.mv(top+"/d", "/out")
				return "/out"
			},
			"/opened and removed": func(top string) string {
				r.chmod(top, 0o755)
				r.removeTree(top)
				return top + "/d"
			},
			"/moved and removed": func(top string) string {
				r.mv(top+"/d", "/gone")
				r.removeTree("/gone")
				return "/gone"
			},
		} {
			r.mkdir(top, 0o700)
			r.mkdir(top+"/d", 0o755)
			r.mkdir(top+"/d/sub", 0o755)
			r.create(top+"/d/secret", "secret", 0o644)
			r.create(top+"/d/stayed", "public", 0o644)
			r.create(top+"/d/own", "own", 0o600)
			for _, name := range []string{"secret", "sub", "own"} {
				r.removeTree(top + "/d/" + name)
			}
			dir := open(top)
			must(r.undelete(Restoration{}, dir+"/secret", "/copy of "+top[1:]))
			r.hasMode("/copy of "+top[1:], 0o600)
			r.warned(map[string]error{dir + "/secret": errNarrowed})
			must(r.undelete(Restoration{}, dir, ""))
			r.failed(map[string]error{dir + "/secret": errNameShows, dir + "/sub": errNameShows, dir + "/own": errNameShows})
			must(r.undelete(Restoration{}, dir+"/secret", ""))
			must(r.undelete(Restoration{}, dir+"/sub", ""))
			r.warned(map[string]error{dir + "/secret": errNarrowed, dir + "/sub": errNarrowed})
			r.equal("a second run's copies", must(r.undelete(Restoration{}, dir+"/secret", "")).Copied, uint64(0))
			for name, mode := range map[string]uint32{"": 0o755, "/secret": 0o600, "/sub": 0o700, "/stayed": 0o644} {
				r.hasMode(dir+name, mode)
			}
			r.failed(nil)
			r.warned(nil)
		}
	})
}

func TestANewOwnerOrGroupOrAnOpenedRootGetsNoOldFile(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	cell.Grow(1)
	r := newRigOn(t, cell)
	for top, open := range map[string]func(top string){
		"/owner": func(top string) { r.give(top, 7, 0, 0o750) },
		"/group": func(top string) { r.give(top, 0, 7, 0o750) },
		"/root":  func(string) { r.chmod("/", 0o755) },
	} {
		r.chmod("/", 0o700)
		must(r.session.MakeVolume(t.Context(), top, 0o750, "cell-1"))
		r.create(top+"/f", "secret", 0o644)
		r.removeTree(top + "/f")
		open(top)
		must(r.undelete(Restoration{}, top, ""))
		r.failed(map[string]error{top + "/f": errNameShows})
		must(r.undelete(Restoration{}, top+"/f", ""))
		r.hasMode(top+"/f", 0o600)
		r.warned(map[string]error{top + "/f": errNarrowed})
	}
	r.failed(nil)
}

func TestOrdinaryUseKeepsItsModes(t *testing.T) {
	asEither(t, func(r *rig, caller meta.Caller) {
		for bundles, wasKilled := 0, true; wasKilled; bundles++ {
			top := fmt.Sprint("/t", bundles)
			r.mkdir(top+"-old", 0o700)
			r.chmod(top+"-old", 0o775)
			r.mkdir(top+"-old/d", 0o755)
			for _, name := range []string{"/a", "/d/b", "/d/c"} {
				r.create(top+"-old"+name, name, 0o644)
			}
			r.removeTree(top + "-old/d")
			r.chmod(top+"-old", 0o555)
			r.chmod(top+"-old", 0o755)
			r.mv(top+"-old", top)
			r.removeTree(top)
			must(r.undelete(Restoration{}, top+"/d/b", ""))
			wasKilled = r.killedUndelete(caller, Restoration{}, top, "", bundles)
			must(r.undelete(Restoration{}, top, ""))
			r.removeTree(top)
			must(r.undelete(Restoration{}, top, ""))
			for name, mode := range map[string]uint32{"": 0o755, "/a": 0o644, "/d": 0o755, "/d/b": 0o644, "/d/c": 0o644} {
				r.hasMode(top+name, mode)
			}
			r.failed(nil)
			r.warned(nil)
		}
	})
}

func TestBehindItsOwnersGateAFileKeepsItsMode(t *testing.T) {
	asEither(t, func(r *rig, _ meta.Caller) {
		r.mkdir("/home", 0o700)
		for _, dir := range []string{"/home/d", "/d"} {
			r.mkdir(dir, 0o750)
			r.create(dir+"/f", "f", 0o644)
			r.removeTree(dir + "/f")
			r.chmod(dir, 0o755)
		}
		must(r.undelete(Restoration{}, "/home", ""))
		must(r.undelete(Restoration{}, "/d/f", "/home/copy"))
		r.hasMode("/home/d/f", 0o644)
		r.hasMode("/home/copy", 0o644)
		r.failed(nil)
		r.warned(nil)
	})
}

func TestACopyThatWasBackBeforeTheOpeningIsLeftAlone(t *testing.T) {
	r := newRig(t)
	r.mkdir("/t", 0o700)
	r.create("/t/f", "f", 0o644)
	how := Restoration{Since: time.Now(), Replace: true}
	r.removeTree("/t/f")
	must(r.undelete(how, "/t", ""))
	r.chmod("/t", 0o755)
	r.equal("the second run", must(r.undelete(how, "/t", "")), Totals{Unchanged: 1})
	r.hasMode("/t/f", 0o644)
	r.warned(nil)
}

func TestFormerContentsStayPrivateIfTheirDirectoryWasOpenedSince(t *testing.T) {
	asEither(t, func(r *rig, _ meta.Caller) {
		r.mkdir("/t", 0o755)
		r.mkdir("/t/d", 0o700)
		r.create("/t/d/f", "secret", 0o644)
		r.create("/t/d/moved", "secret", 0o644)
		how := Restoration{Since: time.Now(), Replace: true}
		r.send(saving("/t/d/f", "public"))
		r.send(saving("/t/d/moved", "public"))
		r.mv("/t/d/moved", "/t/moved")
		r.chmod("/t/d", 0o755)
		held := r.send(meta.Request{Op: meta.OpOpen, Path: "/t/d/f", Access: meta.Read}).Handle
		must(r.undelete(how, "/t", ""))
		r.failed(map[string]error{"/t/d/moved": errNameShows})
		must(r.undelete(how, "/t/d/moved", ""))
		r.warned(map[string]error{"/t/d/f": errNarrowed, "/t/d/moved": errNarrowed, "/t/moved": errNarrowed})
		for _, name := range []string{"/t/d/f", "/t/d/moved", "/t/moved"} {
			r.hasMode(name, 0o600)
			r.equal(name, r.lstat(name).Locator, "secret")
		}
		r.equal("what a reader has open", r.send(meta.Request{Op: meta.OpStat, Handle: held}).Attr.Locator, "public")
		r.equal("a second run's copies", must(r.undelete(how, "/t", "")).Copied, uint64(0))
		r.failed(nil)
	})
}

func TestOneLinkInAnOpenedDirectoryIsEnough(t *testing.T) {
	asEither(t, func(r *rig, _ meta.Caller) {
		r.mkdir("/t", 0o755)
		r.mkdir("/t/a", 0o750)
		r.mkdir("/t/b", 0o700)
		for _, name := range []string{"/removed", "/saved"} {
			r.create("/t/a"+name, "secret", 0o644)
			r.ln("/t/a"+name, "/t/b"+name)
		}
		r.removeTree("/t/a/removed")
		r.removeTree("/t/b/removed")
		r.send(saving("/t/a/saved", "public"))
		r.chmod("/t/b", 0o711) // which shows no name
		must(r.undelete(Restoration{}, "/t", ""))
		r.hasMode("/t/b/removed", 0o600)
		r.equal("its links", r.lstat("/t/a/removed").Nlink, uint64(2))
		must(r.undelete(Restoration{}, "/t/a/saved", ""))
		r.failed(map[string]error{"/t/a/saved": errNowOpen})
		r.equal("the other name", r.lstat("/t/b/saved").Locator, "public")
	})
}

func TestNoLinkInAnOpenedDirectoryLeadsToAnEarlierRunsCopy(t *testing.T) {
	r := newRig(t)
	r.mkdir("/a", 0o750)
	r.mkdir("/b", 0o700)
	r.create("/a/f", "secret", 0o644)
	r.ln("/a/f", "/b/f")
	r.removeTree("/a/f")
	r.removeTree("/b/f")
	r.chmod("/b", 0o711)
	must(r.undelete(Restoration{}, "/a", ""))
	must(r.undelete(Restoration{}, "/", ""))
	r.has("/a/f", "/a/f 0 644 1 secret")
	r.has("/b/f", "/b/f 0 600 1 secret")
}

func TestRecordsFromBeforeTheSwitchGetAWarningWhereNothingIsKnown(t *testing.T) {
	r := newRig(t)
	for _, dir := range []string{"/before", "/after", "/never"} {
		r.mkdir(dir, 0o750)
		r.create(dir+"/f", "f", 0o644)
		r.removeTree(dir + "/f")
	}
	r.chmod("/before", 0o755)
	r.cell.LeaveRules7()
	r.chmod("/after", 0o711)
	must(r.undelete(Restoration{}, "/never", ""))
	r.warned(nil)
	must(r.undelete(Restoration{}, "/before", ""))
	r.warned(map[string]error{"/before": errOpeningUnknown})
	r.hasMode("/before/f", 0o644)
	must(r.undelete(Restoration{}, "/after", ""))
	r.warned(map[string]error{"/after/f": errNarrowed})
	r.failed(nil)
}

func TestAnOpenedDirectoryGetsNoNameOrTargetThatItHid(t *testing.T) {
	asEither(t, func(r *rig, _ meta.Caller) {
		r.mkdir("/staff", 0o700)
		r.mkdir("/staff/d", 0o755)
		r.create("/staff/d/f", "text", 0o644)
		r.create("/staff/dismissal", "text", 0o644)
		r.send(meta.Request{Op: meta.OpSymlink, Path: "/staff/link", Value: "secret"})
		for _, name := range []string{"d", "dismissal", "link"} {
			r.removeTree("/staff/" + name)
		}
		r.chmod("/staff", 0o755)
		must(r.undelete(Restoration{}, "/staff", ""))
		r.failed(map[string]error{"/staff/d/f": errNameShows, "/staff/dismissal": errNameShows, "/staff/link": errNameShows})
		must(r.undelete(Restoration{}, "/staff/link", ""))
		r.failed(map[string]error{"/staff/link": errNameShows})
		r.equal("what shows", r.find("/staff", Query{}), []string{"/staff"})

		must(r.undelete(Restoration{}, "/staff", "/copy"))
		r.hasMode("/copy", 0o700)
		r.equal("the copy", len(r.find("/copy", Query{})), 5)
		r.chmod("/staff", 0o700)
		must(r.undelete(Restoration{}, "/staff", ""))
		r.hasMode("/staff/dismissal", 0o644)
		r.equal("what is back behind the gate", len(r.find("/staff", Query{})), 5)
		r.failed(nil)
	})
}

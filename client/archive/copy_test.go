package archive

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestATreeComesBackEqualAndASecondRunCopiesOnlyWhatDiffers(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	cell.Grow(1)
	r := newRigOn(t, cell)
	r.shell(sample)
	if os.Geteuid() == 0 {
		r.shell("chown -h 12:34 t/near t/a/exact t/empty")
	}
	long := strings.Repeat("v", 900)
	hasXattrs := unix.Setxattr(r.local("t/a/none"), "user.long", []byte(long), 0) == nil
	must(r.session.MakeVolume(t.Context(), "/v", 0o755, "cell-1"))
	first := r.put("t", "/v/new/t")
	r.equal("get", r.get("/v/new/t", "deep/back"), first)
	r.sameTrees("t", "deep/back")
	value := make([]byte, len(long))
	_, err := unix.Getxattr(r.local("deep/back/a/none"), "user.long", value)
	if hasXattrs && string(value) != long {
		t.Errorf("an attribute was lost: %v", err)
	}

	version := must(r.client.Stat(t.Context(), "/v/new/t/a")).Version
	same := Totals{Unchanged: first.Copied, Directories: first.Directories}
	r.equal("put again", r.put("t", "/v/new/t"), same)
	r.equal("get again", r.get("/v/new/t", "deep/back"), same)
	r.equal("version", must(r.client.Stat(t.Context(), "/v/new/t/a")).Version, version)

	r.shell("cd t; cp -p a/one.txt ../times; echo uno > a/one.txt; touch -r ../times a/one.txt; ln -sf other near; chmod 600 sparse")
	changed := Totals{Copied: 4, Bytes: 4, Unchanged: first.Copied - 4, Directories: first.Directories}
	r.equal("put of changes", r.put("t/", "/v/new/t"), changed)
	r.equal("get of changes", r.get("/v/new/t/", "deep/back"), changed)
	r.sameTrees("t", "deep/back")

	for _, name := range []string{"a/one.txt", "a/over"} {
		r.put("t/"+name, "/top")
		r.get("/top", "single")
		r.shell("cmp single t/" + name)
	}
	r.failed(nil)
}

func (r *rig) makeVault(settle time.Duration) {
	must(r.session.Mkdir(r.Context(), "/vault", 0o1777))
	must(r.session.MakeVault(r.Context(), "/vault", meta.Compliance, time.Hour, settle))
}

func TestAUserDepositsIntoAVault(t *testing.T) {
	r := newRig(t)
	r.shell(sample)
	r.makeVault(time.Hour)
	r.become(gatewaytest.User)
	r.put("t", "/vault")
	r.get("/vault", "back")
	r.shell("diff -r --no-dereference -x pipe t back")
	r.equal("the vault's mode", must(r.client.Stat(t.Context(), "/vault")).Mode, uint32(0o1777))
	if os.Geteuid() != int(gatewaytest.User.UID) {
		r.equal("another's setuid", must(r.client.Stat(t.Context(), "/vault/a/over")).Mode, uint32(0o755))
	}
	r.failed(nil)

	must(r.session.Retain(t.Context(), "/vault/a/none", meta.Compliance, time.Now().Add(48*time.Hour)))
	r.shell("echo more > t/a/none; echo more >> t/sparse; chmod u+w t/shut; echo late > t/shut/late")
	r.equal("copied", r.put("t/", "/vault").Copied, uint64(2))
	r.failed(map[string]error{"t/a/none": meta.Retained})
	r.equal("leftovers", r.find("/", Query{}, "name", PartialPrefix+"*"), []string(nil))
}

// A client that is closed sends nothing more, like one that is killed.
func TestAKilledPutLeavesNoHalfFileAndIsResumed(t *testing.T) {
	for _, top := range []string{"/plain", "/vault/t"} {
		for _, last := range []meta.Op{meta.OpMkdir, meta.OpCreate, meta.OpClose, meta.OpRename} {
			t.Run(fmt.Sprint(top, " after ", last), func(t *testing.T) {
				r := newRig(t)
				r.shell("mkdir -p t/d; for i in {1..12}; do echo $i > t/$i; echo $i > t/d/$i; done")
				r.makeVault(time.Hour)
				victim, session := r.client, r.session.ID()
				kill := sync.OnceFunc(func() { go victim.Close() })
				r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
					if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == last }) {
						kill()
						return gatewaytest.Unanswered
					}
					return gatewaytest.Answered
				})
				_, err := Put(t.Context(), &Deposit{Session: r.session, Store: r.store}, r.local("t"), top, r)
				if err == nil && len(r.failures) == 0 {
					t.Fatal("it outlived its client")
				}
				clear(r.failures)
				r.cell.Decide(nil)
				r.become(gatewaytest.Admin)
				// Its session ends, and with it whatever it had still on the way.
				must(r.client.Do(t.Context(), &meta.Request{Op: meta.OpCloseSession, Session: session}))
				r.get(top, "early")
				r.shell("cd early; for f in $(find . -type f); do cmp $f ../t/$f; done")
				if top != "/plain" {
					r.equal("partial files that a vault would lock", r.find(top, Query{}, "name", PartialPrefix+"*", "size", "+0"), []string(nil))
				}
				r.put("t", top)
				r.equal("leftovers", r.find("/", Query{}, "name", PartialPrefix+"*"), []string(nil))
				r.get(top, "back")
				r.sameTrees("t", "back")
				r.failed(nil)
			})
		}
	}
}

func TestALockedPartialFileDoesNotBarItsName(t *testing.T) {
	r := newRig(t)
	r.shell("echo deed > f")
	r.makeVault(time.Hour)
	must(r.session.Create(t.Context(), "/vault/"+partialName("f"), 0o644, client.Content{Size: 5}))
	must(r.session.Hold(t.Context(), "/vault/"+partialName("f"), "case"))
	r.put("f", "/vault/f")
	r.get("/vault", "back")
	r.equal("the copy", r.shell("ls -A back; cat back/f"), "f\ndeed\n")
	r.failed(nil)
}

func TestAFileThatAQuotaRefusesLeavesNothing(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; echo fits > t/small; head -c 5000 /dev/urandom > t/large")
	r.makeVault(time.Hour)
	must(r.session.Mkdir(t.Context(), "/plain", 0o755))
	for _, top := range []string{"/plain", "/vault"} {
		must(0, r.session.SetQuota(t.Context(), top, 0, 1000))
		r.put("t", top)
		r.failed(map[string]error{"t/large": meta.NoSpace})
		r.equal(top, r.find(top, Query{}), []string{top, top + "/small"})
		r.equal("blobs of the large file", r.shell(fmt.Sprintf("find %q -type f -size +4999c", r.where)), "")
	}
}

func TestAFileThatChangesWhileItIsReadIsNotDeposited(t *testing.T) {
	r := newRig(t)
	r.shell("echo first > f")
	r.cell.BeforeEach(func(call *meta.Call) {
		if call.Op == meta.OpCreate {
			must(0, os.WriteFile(r.local("f"), []byte("second and longer"), 0o644))
		}
	})
	r.put("f", "/f")
	r.failed(map[string]error{"f": ErrChanged})
	r.equal("entries", r.find("/", Query{}), []string{"/"})
}

func TestGetWritesNothingOutsideItsTarget(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/dir outside; echo new | tee t/dir/f t/file t/hard t/same >/dev/null; chmod 666 t/same")
	r.put("t", "/t")
	must(r.session.Symlink(t.Context(), r.local("outside"), "/first"))
	r.shell("echo old > outside/f; echo new > outside/same; mkdir back")
	r.get("/first", "back/dir")
	r.shell("ln -s ../outside/f back/file; ln outside/f back/hard; ln outside/same back/same; ln -s ../outside/f back/" + partialName("file") + "; cp -a outside before")
	r.get("/t/", "back")
	r.failed(map[string]error{"/t/dir": errOtherKind})
	r.sameTrees("before", "outside")
	r.shell("for f in file hard same; do cmp t/$f back/$f; done")

	for _, name := range []string{"..", ".", "", "../f", "a/b"} {
		_, err := new(getter).nameOf(&walk.Entry{Parent: new(walk.Entry), Name: name})
		if !errors.Is(err, errUnsafeName) {
			t.Errorf("%q was accepted as a name", name)
		}
	}
}

func TestGetGivesNoNameToDamagedContents(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t back; echo good > t/good; echo sound > t/bad; echo older > back/bad")
	r.put("t", "/t")
	r.damage("/t/bad")
	must(r.session.Create(t.Context(), "/t/external", 0o644, client.Content{Size: 1, Digest: meta.Digest{1}, Locator: "tape:7"}))
	r.get("/t/", "back")
	r.failed(map[string]error{"/t/bad": blob.ErrCorrupt, "/t/external": blob.ErrForeign})
	r.equal("the target", r.shell("ls -A back; cat back/bad"), "bad\ngood\nolder\n")
}

func TestAModeGivesNobodyMoreThanAnACLDid(t *testing.T) {
	entry := func(tag, allowed byte) string { return string([]byte{tag, 0, allowed, 0, 0, 0, 0, 0}) }
	for acl, want := range map[string]uint32{
		entry(2, 6) + entry(4, 0): 0o604, // the owning group was refused
		entry(2, 0) + entry(4, 6): 0o600, // one user was, who may be in any group
		entry(4, 4) + entry(8, 6): 0o644,
	} {
		if got := modeWithout([]byte("\x02\x00\x00\x00"+acl), 0o664); got != want {
			t.Errorf("%x gave %o, want %o", acl, got, want)
		}
	}
}

func TestAReplacementThatIsRefusedLeavesTheOldFile(t *testing.T) {
	r := newRig(t)
	r.shell("echo old > old; head -c 5000 /dev/urandom > large; ln -s old link")
	r.makeVault(time.Hour)
	must(r.session.Mkdir(t.Context(), "/plain", 0o755))
	for _, top := range []string{"/plain", "/vault"} {
		r.put("old", top+"/f")
		must(0, r.session.SetQuota(t.Context(), top, 0, 1000))
		r.put("large", top+"/f")
		r.failed(map[string]error{"large": meta.NoSpace})
		r.equal(top, r.find(top, Query{}, "size", "4"), []string{top + "/f"})

		r.put("link", top+"/f")
		r.equal(top, r.find(top, Query{}, "type", "f,l"), r.find(top+"/f", Query{}, "type", "l"))
		r.put("old", top+"/f")
		r.failed(nil)

		r.put("old", top+"/other")
		must(0, r.session.SetQuota(t.Context(), top, 1, 0))
		r.put("link", top+"/f")
		r.failed(map[string]error{"link": meta.NoSpace})
		r.equal(top, r.find(top, Query{}, "size", "4"), []string{top + "/f", top + "/other"})
	}
}

func TestOnlyPartialFilesArePassedOver(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/" + partialName("d") + "; cd t; echo 1 > " + PartialPrefix + "notes; echo 2 > " + partialName("d") + "/f")
	r.put("t", "/t")
	r.get("/t", "back")
	r.sameTrees("t", "back")
	r.failed(nil)
}

func TestAFileThatIsLongerThanItsSizeIsNotCutShort(t *testing.T) {
	r := newRig(t)
	must(Put(t.Context(), &Deposit{Session: r.session, Store: r.store}, "/proc/version", "/f", r))
	r.equal("failures", len(r.failures), 1)
	r.equal("entries", r.find("/", Query{}), []string{"/"})
}

func TestATimeOutOfRangeBecomesTheNearest(t *testing.T) {
	for year, want := range map[int]int64{1601: math.MinInt64, 2000: 946684800e9, 2300: math.MaxInt64} {
		at := unix.Timespec{Sec: time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).Unix()}
		if got := localAttr(&unix.Stat_t{Mtim: at, Atim: at}); got.Mtime != want || got.Atime != want {
			t.Errorf("the year %d became %v", year, time.Unix(0, got.Mtime))
		}
	}
}

func TestAFileDoesNotReplaceALinkToTheDirectoryThatItWasMeantFor(t *testing.T) {
	r := newRig(t)
	r.shell("echo f > f")
	must(r.session.Mkdir(t.Context(), "/1871", 0o755))
	must(r.session.Symlink(t.Context(), "1871", "/current"))
	r.put("f", "/current")
	r.failed(map[string]error{"f": errNeedsOwnPath})
	r.equal("links", r.find("/", Query{}, "type", "l"), []string{"/current"})
}

// cp -r and rsync would put the tree into the directory that exists, and so would change nothing that was there.
func TestATreeReplacesOtherContentsOnlyIfItsNameEndsWithASlash(t *testing.T) {
	r := newRig(t)
	r.shell(`mkdir -p one/sub two/sub; for f in README sub/same sub/link sub/twin sub/other own; do echo first > one/$f; done; : > one/empty
		cd two; echo other > README; echo first > sub/same; ln -s same sub/link; ln README sub/twin; echo 2 | tee empty new sub/other
		cd ..; chmod 1777 one; chmod 700 two; cp -a one mine; ln mine/sub/same elsewhere; touch -d 2001-01-01 elsewhere`)
	taken := func(top string) map[string]error {
		return map[string]error{top + "/README": ErrTaken, top + "/sub/link": ErrTaken, top + "/sub/twin": ErrTaken, top + "/sub/other": ErrTaken}
	}
	const kept = "cd %s; stat -c %%a .; cat README sub/link sub/twin sub/other empty new"
	const merged = "1777\nfirst\nfirst\nfirst\nfirst\n2\n2\n"
	r.put("one", "/deeds")
	r.put("two", "/deeds")
	r.failed(taken("two"))
	r.get("/deeds", "back")
	r.equal("put", r.shell(fmt.Sprintf(kept, "back")), merged)
	r.put("two", "/two")
	r.get("/two", "mine")
	r.failed(taken("/two"))
	r.equal("get", r.shell(fmt.Sprintf(kept, "mine")), merged)

	r.shell("mkdir -m 700 harmless; echo 3 > harmless/third")
	r.put("harmless", "/deeds")
	r.equal("a shared directory", must(r.client.Stat(t.Context(), "/deeds")).Mode, uint32(0o1777))
	r.put("harmless", "/harmless")
	r.get("/harmless", "mine")
	r.equal("a shared folder", r.shell("stat -c %a mine"), "1777\n")

	r.put("two/", "/deeds")
	r.get("/deeds/", "back")
	r.get("/two/.", "mine")
	for _, dir := range []string{"back", "mine"} {
		r.equal(dir, r.shell(fmt.Sprintf(kept, dir)), r.shell(fmt.Sprintf(kept, "two")))
	}
	r.failed(nil)
}

func TestPutLeavesOutTheStoreThatItFills(t *testing.T) {
	r := newRig(t)
	r.shell("echo deed > f")
	must(Put(t.Context(), &Deposit{Session: r.session, Store: r.store}, r.local(".."), "/home", r))
	r.failed(map[string]error{"../" + filepath.Base(r.where): errOwnStore})
	r.equal("the copies", len(r.find("/home", Query{}, "type", "f", "name", "f")), 1)
}

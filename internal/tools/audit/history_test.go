package audit_test

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/audit"
	"ledgerline/meta"
)

const beginning = "gap: nothing is recorded before this, when root started the log"

func TestAHistoryFollowsRenamesAndOutlivesTheFile(t *testing.T) {
	r := newRig(t, 1)
	r.start()
	r.do(r.ada, meta.Request{Op: meta.OpMkdir, Path: "d", Mode: 0o755})
	r.do(r.ada, meta.Request{Op: meta.OpCreate, Path: "d/draft", Mode: 0o644, Size: 1, Digest: meta.Digest{0xaa}})
	r.do(r.ada, meta.Request{Op: meta.OpCreate, Path: "d/other", Mode: 0o644})
	r.do(r.ada, meta.Request{Op: meta.OpSetAttr, Path: "d/draft", Set: meta.SetContent, Size: 1, Digest: meta.Digest{0xbb}})
	r.do(r.ada, meta.Request{Op: meta.OpRename, Path: "d/draft", ToPath: "d/deed"})
	r.do(r.operator, meta.Request{Op: meta.OpHold, Path: "d/deed", Name: "case"})
	_, _ = r.ada.Do(r.Context(), &meta.Request{Op: meta.OpUnlink, Path: "d/deed"})
	r.do(r.operator, meta.Request{Op: meta.OpUnhold, Path: "d/deed", Name: "case"})
	r.do(r.ada, meta.Request{Op: meta.OpRename, Path: "d", ToPath: "e"})
	r.do(r.ada, meta.Request{Op: meta.OpRename, Path: "e/other", ToPath: "e/last"})
	r.do(r.ada, meta.Request{Op: meta.OpUnlink, Path: "e/deed"})
	r.do(r.ada, meta.Request{Op: meta.OpUnlink, Path: "e/last"})
	r.do(r.ada, meta.Request{Op: meta.OpRmdir, Path: "e"})
	life := []string{
		"ada create /d/draft aa", "ada write /d/draft aa bb", "ada rename /d/draft /d/deed", "root hold /d/deed",
		"ada unlink /d/deed RETAINED", "root unhold /d/deed", "ada unlink /e/deed",
	}
	check := func() {
		t.Helper()
		for _, path := range []string{"/d/draft", "d/deed", "/e/deed"} {
			r.expectHistory(audit.Query{Path: path}, append([]string{beginning}, life...)...)
		}
		r.expectHistory(audit.Query{Path: "/d", User: "root", Beneath: true}, beginning, life[3], life[5])
		r.expectHistory(audit.Query{Path: "/e/deed", Since: time.Now().Add(time.Hour)}, beginning)
		r.expectHistory(audit.Query{Path: "/e"}, beginning, "ada mkdir /d", life[0], "ada create /d/other", life[2], life[4], "ada rename /d /e",
			"ada rename /e/other /e/last", life[6], "ada unlink /e/last", "ada rmdir /e")
		r.expectNoHistory("/e/never")
		r.expectNoHistory("/e/draft")
	}
	check()
	stop := r.archiver()
	r.awaitArchived()
	index := audit.Top + "/index/" + gatewaytest.Name
	gatewaytest.Eventually(t, "the segment is indexed", func() bool { return len(r.names(index)) > 0 })
	stop()
	check()
	r.must(os.Remove(r.blobOf(index + "/" + r.names(index)[0])))
	check()
}

func TestAHistoryReachesBackThroughSavesByRename(t *testing.T) {
	r := newRig(t, 1)
	r.start()
	r.archiver()
	for _, step := range []string{"a", "new", "new a", "a b", "new", "new b", "b c"} {
		from, to, isRename := strings.Cut(step, " ")
		request := meta.Request{Op: meta.OpCreate, Path: from, ToPath: to}
		if isRename {
			request.Op = meta.OpRename
		}
		r.do(r.ada, request)
		r.awaitArchived()
	}
	r.expectHistory(audit.Query{Path: "c"}, beginning, "ada create /a", "ada create /new", "ada replace /a", "ada rename /new /a", "ada rename /a /b",
		"ada create /new", "ada replace /b", "ada rename /new /b", "ada rename /b /c")
}

func TestWhoeverReadsAFileOpensIt(t *testing.T) {
	r := newRig(t, 1)
	r.write("open", 0o644, "text")
	r.write("secret", 0o600, "text")
	r.do(r.operator, meta.Request{Op: meta.OpMkdir, Path: "closed", Mode: 0o700})
	r.write("closed/f", 0o644, "text")
	r.start()

	seen := gatewaytest.Must(r.user.Stat(r.Context(), "open"))
	store := gatewaytest.Must(blob.Open(r.Context(), r.user, ""))
	if seen.Locator != meta.WithheldLocator || blob.IsForeign(seen) {
		t.Errorf("a user is shown the locator %q", seen.Locator)
	}
	_, err := r.ada.Do(r.Context(), &meta.Request{Op: meta.OpCreate, Path: "copy", Value: seen.Locator})
	if !errors.Is(err, meta.Invalid) {
		t.Errorf("a file that is given that locator: %v", err)
	}
	r.must(store.Check(r.Context(), seen, nil))
	viewed := gatewaytest.Must(fs.ReadFile(r.user.FS(r.Context(), store), "open"))
	if got := gatewaytest.Must(r.get(r.user, "open")) + gatewaytest.Must(r.get(r.log.Client, "open")) + string(viewed); got != "texttexttext" {
		t.Errorf("the readers get %q", got)
	}
	r.expectHistory(audit.Query{Path: "open"}, beginning, "ada open /open", "ada open /open", "ada open /open", "root open /open")

	for _, path := range []string{"/secret", "/closed/f"} {
		_, err := r.get(r.user, path)
		if !errors.Is(err, meta.AccessDenied) {
			t.Errorf("%s: %v", path, err)
		}
		r.expectHistory(audit.Query{Path: path}, beginning, "ada open "+path+" ACCESS_DENIED")
	}
}

func TestEveryGapIsShownWhateverTheFilter(t *testing.T) {
	r := newRig(t, 1)
	r.start()
	r.do(r.ada, meta.Request{Op: meta.OpCreate, Path: "f"})
	r.must(audit.Stop(r.Context(), r.log.Client))
	r.do(r.ada, meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetMode})
	r.startWith(meta.AuditChanges, audit.DefaultLimit)
	r.do(r.ada, meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetMode})
	gaps := []string{"gap: from here root has nothing recorded", "gap: from here root has changes but no opens recorded"}
	r.expectHistory(audit.Query{Path: "f"}, beginning, "ada create /f", gaps[0], gaps[1], "ada setattr /f")
	r.expectHistory(audit.Query{Path: "f", User: "nobody"}, beginning, gaps[0], gaps[1])

	state := gatewaytest.Must(r.log.Client.Audit(r.Context(), 0))
	r.do(r.operator, meta.Request{Op: meta.OpTrimAudit, Cursor: state.Next - 1})
	if got := r.history(audit.Query{Path: "f"}); !strings.HasPrefix(got, "gap: events are missing") {
		t.Errorf("after a trim of pages that nobody has archived, the history is\n%s", got)
	}
}

func TestAnIndexThatHidesAChangeLeavesAGap(t *testing.T) {
	r := newRig(t, 1)
	r.start()
	stop := r.archiver()
	for _, op := range []meta.Op{meta.OpCreate, meta.OpSetAttr, meta.OpSetXattr} {
		r.awaitArchived()
		r.do(r.ada, meta.Request{Op: op, Path: "f", Set: meta.SetMode, Mode: 0o644, Name: "user.a"})
	}
	r.awaitArchived()
	index := audit.Top + "/index/" + gatewaytest.Name
	gatewaytest.Eventually(t, "all is indexed", func() bool { return len(r.names(index)) == 4 })
	stop()
	hiding := index + "/" + r.names(index)[2]
	r.do(r.operator, meta.Request{Op: meta.OpSetAttr, Path: hiding, Set: meta.SetSize})
	r.expectHistory(audit.Query{Path: "f"}, beginning, "ada create /f", "gap: the file was changed before this, and no event of that was found", "ada setxattr /f")
	if findings := r.findings(); len(findings) != 1 || !strings.HasPrefix(findings[0], hiding) {
		t.Errorf("verify finds %q", findings)
	}
	r.must(r.operator.Unlink(r.Context(), hiding))
	r.archiver()
	gatewaytest.Eventually(t, "it is made again", func() bool { return len(r.names(index)) >= 4 })
	r.expectHistory(audit.Query{Path: "f"}, beginning, "ada create /f", "ada setattr /f", "ada setxattr /f")
}

// act has ada do steps such as "mkdir d" and "rename d e".
func (r *rig) act(steps ...string) {
	r.Helper()
	ops := map[string]meta.Request{
		"create": {Op: meta.OpCreate}, "mkdir": {Op: meta.OpMkdir}, "chmod": {Op: meta.OpSetAttr, Set: meta.SetMode}, "unlink": {Op: meta.OpUnlink},
		"rmdir": {Op: meta.OpRmdir}, "rename": {Op: meta.OpRename}, "exchange": {Op: meta.OpRename, Flags: meta.Exchange},
	}
	for _, step := range steps {
		words := append(strings.Fields(step), "")
		request := ops[words[0]]
		request.Path, request.ToPath, request.Mode = words[1], words[2], 0o755
		r.do(r.ada, request)
	}
}

func TestEveryHistoryBeginsWithTheTimeBeforeTheLog(t *testing.T) {
	r := newRig(t, 1)
	r.act("mkdir d", "create f", "mkdir gone", "create gone/f", "unlink gone/f", "rmdir gone")
	r.start()
	r.act("create d/new", "create draft", "rename draft f", "mkdir gone", "create gone/f")
	r.expectHistory(audit.Query{Path: "d"}, beginning, "ada create /d/new")
	r.expectHistory(audit.Query{Path: "f"}, beginning, "ada create /draft", "ada replace /f", "ada rename /draft /f")
	r.expectHistory(audit.Query{Path: "d/new"}, beginning, "ada create /d/new")
	r.expectHistory(audit.Query{Path: "gone/f"}, beginning, "ada create /gone/f")
}

func TestATreesHistoryFollowsItsMoves(t *testing.T) {
	r := newRig(t, 1)
	r.act("mkdir a", "mkdir a/d", "mkdir a/d/s", "create a/d/s/f", "mkdir x", "mkdir x/d", "mkdir x/d/s", "create x/d/s/f")
	r.start()
	r.act("chmod a/d/s/f", "rename a b", "chmod b/d/s/f", "chmod x/d/s/f", "exchange b x", "chmod b/d/s/f", "chmod x/d/s/f",
		"rename x c", "rename b a", "chmod a/d/s/f", "chmod c/d/s/f")
	r.do(r.operator, meta.Request{Op: meta.OpSymlink, Path: "l", Value: "c"})
	want := []string{beginning, "ada setattr /a/d/s/f", "ada setattr /b/d/s/f", "ada setattr /x/d/s/f", "ada setattr /c/d/s/f"}
	r.expectHistory(audit.Query{Path: "c/d", Beneath: true}, want...)
	r.expectHistory(audit.Query{Path: "l/d", Beneath: true}, want...)

	r.act("unlink c/d/s/f", "rmdir c/d/s", "rmdir c/d")
	r.expectHistory(audit.Query{Path: "c/d", Beneath: true}, append(want, "ada unlink /c/d/s/f", "ada rmdir /c/d/s", "ada rmdir /c/d")...)
}

func TestASegmentThatWasAwayWhenItWasIndexedIsSearched(t *testing.T) {
	r := newRig(t, 1)
	r.start()
	stop := r.archiver()
	r.awaitArchived()
	r.act("create f", "unlink f")
	r.awaitArchived()
	stop()
	index, segments := audit.Top+"/index/"+gatewaytest.Name, r.names(firstChain)
	for _, name := range r.names(index) {
		r.must(r.operator.Unlink(r.Context(), index+"/"+name))
	}
	moveAll := func(from, to string) {
		for _, name := range segments[1:] {
			stored := r.blobOf(firstChain + "/" + name)
			r.must(os.Rename(stored+from, stored+to))
		}
	}
	moveAll("", ".away")
	stop = r.archiver()
	gatewaytest.Eventually(t, "the index is made again", func() bool { return len(r.names(index)) >= len(segments) })
	stop()
	moveAll(".away", "")
	r.expectHistory(audit.Query{Path: "f"}, beginning, "ada create /f", "ada unlink /f")
}

func (r *rig) expectNoHistory(path string) {
	r.Helper()
	err := r.log.History(r.Context(), audit.Query{Path: path}, func(*audit.Record) error { return nil })
	if !errors.Is(err, meta.NotFound) {
		r.Errorf("%s, which nothing ever had, gives %v", path, err)
	}
}

func TestANameCountsOnlyWhileItsDirectoryHasThePath(t *testing.T) {
	r := newRig(t, 1)
	r.start()
	r.act("mkdir in", "rename in batch", "create batch/later", "mkdir x", "create x/earlier", "unlink x/earlier", "create x/kept", "rename x in")
	r.expectNoHistory("/in/later")
	r.expectNoHistory("/in/earlier")
	r.act("exchange in batch", "unlink in/later")
	for _, path := range []string{"/in/later", "/in/kept", "/x/earlier"} {
		if got := r.history(audit.Query{Path: path}); !strings.Contains(got, "ada create") {
			t.Errorf("the history of %s is\n%s", path, got)
		}
	}
}

func TestATreesHistoryFollowsADirectoryThatOnlyTheInventoryShows(t *testing.T) {
	r := newRig(t, 1)
	r.act("mkdir a", "mkdir a/b", "mkdir a/b/c", "mkdir a/b/c/d", "create a/b/c/d/f")
	r.start()
	r.archiver()
	gatewaytest.Eventually(t, "the inventory is taken", func() bool { return len(r.names(audit.Top+"/log/_inventory")) > 0 })
	r.act("rename a z", "unlink z/b/c/d/f")
	for _, path := range []string{"/a/b", "/a/b/c"} {
		r.expectHistory(audit.Query{Path: path, Beneath: true, User: "ada"}, beginning, "ada unlink /z/b/c/d/f")
	}
}

package archive

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func (r *rig) send(request meta.Request) *meta.Reply {
	return must(r.session.Do(r.Context(), &request))
}

func (r *rig) removeTree(top string) {
	for _, name := range slices.Backward(r.find(top, Query{})) {
		_, err := r.session.Do(r.Context(), &meta.Request{Op: meta.OpUnlink, Path: name})
		if err != nil {
			r.send(meta.Request{Op: meta.OpRmdir, Path: name})
		}
	}
}

func (r *rig) undelete(how Restoration, from, to string) (Totals, error) {
	how.Session = r.session
	how.OpenStore = func() (*blob.Store, error) { return r.store, nil }
	return Undelete(r.Context(), &how, from, to, r)
}

func (r *rig) trash(top string) (lines []string) {
	must(0, ListTrash(r.Context(), r.client, top, time.Time{}, r, func(e *walk.Entry, t *meta.Trashed) error {
		lines = append(lines, fmt.Sprint(e.Path(), " ", t.Caller))
		return nil
	}))
	return lines
}

func (r *rig) text(remote string) string {
	r.get(remote, "fetched")
	return r.shell("cat fetched; rm fetched")
}

func (r *rig) overwrite(remote, text string) {
	file := must(r.client.Stat(r.Context(), remote))
	content := must(r.store.Put(r.Context(), file, strings.NewReader(text), int64(len(text))))
	r.send(meta.Request{Op: meta.OpSetAttr, Path: remote, Set: meta.SetContent, Size: content.Size, Digest: content.Digest, Value: content.Locator})
}

func TestARemovedTreeComesBackWholeAfterACollection(t *testing.T) {
	for _, more := range []int{0, 2} {
		cell := gatewaytest.Start(t, 1)
		if more > 0 {
			cell.Grow(more)
		}
		r := newRigOn(t, cell)
		r.shell(sample)
		r.put("t/a", "/first")
		r.put("t", "/t")
		large := strings.Repeat("v", 1000)
		for _, name := range []string{"/t/a", "/t/third"} {
			r.send(meta.Request{Op: meta.OpSetXattr, Path: name, Name: "user.large", Value: large})
			r.send(meta.Request{Op: meta.OpSetXattr, Path: name, Name: "user.small", Value: "v"})
		}
		r.removeTree("/t")
		must(r.store.Collect(t.Context(), r.client, false))
		first := must(r.undelete(Restoration{}, "/t", ""))
		r.equal("a second run's copies", must(r.undelete(Restoration{}, "t/", "")).Copied, uint64(0))
		r.equal("a run to another path", must(r.undelete(Restoration{}, "/t", "/other/t")), first)
		must(0, r.client.EmptyTrash(t.Context()))
		if must(r.store.Collect(t.Context(), r.client, false)).Unreferenced == 0 {
			t.Error("the old blobs did not die")
		}
		r.get("/t", "back")
		r.get("/other/t", "beside")
		r.failed(nil)
		r.shell("find t back beside -type d -exec touch -d @0 {} +") // removing their entries has changed them
		r.sameTrees("t", "back")
		r.sameTrees("t", "beside")
		for _, name := range []string{"/t/a", "/t/a/one.txt"} {
			r.equal(name, r.send(meta.Request{Op: meta.OpGetXattr, Path: name, Name: "user.large"}).Value, large)
			r.equal(name, r.send(meta.Request{Op: meta.OpGetXattr, Path: name, Name: "user.small"}).Value, "v")
		}
	}
}

func TestFormerContentsComeBack(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir t; printf one > t/f; ln t/f t/link; printf kept > t/g; printf other > other")
	r.put("t", "/t")
	_, err := r.undelete(Restoration{}, "/t/f", "")
	r.equal("nothing to bring back", errors.Is(err, ErrNotInTrash), true)
	before := time.Now()
	r.overwrite("/t/f", "two")
	r.overwrite("/t/f", "three")
	r.put("other", "/t/g")
	must(r.undelete(Restoration{}, "/t/f", "/t/copy"))
	r.equal("beside it", r.text("/t/copy")+r.text("/t/f"), "twothree")
	must(r.undelete(Restoration{}, "/t/g", "/t/copy"))
	r.failed(map[string]error{"/t/g": errTargetTaken})
	must(r.undelete(Restoration{}, "/t/f", ""))
	r.equal("in place", r.text("/t/link"), "two")
	for range 2 {
		must(r.undelete(Restoration{Since: before, Replace: true}, "/t", ""))
		r.equal("as of a time", r.text("/t/link")+r.text("/t/g"), "onekept")
	}
	r.failed(nil)
}

func TestAFileComesBackAsPrivateAsItsDirectoriesKeptIt(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/private/d; echo secret > t/private/d/f; echo other > t/g; chmod 700 t/private")
	r.put("t", "/t")
	r.removeTree("/t")
	r.give("/", 0, 0, 0o777) // in a sticky one, the cell itself may refuse to follow her symlink
	for _, op := range []meta.Op{meta.OpMkdir, meta.OpSymlink} {
		r.become(gatewaytest.User)
		r.send(meta.Request{Op: op, Path: "/t", Mode: 0o755, Value: "/"})
		r.become(gatewaytest.Admin)
		for _, name := range []string{"/t/", "/t/g"} {
			r.equal(fmt.Sprint(name, " after a stranger's ", op), must(r.undelete(Restoration{}, name, "")), Totals{})
			want := map[string]error{"/t/g": meta.Exists}
			if name == "/t/" {
				want["/t/private/d/f"] = meta.Exists
			}
			r.failed(want)
		}
		r.send(meta.Request{Op: meta.OpRename, Path: "/t", ToPath: op.String()})
	}
	must(r.undelete(Restoration{}, "/t/private/d/f", ""))
	r.equal("the tree", r.find("/t", Query{}), []string{"/t", "/t/private", "/t/private/d", "/t/private/d/f"})
	r.equal("the mode", must(r.client.Stat(t.Context(), "/t/private")).Mode, uint32(0o700))
}

func TestALargeDirectoryIsListedOnceAcrossManyDeadlines(t *testing.T) {
	const files = 4000
	r := newRig(t)
	must(0, r.client.SetTrashPeriod(t.Context(), meta.PeriodSpans*time.Minute))
	plant := func(op meta.Op, i int) {
		r.cell.Plant(meta.Call{Caller: gatewaytest.User, Request: meta.Request{Op: op, Path: fmt.Sprintf("d/%04d", i), Mode: 0o600}})
	}
	r.send(meta.Request{Op: meta.OpMkdir, Path: "d", Mode: 0o777})
	var want []string
	for i := range files + 1200 {
		plant(meta.OpCreate, i)
	}
	// Two deadlines have several pages each, and more than one reply's worth have a few records.
	for deadline := range 2 + meta.TrashDeadlines + 4 {
		for i := range files {
			if deadline == i%3 && deadline < 2 || i%3 == 2 && deadline == 2+i%(meta.TrashDeadlines+4) {
				plant(meta.OpUnlink, i)
				want = append(want, fmt.Sprintf("/d/%04d ada", i))
			}
		}
		r.cell.Skip(time.Minute)
	}
	slices.Sort(want)
	for _, caller := range []meta.Caller{gatewaytest.Admin, gatewaytest.User} {
		r.dial(caller)
		if got := r.trash("/d"); !slices.Equal(got, want) {
			t.Errorf("%s is shown %d records, which are not the %d", caller.Name, len(got), len(want))
		}
	}
}

func TestAUserSeesAndRestoresOnlyWhatWasHers(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/open t/shut; for f in open/{hers,roots,public,secret} shut/hers; do echo $f > t/$f; done; chmod 777 t t/open; chmod 700 t/shut t/open/secret")
	r.put("t", "/t")
	large := strings.Repeat("v", 300)
	for _, name := range []string{"/t/open/hers", "/t/shut/hers", "/t/open/secret"} {
		r.send(meta.Request{Op: meta.OpSetXattr, Path: name, Name: "trusted.small", Value: "v"})
		r.send(meta.Request{Op: meta.OpSetXattr, Path: name, Name: "trusted.large", Value: large})
		r.send(meta.Request{Op: meta.OpSetXattr, Path: name, Name: "user.large", Value: large})
		if path.Base(name) == "hers" {
			r.send(meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetUID, UID: gatewaytest.User.UID})
		}
	}
	r.become(gatewaytest.User)
	r.send(meta.Request{Op: meta.OpUnlink, Path: "/t/open/secret"})
	r.send(meta.Request{Op: meta.OpUnlink, Path: "/t/open/public"})
	r.become(gatewaytest.Admin)
	r.removeTree("/t")
	records := map[string]*meta.Trashed{}
	must(0, r.client.Bulk().EachTrashed(t.Context(), func(t *meta.Trashed) error {
		records[t.Name] = t
		return nil
	}))

	r.become(gatewaytest.User)
	r.equal("her view", r.trash("/t"), []string{"/t/open/hers root", "/t/open/public ada", "/t/open/secret ada", "/t/open root", "/t root"})
	r.failed(map[string]error{"/t/shut": meta.AccessDenied})
	top := client.TrashQuery{}.Beneath(records["t"])
	open, shut := top.Beneath(records["open"]), records["shut"].Attr.Inode
	for what, q := range map[string]client.TrashQuery{
		"all":                        {},
		"a removed directory alone":  {Directory: shut},
		"the way to another":         {Directory: shut, Way: open.Way},
		"a way with no live start":   client.TrashQuery{}.Beneath(records["open"]),
		"a name in a shut directory": {Directory: shut, Name: "hers", Way: top.Beneath(records["shut"]).Way},
	} {
		if shown, _, err := r.client.Bulk().TrashPage(t.Context(), q, meta.TrashKey{}); err == nil {
			t.Errorf("asking for %s shows %v", what, shown)
		}
	}
	for shown, err := range r.client.Bulk().Trash(t.Context(), open, 0) {
		xattrs, err := r.client.Bulk().TrashXattrs(t.Context(), open, must(shown, err))
		if shown.Name == "secret" && (shown.Attr.Locator != "" || err == nil) || shown.Name == "hers" && len(xattrs) != 1 {
			t.Errorf("she is shown %+v, with %d xattrs (%v)", shown, len(xattrs), err)
		}
	}
	r.equal("her dropping", errors.Is(r.client.Bulk().DropTrash(t.Context(), func(drop func(*meta.Trashed) error) error { return drop(records["public"]) }, nil), meta.NotPermitted), true)
	r.equal("her period", errors.Is(r.client.SetTrashPeriod(t.Context(), 0), meta.NotPermitted), true)
	must(r.undelete(Restoration{}, "/t", ""))
	r.failed(map[string]error{"/t": errNotHers, "/t/shut": meta.AccessDenied})
	must(r.undelete(Restoration{}, "/t", "/u"))
	r.failed(map[string]error{"/t/shut": meta.AccessDenied, "/t/open/secret": meta.AccessDenied})
	r.equal("hers now", r.find("/u", Query{}, "type", "f", "user", "1000"), []string{"/u/open/hers", "/u/open/public"})
	r.equal("her attribute", r.send(meta.Request{Op: meta.OpGetXattr, Path: "/u/open/hers", Name: "user.large"}).Value, large)
}

func TestAFormerOwnerIsNotShownAFilesLaterXattrs(t *testing.T) {
	r := newRig(t)
	r.become(gatewaytest.User)
	r.send(meta.Request{Op: meta.OpCreate, Path: "f", Mode: 0o600, Value: "tape:1"})
	r.send(meta.Request{Op: meta.OpSetXattr, Path: "f", Name: "user.a", Value: strings.Repeat("v", 300)})
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetSize})
	r.cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetUID, UID: 7}})
	must(r.undelete(Restoration{}, "/f", "/copy"))
	r.failed(map[string]error{"/f": meta.AccessDenied})
}

func TestWhatHasExpiredOrBeenDroppedStaysGone(t *testing.T) {
	r := newRig(t)
	must(0, r.client.SetTrashPeriod(t.Context(), 30*time.Minute))
	r.shell("mkdir -p t/a t/b; echo a > t/a/f; echo b > t/b/f")
	r.put("t", "/t")
	r.removeTree("/t")
	must(0, DropTrash(t.Context(), r.client, "/t/a", r, func(*meta.Trashed) bool { return true }, func(*meta.Trashed) {}))
	r.equal("after dropping", r.trash("/"), []string{"/t/b/f root", "/t/b root", "/t root"})
	r.cell.Skip(31 * time.Minute)
	r.equal("after the period", r.trash("/"), []string(nil))
}

func TestAStrangerWhoTakesARemovedDirectorysNameGetsNoneOfItsFiles(t *testing.T) {
	mkdir, symlink := meta.Request{Op: meta.OpMkdir, Path: "t", Mode: 0o755}, meta.Request{Op: meta.OpSymlink, Path: "t", Value: "public"}
	for name, c := range map[string]struct {
		path           string
		before, during []meta.Request
	}{
		"by a symlink":                  {path: "/t", before: []meta.Request{symlink}},
		"by a directory that she drops": {path: "/t/secret", before: []meta.Request{mkdir, {Op: meta.OpRmdir, Path: "t"}}},
		"by a symlink meanwhile":        {path: "/t", during: []meta.Request{symlink}},
		"by a directory meanwhile":      {path: "/t", during: []meta.Request{mkdir}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.shell("mkdir -m 700 t; echo secret > t/secret")
			r.put("t", "/t")
			r.removeTree("/t")
			r.send(meta.Request{Op: meta.OpMkdir, Path: "public", Mode: 0o755})
			for _, request := range c.before {
				r.cell.Plant(meta.Call{Caller: gatewaytest.User, Request: request})
			}
			take := sync.OnceFunc(func() {
				for _, request := range c.during {
					r.cell.Interpose(meta.Call{Caller: gatewaytest.User, Request: request})
				}
			})
			r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
				if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpMkdir }) {
					take()
				}
				return gatewaytest.Answered
			})
			must(r.undelete(Restoration{}, c.path, ""))
			found := r.find("/", Query{}, "name", "secret")
			r.equal("files and failures", len(found)+len(r.failures), 1)
			for _, file := range found {
				if dir := must(r.client.Stat(t.Context(), path.Dir(file))); dir.UID != 0 || dir.Mode != 0o700 {
					t.Errorf("%s is in a directory of uid %d with mode %o", file, dir.UID, dir.Mode)
				}
			}
		})
	}
}

func TestTheOwnerOfARemovedLinkIsNotShownTheFilesLastXattrs(t *testing.T) {
	r := newRig(t)
	r.become(gatewaytest.User)
	r.send(meta.Request{Op: meta.OpCreate, Path: "f", Mode: 0o600})
	r.send(meta.Request{Op: meta.OpSetXattr, Path: "f", Name: "user.a", Value: strings.Repeat("v", 300)})
	r.send(meta.Request{Op: meta.OpLink, Path: "f", ToPath: "link"})
	r.send(meta.Request{Op: meta.OpUnlink, Path: "link"})
	for _, request := range []meta.Request{
		{Op: meta.OpSetAttr, Path: "f", Set: meta.SetUID, UID: 7},
		{Op: meta.OpSetXattr, Path: "f", Name: "user.a", Value: strings.Repeat("secret", 50)},
		{Op: meta.OpUnlink, Path: "f"},
	} {
		r.cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: request})
	}
	must(r.undelete(Restoration{}, "/link", ""))
	r.failed(map[string]error{"/link": meta.AccessDenied})
}

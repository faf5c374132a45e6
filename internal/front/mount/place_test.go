package mount

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// snapshots makes the directories s1 to s<count>, each with a link to the same file f.
func (r *rig) snapshots(admin *Mount, count int) {
	r.shell(admin, 0, fmt.Sprintf(`mkdir -m 700 closed && mkdir -m 777 s1 && echo old >s1/f && chown %d s1/f &&
		for i in $(seq 2 %d); do cp -al s1 s$i; done`, gatewaytest.User.UID, count), "")
}

// watch returns a function that checks the paths of the changes in a directory since its last call.
func (r *rig) watch(dir string) func(what string, want ...string) {
	cursor := must(r.session.Do(r.Context(), &meta.Request{Op: meta.OpWatch, Path: dir})).Cursor
	return func(what string, want ...string) {
		r.Helper()
		reply := must(r.client.Do(r.Context(), &meta.Request{Op: meta.OpChanges, Path: dir, Cursor: cursor}))
		cursor = reply.Cursor
		var got []string
		for _, event := range reply.Events {
			got = append(got, event.Path)
		}
		if !slices.Equal(got, want) {
			r.Errorf("after %s, the feed of %s holds %q, want %q", what, dir, got, want)
		}
	}
}

// awaiter returns a function that waits for one more change in a directory.
func (r *rig) awaiter(dir string) func() {
	watcher := must(r.client.Watch(r.Context(), dir, 0))
	return func() {
		ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
		defer cancel()
		must(watcher.Next(ctx))
	}
}

func TestAChangeThroughAnyLinkIsAnnouncedThereAtOnce(t *testing.T) {
	cases := map[string]struct{ links, removed int }{
		"the seventeenth":   {17, 0},
		"after rotation":    {20, 16},
		"the last one left": {17, 16},
		"the second":        {2, 0},
	}
	for name, c := range cases {
		for _, caller := range []meta.Caller{gatewaytest.Admin, gatewaytest.User} {
			t.Run(name+"/"+caller.Name, func(t *testing.T) {
				r := newRig(t)
				admin := r.mount()
				r.snapshots(admin, c.links)
				r.shell(admin, 0, fmt.Sprintf("for i in $(seq %d); do rm -r s$i; done", c.removed), "")
				m := r.mountAs(caller, time.Minute)
				dir := fmt.Sprint("s", c.links)
				path := m.path(dir + "/f")
				heard := r.watch(dir)

				// The kernel learns of another link last, if there is one.
				must(os.Stat(path))
				must(os.Stat(m.path(fmt.Sprintf("s%d/f", c.removed+1))))
				r.ok(m.write(dir+"/f", "new"))
				heard("a write", "f")
				r.ok(os.Truncate(path, 1))
				heard("truncate", "f")
				r.ok(os.Chmod(path, 0o600))
				heard("chmod", "f")
				r.ok(unix.Setxattr(path, "user.k", []byte("v"), 0))
				heard("setxattr", "f")
				r.ok(unix.Removexattr(path, "user.k"))
				heard("removexattr", "f")
			})
		}
	}
}

func TestAnOpenFileKeepsItsOwnPlace(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.snapshots(m, 18)
	file := must(os.OpenFile(m.path("s17/f"), os.O_WRONLY, 0))
	defer file.Close()
	heard := r.watch("s17")
	last := r.awaiter("s18")
	must(os.Stat(m.path("s18/f")))
	must(file.WriteString("one"))
	r.ok(file.Sync())
	heard("a look at another link and a save", "f")
	last()

	// The handle's place is now empty, so the new name hears with the other links, and before the last.
	r.ok(os.Rename(m.path("s17/f"), m.path("s17/g")))
	must(file.WriteString("two"))
	r.ok(file.Sync())
	last()
	heard("a rename and a save", "f", "g", "g")
}

func TestAnOpenFileWorksWhateverBecomesOfItsLink(t *testing.T) {
	for name, script := range map[string]string{
		"renamed":   "mv s20/f s20/g",
		"shut away": "mv s20/f closed/f",
		"removed":   "rm s20/f",
		"replaced":  "rm s20/f && echo other >s20/f && chmod 666 s20/f",
		"closed":    "chmod 700 s20",
		"read-only": "chmod 444 s20/f",
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			admin := r.mount()
			r.snapshots(admin, 20)
			r.shell(admin, 0, "chmod 700 s{1..16}", "")
			user := r.mountAs(gatewaytest.User, 0)
			file := must(os.OpenFile(user.path("s20/f"), os.O_RDWR, 0))
			defer file.Close()
			r.shell(admin, 0, script, "")

			_, err := file.Stat()
			r.ok(err)
			r.ok(unix.Flock(int(file.Fd()), unix.LOCK_EX))
			must(file.WriteString("new\n"))
			r.ok(file.Sync())
			r.ok(file.Chmod(0o640))
			r.ok(unix.Fsetxattr(int(file.Fd()), "user.k", []byte("v"), 0))
			must(unix.Fgetxattr(int(file.Fd()), "user.k", make([]byte, 8)))
			must(file.WriteString("more"))
			r.ok(file.Close())
			r.holds(admin.path("s19/f"), "new\nmore")
			if name == "replaced" {
				r.holds(admin.path("s20/f"), "other\n")
			}
		})
	}
}

func TestASaveUnderALockIsFencedAndGuarded(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.snapshots(m, 17)
	sent := make(chan meta.Request, 16)
	r.cell.Decide(func(_ int, calls []meta.Call) (fate gatewaytest.Fate) {
		for _, call := range calls {
			if call.Request.Op == meta.OpSetAttr {
				sent <- call.Request
			}
		}
		return fate
	})
	var holder uint64
	save := func(name string, meanwhile func()) meta.Request {
		file := must(os.Create(m.path(name)))
		defer file.Close()
		r.ok(unix.Flock(int(file.Fd()), syscall.LOCK_EX))
		holder = m.leases(file)[0].session.ID()
		meanwhile()
		must(file.WriteString("new"))
		r.ok(file.Close())
		if len(sent) != 1 {
			t.Fatalf("%s was saved with %d requests", name, len(sent))
		}
		return <-sent
	}
	linked := save("s17/f", func() {})
	if linked.Handle == 0 || linked.IfVersion == 0 || linked.Session != holder {
		t.Errorf("a file with many links was saved by %+v", linked)
	}
	single := save("s1/single", func() {
		must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpRename, Path: "s1/single", ToPath: "s2/single"}))
	})
	if single.Handle == 0 || single.IfVersion == 0 || single.Session != holder {
		t.Errorf("a file with one link was saved by %+v", single)
	}
}

func TestTheClientsViewReadsTheLastOfManyLinks(t *testing.T) {
	r := newRig(t)
	admin := r.mount()
	r.snapshots(admin, 17)
	r.shell(admin, 0, "rm -r s{1..16}", "")
	text, err := fs.ReadFile(r.dial(gatewaytest.User).FS(t.Context(), r.store), "s17/f")
	if err != nil || string(text) != "old\n" {
		t.Errorf("read %q, %v", text, err)
	}
}

// TestNoCallNeedsASearch uses a file whose backlink is short, which its number alone does not find.
func TestNoCallNeedsASearch(t *testing.T) {
	r := newRig(t)
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpCreate, Path: "deposit", Mode: 0o666, Prefix: 2}))
	m := r.mountAs(gatewaytest.User, 0)
	sent := r.record()
	r.shell(m, 0, "echo text >>deposit; touch deposit; test -w deposit; stat -c %s deposit; cat deposit", "5\ntext")
	r.ok(unix.Setxattr(m.path("deposit"), "user.k", []byte("v"), 0))
	must(unix.Listxattr(m.path("deposit"), make([]byte, 64)))
	if slices.ContainsFunc(sent(), func(request meta.Request) bool { return request.Op == meta.OpPlaces }) {
		t.Error("the gateway had to search for the file")
	}
}

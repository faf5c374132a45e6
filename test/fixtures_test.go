package test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"ledgerline/blob"
	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// fixtures are one of each thing that a cell keeps, made by an earlier release's commands and mount.
type fixtures struct {
	*witness
	// from is the release whose commands and mount are used.
	from  release
	store string
	// barred is the configuration of a client whose certificate has been revoked.
	barred string
	// described is all beneath /kept, by path.
	described map[string]string
	// cursors has the one that was given out before each event of the feed of /fed, and the next.
	cursors []uint64
	// fed is the inode of /fed, which a cursor of rules 5 needs.
	fed, lease, draft uint64
}

// writtenFiles each hold their own path. All but the first are locked.
var writtenFiles = []string{"/kept/plain/f", "/kept/held/f", "/kept/retained/f", "/kept/governed/f", "/kept/vault/f"}

// fillFixtures takes the folder that has the cluster's authority.
func (r *rig) fillFixtures(from release, authority string) *fixtures {
	h := &fixtures{witness: r.newWitness(), from: from, store: filepath.Join(r.TempDir(), "store")}
	r.must(os.Mkdir(h.store, 0o700))
	h.old("store", "set", h.store)
	h.old("mkdir", "-p", "/fed", "/limited", "/busy/sub", "/kept/held-link", "/kept/retained-link", "/kept/above/box")
	for _, path := range writtenFiles {
		h.old("mkdir", filepath.Dir(path))
	}
	h.old("vault", "create", "/kept/vault", "--mode", "compliance", "--period", "3650d", "--settle", "1s")
	h.writeFiles()
	for _, dir := range []string{"/kept/held", "/kept/retained"} {
		h.old("ln", dir+"/f", dir+"-link/f")
	}
	h.old("ln", "-s", "f", "/kept/plain/symlink")
	h.old("touch", "/busy/f")
	h.old("ln", "/busy/f", "/busy/sub/f")
	h.demand(meta.OK, meta.Request{Op: meta.OpSetXattr, Path: "/kept/plain/f", Name: "user.large", Value: strings.Repeat("x", 4000)})
	h.old("hold", "case", "/kept/held/f", "/kept/above/box")
	h.old("retain", "--until", "2200-01-01T00:00:00Z", "--mode", "compliance", "/kept/retained/f")
	h.old("retain", "--until", "2200-01-01T00:00:00Z", "--mode", "governance", "/kept/governed/f")
	h.old("quota", "set", "/limited", "--bytes", "1000")
	h.demand(meta.OK, meta.Request{Op: meta.OpCreate, Path: "/limited/f", Size: 600})
	watch := h.demand(meta.OK, meta.Request{Op: meta.OpWatch, Path: "/fed"})
	h.fed, h.cursors = watch.Attr.Inode, []uint64{watch.Cursor}
	h.addEvent()
	h.lease = h.demand(meta.OK, meta.Request{Op: meta.OpAcquire, Path: "/kept/plain/f", LeaseMode: meta.Exclusive, TTL: meta.MaxTTLMillis}).Lease.ID

	out := filepath.Join(r.TempDir(), "mallory")
	h.old("cert", "issue", "mallory", "--dir", authority, "--out", out, "--uid", "1000", "--gid", "1000")
	h.barred = filepath.Join(out, "client.toml")
	h.old("stat", "/", "--config", h.barred)
	h.old("cert", "revoke", "mallory", "--dir", authority)
	r.await("the deposit to settle", func(cell.Status) bool {
		return r.do(meta.Request{Op: meta.OpStat, Path: "/kept/vault/f"}).Attr.RetainMode != 0
	})
	h.described = h.describe()
	return h
}

// oldCommand prepares one of the earlier release.
func (h *fixtures) oldCommand(args ...string) *exec.Cmd {
	dir, err := h.from()
	h.must(err)
	command := exec.CommandContext(h.patiently(), filepath.Join(dir, "ledgerline"), args...)
	command.Env = append(os.Environ(), "LEDGERLINE_CONFIG="+h.Config())
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (h *fixtures) old(args ...string) {
	h.Helper()
	printed, err := h.oldCommand(args...).CombinedOutput()
	if err != nil {
		h.Fatalf("the earlier release's ledgerline %s: %v\n%s", strings.Join(args, " "), err, printed)
	}
}

// inOldMount lends a function the folder of a mount of the earlier release.
func (h *fixtures) inOldMount(use func(dir string)) {
	dir := mounttest.Dir(h.T)
	mount := h.oldCommand("mount", dir)
	mount.Stderr = h.Output()
	out, err := mount.StdoutPipe()
	h.must(err)
	h.must(mount.Start())
	defer mount.Wait()
	defer mount.Process.Signal(syscall.SIGTERM)
	_, err = bufio.NewReader(out).ReadString('\n')
	h.must(err)
	use(dir)
}

func (h *fixtures) writeFiles() {
	h.inOldMount(func(dir string) {
		for _, path := range writtenFiles {
			h.must(os.WriteFile(dir+path, []byte(path), 0o644))
		}
	})
}

func (h *fixtures) expectOldMountWorks() {
	h.inOldMount(func(dir string) {
		h.must(os.WriteFile(dir+"/busy/late", []byte("/busy/late"), 0o644))
		for _, path := range []string{"/busy/late", "/kept/vault/f"} {
			got, err := os.ReadFile(dir + path)
			if string(got) != path {
				h.Errorf("the earlier release's mount reads %q from %s (%v)", got, path, err)
			}
		}
	})
}

// addDefault makes a default retention, with a draft beneath it that is still open.
func (h *fixtures) addDefault() {
	h.old("mkdir", "-p", "/kept/default/sub")
	h.old("retain", "--default", "3650d", "--mode", "compliance", "/kept/default")
	h.draft = h.demand(meta.OK, meta.Request{Op: meta.OpCreate, Path: "/kept/default/draft", Size: 1, Flags: meta.AndOpen, Access: meta.Write}).Handle
	h.described = h.describe()
}

func (h *fixtures) addEvent() {
	count := len(h.cursors) - 1
	h.demand(meta.OK, meta.Request{Op: meta.OpCreate, Path: fmt.Sprint("/fed/", count)})
	h.cursors = append(h.cursors, h.do(meta.Request{Op: meta.OpChanges, At: h.fed, Cursor: h.cursors[count]}).Cursor)
}

// rejoin follows a restart of the rig's client, which has given up the lease.
func (h *fixtures) rejoin() {
	var err error
	h.session, err = h.client.OpenSession(h.patiently(), time.Hour)
	h.must(err)
	h.lease = 0
}

func (h *fixtures) describe() map[string]string {
	described := map[string]string{}
	for dirs := []string{"/kept"}; len(dirs) > 0; dirs = dirs[1:] {
		for entry, err := range h.client.List(h.patiently(), dirs[0]) {
			h.must(err)
			path, attr := dirs[0]+"/"+entry.Name, entry.Attr
			if attr.Type == meta.TypeDirectory {
				dirs = append(dirs, path)
			} else if attr.RetainMode != 0 {
				attr.DefaultMode, attr.DefaultPeriod = 0, 0 // only rules 5 show a default that has been applied
			}
			described[path] = fmt.Sprintf("%+v", attr)
			for _, name := range h.do(meta.Request{Op: meta.OpListXattr, Path: path}).Names {
				described[path] += name + h.do(meta.Request{Op: meta.OpGetXattr, Path: path, Name: name}).Value
			}
		}
	}
	return described
}

func (h *fixtures) expectWhole() {
	h.Helper()
	now := h.describe()
	for path, was := range h.described {
		if now[path] != was {
			h.Errorf("%s is now\n%.500s, and was\n%.500s", path, now[path], was)
		}
	}
	store, err := blob.Open(h.patiently(), h.client, "")
	h.must(err)
	for i, path := range writtenFiles {
		h.expectContents(store, &h.do(meta.Request{Op: meta.OpStat, Path: path}).Attr, path)
		if i > 0 {
			h.demand(meta.Retained, meta.Request{Op: meta.OpUnlink, Path: path})
			h.demand(meta.Retained, meta.Request{Op: meta.OpSetAttr, Path: path, Set: meta.SetSize})
		}
	}
	if usage := h.do(meta.Request{Op: meta.OpUsage, Path: "/limited"}).Usage; usage.Files != 1 || usage.Bytes != 600 {
		h.Errorf("the volume's figures are %+v", usage)
	}
	h.demand(meta.NoSpace, meta.Request{Op: meta.OpCreate, Path: "/limited/more", Size: 600})
	if h.lease != 0 {
		h.demand(meta.OK, meta.Request{Op: meta.OpRenew, Lease: h.lease, TTL: meta.MaxTTLMillis})
		h.demand(meta.OK, meta.Request{Op: meta.OpStat, Handle: h.handle})
	}
	h.expectCursorsGood()
}

// expectStillBarred takes seconds, since a client goes on trying.
func (h *fixtures) expectStillBarred() {
	h.expectRefusal("revoked", "stat", "/", "--config", h.barred)
}

// expectCursorsGood resumes at every cursor that the feed has given out, and reads across whatever gap follows.
func (h *fixtures) expectCursorsGood() {
	h.Helper()
	h.addEvent()
	last := len(h.cursors) - 1
	for i, cursor := range h.cursors[:last] {
		events := h.do(meta.Request{Op: meta.OpChanges, At: h.fed, Cursor: cursor, Limit: 2}).Events
		if len(events) != min(2, last-i) || events[0].Path != fmt.Sprint(i) || events[len(events)-1].Path != fmt.Sprint(i+len(events)-1) {
			h.Fatalf("the cursor before event %d gives %+v", i, events)
		}
	}
}

// expectPathsProtected ends by lifting the hold, which must free them all.
func (h *fixtures) expectPathsProtected() {
	h.Helper()
	for _, dir := range []string{"held", "held-link", "retained", "retained-link", "governed", "above"} {
		h.demand(meta.Retained, meta.Request{Op: meta.OpRename, Path: "/kept/" + dir, ToPath: "/kept/gone"})
	}
	h.old("hold", "--lift", "case", "/kept/held/f")
	for _, dir := range []string{"/kept/held", "/kept/held-link"} {
		h.demand(meta.OK, meta.Request{Op: meta.OpRename, Path: dir, ToPath: dir + "-moved"})
	}
}

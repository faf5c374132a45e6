package mount

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/meta"
)

func TestAnotherMountSeesEachChangeAtOnce(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	_, err := os.Stat(there.path("f"))
	r.want(err, syscall.ENOENT)
	r.ok(here.write("f", "one"))
	r.holds(there.path("f"), "one")
	stillOpen := must(os.Open(there.path("f")))
	defer stillOpen.Close()
	must(io.ReadAll(stillOpen))
	for _, text := range []string{"two", "longer", ""} {
		r.ok(here.write("f", text))
		r.holds(there.path("f"), text)
	}
	r.shell(here, 0, "chmod 600 f; mv f g", "")
	r.shell(there, 0, "test ! -e f && stat -c %a g", "600")
}

func TestACacheKeepsContentsCloseToOpen(t *testing.T) {
	r := newRig(t)
	here, cached := r.mount(), r.mountAs(gatewaytest.Admin, time.Hour)
	r.ok(here.write("f", "one"))
	r.holds(cached.path("f"), "one")
	r.ok(here.write("f", "one two"))
	r.shell(cached, 0, "cat f", "one two")
	r.ok(here.write("f", "one two three"))
	r.shell(cached, 0, "echo ' four' >> f; cat f", "one two three four")
}

func TestACachedNameLeadsNoWriterToARemovedFile(t *testing.T) {
	r := newRig(t)
	cached, there := r.mountAs(gatewaytest.Admin, time.Hour), r.mount()
	r.ok(there.write("f", "old"))
	holder, reader := r.open(there.path("f")), r.openWith(cached.path("f"), os.O_RDONLY)
	r.ok(os.Remove(holder.Name()))
	r.ok(cached.write("f", "new"))
	r.holds(there.path("f"), "new")

	// A way that needs no name still leads to it.
	nameless := fmt.Sprint("/proc/self/fd/", reader.Fd())
	must(r.openWith(nameless, os.O_WRONLY).WriteString("O"))
	r.holds(nameless, "Old")
}

func TestASecondCachedNameLeadsNoWriterToARemovedFile(t *testing.T) {
	runtime.LockOSThread() // both writes come from one thread
	defer runtime.UnlockOSThread()
	r := newRig(t)
	cached, there := r.mountAs(gatewaytest.Admin, time.Hour), r.mount()
	r.ok(there.write("a", "old"))
	r.open(there.path("a"))
	must(os.Stat(cached.path("a")))
	r.ok(os.Rename(there.path("a"), there.path("b")))
	must(os.Stat(cached.path("b")))
	r.ok(os.Remove(there.path("b")))
	for _, name := range []string{"a", "b"} {
		r.ok(cached.write(name, "new"))
		r.holds(there.path(name), "new")
	}
}

// TestRandomEdits compares a file with a model in memory, here after each edit
// and on another mount and in the cell after each sync.
func TestRandomEdits(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	file := must(os.Create(here.path("f")))
	defer file.Close()
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var model []byte
	grow := func(size int) { model = append(model, make([]byte, max(size-len(model), 0))...) }
	for step := range 300 {
		at, length := random.IntN(200_000), 1+random.IntN(80_000)
		switch random.IntN(6) {
		case 0:
			r.ok(file.Truncate(int64(at)))
			grow(at)
			model = model[:at]
		case 1:
			at *= random.IntN(2)
			r.ok(os.Truncate(file.Name(), int64(at)))
			grow(at)
			model = model[:at]
		case 2:
			r.ok(unix.Fallocate(int(file.Fd()), 0, int64(at), int64(length)))
			grow(at + length)
		case 3:
			r.ok(file.Sync())
			digest := must(r.client.Stat(t.Context(), "f")).Digest
			isBlank := digest == meta.Digest{} && bytes.Count(model, []byte{0}) == len(model)
			if !bytes.Equal(must(os.ReadFile(there.path("f"))), model) || !isBlank && digest != sha256.Sum256(model) {
				t.Fatalf("step %d: the stored file differs", step)
			}
		default:
			grow(at + length)
			must(source.Read(model[at : at+length]))
			must(file.WriteAt(model[at:at+length], int64(at)))
		}
		if !bytes.Equal(must(os.ReadFile(file.Name())), model) {
			t.Fatalf("step %d: the open file differs", step)
		}
	}
}

func TestDamagedContentsAreNeverRead(t *testing.T) {
	mounttest.NeedRoot(t, "to overwrite a read-only blob")
	r := newRig(t)
	m := r.mount()
	for i, damage := range []func(string) error{
		func(path string) error { return os.WriteFile(path, []byte("forge"), 0) },
		func(path string) error { return os.Truncate(path, 2) },
		os.Remove,
	} {
		name := fmt.Sprint(i)
		r.ok(m.write(name, "truth"))
		gatewaytest.Eventually(t, "the scratch copy is dropped", func() bool { return !m.hasScratch(name) })
		r.ok(damage(filepath.Join(r.storeDir, must(r.client.Stat(t.Context(), name)).Locator)))
		_, err := os.ReadFile(m.path(name))
		r.want(err, syscall.EIO)
	}
}

func (m *Mount) hasScratch(name string) bool {
	n := m.fs.nodes.get(must(os.Stat(m.path(name))).Sys().(*syscall.Stat_t).Ino)
	n.work.Lock()
	defer n.work.Unlock()
	return n.scratch != nil
}

func TestTheCellPointsOnlyAtStoredContents(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.ok(os.RemoveAll(r.storeDir))
	r.ok(os.WriteFile(r.storeDir, nil, 0o600))
	r.want(m.write("f", "text"), syscall.EIO)
	// The release tries once more. If the unmount came first, it would rightly report the loss.
	gatewaytest.Eventually(t, "the draft is given up", func() bool { return !m.hasScratch("f") })
	if attr := must(r.client.Stat(t.Context(), "f")); attr.Size != 0 || attr.Locator != "" {
		t.Errorf("the file became %+v", attr)
	}
}

func TestAnOpenFileOutlivesItsNameAndACollection(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "old"))
	file := must(os.OpenFile(here.path("f"), os.O_RDWR, 0))
	r.ok(os.Remove(there.path("f")))
	if removed := r.collect(); removed != 0 {
		t.Fatalf("collected %d blobs", removed)
	}
	must(file.WriteAt([]byte("er"), 3))
	r.ok(file.Sync())
	if removed := r.collect(); removed != 1 {
		t.Fatalf("collected %d blobs, and not just the one that was replaced", removed)
	}
	r.holds(fmt.Sprint("/proc/self/fd/", file.Fd()), "older")
	r.ok(file.Close())
	gatewaytest.Eventually(t, "the blob is collected", func() bool { return r.collect() == 1 })
}

func TestAFileWithNoNameIsOneFileOnEveryMount(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "0"))
	files := []*os.File{r.open(here.path("f")), r.open(there.path("f"))}
	r.ok(os.Remove(here.path("f")))
	for turn := range 6 {
		file := files[turn%2]
		r.ok(flock(file, unix.LOCK_EX))
		if count := readAt(file, 0, 1); count != fmt.Sprint(turn) {
			t.Fatalf("turn %d read %s", turn, count)
		}
		must(file.WriteAt(fmt.Append(nil, turn+1), 0))
		r.ok(flock(file, unix.LOCK_UN))
	}
}

// TestCollectionBesideWritersAndRenames has two mounts rewrite the same files
// while their directory keeps moving and the collector never rests.
func TestCollectionBesideWritersAndRenames(t *testing.T) {
	// A rewrite that the other mount overtook is refused, and made again until it is saved.
	t.Run("shared files", func(t *testing.T) { collectBesideWriters(t, 1000, func(_, turn int) int { return turn % 2 }) })
	// With no rival, neither the collector nor the renames may cause a refusal.
	t.Run("a file for each mount", func(t *testing.T) { collectBesideWriters(t, 1, func(mount, _ int) int { return mount }) })
}

func collectBesideWriters(t *testing.T, tries int, rewritten func(mount, turn int) (file int)) {
	r := newRig(t)
	mounts := []*Mount{r.mount(), r.mount()}
	r.shell(mounts[0], 0, "mkdir -p a/d z/d; for f in 0 1; do echo -n 0000 > a/d/$f; done", "")
	var writers, others sync.WaitGroup
	var done atomic.Bool
	var collected int
	for w := range 4 {
		dir := must(os.Open(mounts[w%2].path("a/d")))
		defer dir.Close()
		writers.Go(func() {
			for i := range 40 {
				path := func(file int) string { return fmt.Sprintf("/proc/self/fd/%d/%d", dir.Fd(), file) }
				err := error(syscall.ESTALE)
				for try := 0; try < tries && errors.Is(err, syscall.ESTALE); try++ {
					err = os.WriteFile(path(rewritten(w%2, i)), bytes.Repeat([]byte{byte(i)}, 4), 0)
				}
				if err != nil {
					t.Error(err)
				}
				// A writer on the same machine may have emptied the file just now.
				if text, err := os.ReadFile(path(i % 2)); err != nil || len(slices.Compact(text)) > 1 {
					t.Errorf("read %q, %v", text, err)
				}
			}
		})
	}
	others.Go(func() {
		for !done.Load() {
			collected += r.collect()
		}
	})
	others.Go(func() {
		for !done.Load() {
			must(0, r.session.Rename(t.Context(), "a/d", "z/d", meta.Exchange))
		}
	})
	writers.Wait()
	done.Store(true)
	others.Wait()
	if collected == 0 {
		t.Error("nothing was collected")
	}
	r.shell(mounts[0], 0, "cat ?/d/? | wc -c", "8")
}

func TestANameThatIsRenamedOverAlwaysOpens(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "text"))
	var done atomic.Bool
	go func() {
		defer done.Store(true)
		for range 100 {
			if err := errors.Join(there.write("new", "text"), os.Rename(there.path("new"), there.path("f"))); err != nil {
				t.Error(err)
			}
		}
	}()
	for !done.Load() {
		if text, err := os.ReadFile(here.path("f")); string(text) != "text" {
			t.Errorf("read %q, %v", text, err)
		}
	}
}

// TestAStrangerFoilsNoSave has the stranger's request arrive just before each try to save.
func TestAStrangerFoilsNoSave(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.makeVault("v")
	for _, name := range []string{"private", "v/private"} {
		file := must(os.OpenFile(m.path(name), os.O_WRONLY|os.O_CREATE, 0o600))
		must(file.WriteString("text"))
		r.cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
			r.cell.Interpose(meta.Call{Caller: gatewaytest.User, Request: meta.Request{Op: meta.OpSetAttr, Path: name}})
			return gatewaytest.Answered
		})
		r.ok(file.Close())
		r.holds(m.path(name), "text")
	}
	if copies := r.collect(); copies != 0 {
		t.Errorf("the saves left %d copies in the store", copies)
	}
}

// TestCreatingOpensANameThatComesAndGoes has another client make the name before each create, and at first remove it before each lookup.
func TestCreatingOpensANameThatComesAndGoes(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	creates := 0
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			rival := meta.Request{Op: meta.OpUnlink, Path: "f"}
			if call.Request.Op == meta.OpCreate {
				creates++
				rival = meta.Request{Op: meta.OpCreate, Path: "f", Mode: 0o644}
			}
			if call.Request.Path == "f" && (creates < 5 || rival.Op == meta.OpCreate) {
				r.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: rival})
			}
		}
		return gatewaytest.Answered
	})
	r.ok(m.write("f", "text"))
	r.holds(m.path("f"), "text")
}

func TestALostSession(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	named, nameless := must(os.Create(m.path("named"))), must(os.Create(m.path("nameless")))
	r.ok(os.Remove(nameless.Name()))
	must(named.WriteString("kept"))
	must(nameless.WriteString("lost"))
	must(r.client.Do(t.Context(), &meta.Request{Op: meta.OpCloseSession, Session: m.fs.cell.adopt(nil).ID()}))

	r.ok(named.Close())
	r.holds(r.mount().path("named"), "kept")
	r.want(nameless.Close(), syscall.ESTALE)
	r.ok(os.Mkdir(m.path("after"), 0o755))
}

func TestAReaderKeepsItsFileThroughALostSession(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.ok(r.mount().write("f", "text"))
	reader := r.openWith(m.path("f"), os.O_RDONLY)
	before := m.nodeOf(reader).handleIDs()
	r.endSession(m)
	r.ok(m.write("after", ""))
	r.holds(m.path("after"), "") // this finds the loss sooner than a keepalive would
	gatewaytest.Eventually(t, "the file is opened again", func() bool { return !slices.Equal(m.nodeOf(reader).handleIDs(), before) })
	r.ok(r.session.Unlink(t.Context(), "f"))
	r.collect()
	if text := readAt(reader, 0, 100); text != "text" {
		t.Errorf("it reads %q", text)
	}
}

func TestAFileThatIsRemovedAsItIsOpenedOutlivesACollection(t *testing.T) {
	mounttest.NeedRoot(t, "for a mount that serves every user")
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "text"))
	r.awaitReleases(there)
	r.removeAtOpen("f")
	reader := r.openWith(here.path("f"), os.O_RDONLY)
	r.collect()
	text, err := io.ReadAll(reader)
	if string(text) != "text" {
		t.Errorf("read %q, %v", text, err)
	}
}

func TestAFileThatIsRemovedAndCollectedAsItIsOpenedIsNotFound(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "text"))
	r.awaitReleases(there)
	r.ok(os.Remove(filepath.Join(r.storeDir, must(r.client.Stat(t.Context(), "f")).Locator)))
	r.removeAtOpen("f")
	_, err := os.Open(here.path("f"))
	r.want(err, syscall.ENOENT)
}

// removeAtOpen has another client remove a name just before the cell gets an open.
func (r *rig) removeAtOpen(name string) {
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Request.Op == meta.OpOpen }) {
			r.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpUnlink, Path: name}})
		}
		return gatewaytest.Answered
	})
}

func TestCallsOutlastRefusalsAndLostReplies(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	fates := []gatewaytest.Fate{gatewaytest.Overloaded, gatewaytest.Answered, gatewaytest.Doubted, gatewaytest.NoMajority, gatewaytest.Answered}
	bundles := 0
	r.cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		bundles++
		return fates[bundles%len(fates)]
	})
	r.shell(m, 0, "mkdir d && echo text > d/f && mv d e && cat e/f", "text")
}

func TestErrnosSayWhetherACallTookEffect(t *testing.T) {
	fs := newRig(t).mount().fs
	for err, want := range map[error]syscall.Errno{
		meta.NoMajority: syscall.EAGAIN, meta.OutcomeUnknown: syscall.EIO, meta.CrossVolume: syscall.EXDEV,
	} {
		if got := syscall.Errno(fs.status(err)); got != want {
			t.Errorf("%v became %v", err, got)
		}
	}
}

func TestRetention(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.shell(m, 1, "echo deed > deed; echo x > x; touch -d @1000 x; chmod 640 x", "")
	file := must(os.OpenFile(m.path("deed"), os.O_WRONLY, 0))
	must(file.WriteString("late"))
	must(r.session.Retain(t.Context(), "deed", meta.Compliance, time.Now().Add(time.Hour)))
	r.want(file.Close(), syscall.EPERM)
	for _, attempt := range []string{": > deed", "truncate -s 1 deed", "rm -f deed", "mv x deed", "mv deed y", "chmod 600 deed", "ln deed y"} {
		r.shell(m, 0, attempt, forbidden)
	}
	gatewaytest.Eventually(t, "the refused draft is dropped", func() bool { return !m.hasScratch("deed") })
	r.holds(m.path("deed"), "deed\n")

	r.makeVault("vault")
	r.shell(m, 0, "cp -a x vault/x && stat -c '%u %a %Y' vault/x", "1 640 1000")
	r.shell(m, 1, "{ cat x; cat deed; } > vault/both; cat vault/both", "x\ndeed")
	r.shell(m, 1, "{ truncate -s 9 vault/sized; cat x; } > vault/sized", "")
	for _, name := range []string{"x", "both", "sized"} {
		r.awaitLock("vault/" + name)
		r.shell(m, 0, "rm -f vault/"+name, forbidden)
	}
}

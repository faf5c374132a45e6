package mount

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// kill leaves the cell with no more of a mount than it would have of one that was killed.
func (r *rig) kill(m *Mount) {
	m.fs.cell.closed.Store(true) // it opens nothing again
	r.endSession(m)
	r.awaitSettlingTime("v/purged")
}

// deferLastCloses lets the close of a copy pass for the last, however busy the machine is.
func deferLastCloses(t *testing.T) {
	closeSlack.Store(int64(time.Hour))
	t.Cleanup(func() { closeSlack.Store(0) })
}

func (r *rig) isPart(name string) bool {
	return must(r.client.Do(r.Context(), &meta.Request{Op: meta.OpUsage, Path: name})).More
}

// replaceByAPI saves as a client that knows nothing of parts.
func (r *rig) replaceByAPI(name, text string) {
	attr := must(r.client.Stat(r.Context(), name))
	content := must(r.store.Put(r.Context(), attr, strings.NewReader(text), int64(len(text))))
	must(r.session.Do(r.Context(), &meta.Request{
		Op: meta.OpSetAttr, Path: name, Set: meta.SetContent, Size: content.Size, Digest: content.Digest, Value: content.Locator,
	}))
}

func TestAVaultLocksNoPartWhoseMountIsCutOffAfterItsSave(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m, synchronous := r.mountWith(r.dialImpatiently(), 0), r.mountSynchronous()
		r.depositPart(m, "v/synced")
		r.open(m.path("v/made"))
		must(r.open(synchronous.path("v/written")).WriteString("part"))
		unlocked := r.open(m.path("v/unlocked"))
		r.ok(errors.Join(flock(unlocked, unix.LOCK_EX), writing("part")(unlocked), flock(unlocked, unix.LOCK_UN)))
		modeless := must(os.OpenFile(m.path("v/modeless"), os.O_WRONLY|os.O_CREATE, 0))
		defer modeless.Close()
		r.ok(errors.Join(writing("part")(modeless), modeless.Sync(), modeless.Chmod(0o644)))

		file := r.depositPart(m, "v/cut off")
		defer r.decideFor(meta.OpSetAttr, gatewaytest.NoMajority)()
		must(file.WriteString("rest"))
		synchronous.fs.cell.close()
		r.kill(m)
		r.expectUnlocked("v/synced", "v/made", "v/written", "v/unlocked", "v/modeless", "v/cut off")
	})
}

func TestABlankDepositSettlesIfItsMountDiesBeforeTheRelease(t *testing.T) {
	r := newRig(t)
	r.makeVault("v")
	r.hideWriters()
	m := r.mount()
	deferLastCloses(t)
	holes := r.open(m.path("v/holes"))
	r.ok(holes.Truncate(page))
	r.ok(closeCopy(holes))
	r.ok(closeCopy(r.open(m.path("v/empty"))))
	r.kill(m)
	r.awaitLock("v/empty")
	r.awaitLock("v/holes")
}

func TestACloseThatWasNotTheLastIsTakenBack(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		r.hideWriters()
		m := r.mount()
		files := map[string]*os.File{}
		for _, name := range []string{"v/empty", "v/text", "v/finished"} {
			files[name] = r.open(m.path(name))
			r.ok(writing(strings.TrimPrefix(name, "v/empty"))(files[name]))
			r.ok(closeCopy(files[name]))
		}
		for name := range files {
			gatewaytest.Eventually(t, name+" is a part again", func() bool { return r.isPart(name) })
		}
		r.ok(files["v/finished"].Close())
		r.kill(m)
		r.awaitLock("v/finished")
		r.expectUnlocked("v/empty", "v/text")
	})
}

func TestAWriteFailsUnlessItCanTakeBackAClose(t *testing.T) {
	r := newRig(t)
	r.makeVault("v")
	r.hideWriters()
	m := r.mountWith(r.dialImpatiently(), 0)
	deferLastCloses(t)
	file := r.open(m.path("v/f"))
	must(file.WriteString("half"))
	r.ok(closeCopy(file))
	endOutage := r.decideFor(meta.OpSetAttr, gatewaytest.NoMajority)
	r.want(writing("rest")(file), syscall.EIO)
	r.want(file.Close(), syscall.EIO)
	endOutage()
	r.awaitReleases(m)
	gatewaytest.Eventually(t, "the cell is told", func() bool { return r.isPart("v/f") })
	r.expectUnlocked("v/f")
}

func TestACloseWhoseAnswerIsLostLeavesAPart(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mountWith(r.dialImpatiently(), 0)
		file := r.open(m.path("v/f"))
		must(file.WriteString("text"))
		var isLost bool
		r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
			for _, call := range calls {
				isLost = isLost || call.Set&meta.SetContent != 0
			}
			if isLost {
				return gatewaytest.Doubted
			}
			return gatewaytest.Answered
		})
		r.want(file.Close(), syscall.EIO)
		r.cell.Decide(nil)
		r.awaitReleases(m)
		r.expectUnlocked("v/f")
		r.ok(m.write("v/f", "text"))
		r.awaitLock("v/f")
	})
}

func TestASecondMountWaitsForADepositAndIsThenRefused(t *testing.T) {
	r := newRig(t)
	r.makeVault("v")
	here, there := r.mount(), r.mount()
	first := r.depositPart(here, "v/f")
	must(first.WriteString("next"))
	haste.Store(int64(takeoverTime - time.Second))
	r.want(there.write("v/f", "another's"), syscall.EBUSY)
	r.want(os.Truncate(there.path("v/f"), 0), syscall.EBUSY)
	haste.Store(0)
	r.holds(there.path("v/f"), "part")

	repeated := make(chan error)
	go func() { repeated <- useFile(there.path("v/f"), os.O_WRONLY, writingAt(" and rest", 4)) }()
	_, err := first.WriteAt([]byte("rest"), maxFileBytes)
	r.want(err, syscall.EFBIG)
	r.want(first.Close(), syscall.EFBIG)
	r.ok(<-repeated)
	r.awaitLock("v/f")
	r.holds(here.path("v/f"), "part and rest")
}

func TestAStalledWriterUnlocksNoDepositThatWasRepeated(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		here, there := r.mount(), r.mount()
		stall := func(name string) *os.File {
			file := r.depositPart(here, name)
			must(file.WriteString(" an"))
			return file
		}

		own := stall("v/same mount")
		r.ok(useFile(here.path("v/same mount"), os.O_WRONLY, writingAt("part and rest", 0)))
		gatewaytest.Eventually(t, "a deposit that was written anew is whole", func() bool { return !r.isPart("v/same mount") })
		r.ok(own.Close())
		r.awaitReleases(here)

		paused := stall("v/paused")
		n := here.nodeOf(paused)
		n.work.Lock() // it opens nothing again meanwhile
		r.endSession(here)
		err := useFile(there.path("v/paused"), os.O_WRONLY, writingAt(" AND REST", 4))
		n.work.Unlock()
		r.ok(err)
		r.want(paused.Close(), syscall.ESTALE)

		same := stall("v/same contents")
		n = here.nodeOf(same)
		n.work.Lock()
		r.endSession(here)
		err = there.write("v/same contents", "part")
		n.work.Unlock()
		r.ok(err)
		r.want(writingAt("rest", maxFileBytes)(same), syscall.EFBIG)
		r.want(same.Close(), syscall.EFBIG)
		r.awaitLock("v/same contents")
		r.awaitLock("v/same mount")
		r.awaitLock("v/paused")
		r.holds(there.path("v/paused"), "part AND REST")
	})
}

func TestADepositOutlastsTheSwitchOfRules(t *testing.T) {
	r := newRigUnder(t, meta.OldestRules)
	r.makeVault("v")
	r.hideWriters()
	m := r.mount()
	deferLastCloses(t)
	beginnings := map[string]func(*os.File) error{
		"made":    func(*os.File) error { return nil },
		"written": writing("part"),
		"synced":  func(file *os.File) error { return errors.Join(writing("part")(file), file.Sync()) },
		"closed":  func(file *os.File) error { return errors.Join(writing("part")(file), closeCopy(file)) },
	}
	files := map[string]*os.File{}
	for name, begin := range beginnings {
		for _, end := range []string{" and finished", " and failed", " and died"} {
			files["v/"+name+end] = r.open(m.path("v/" + name + end))
			r.ok(begin(files["v/"+name+end]))
		}
	}
	r.cell.Follow(meta.NewestRules)
	var parts []string
	for name := range beginnings {
		name = "v/" + name
		r.ok(files[name+" and finished"].Close())
		r.want(writingAt("rest", maxFileBytes)(files[name+" and failed"]), syscall.EFBIG)
		r.want(files[name+" and failed"].Close(), syscall.EFBIG)
		must(files[name+" and died"].WriteString("more"))
		parts = append(parts, name+" and failed", name+" and died")
	}
	for name := range beginnings {
		r.awaitLock("v/" + name + " and finished")
	}
	r.kill(m)
	r.expectUnlocked(parts...)
}

func TestAVaultLocksWhateverOrdinaryToolsDeposit(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m, source := r.mount(), t.TempDir()
		copies := map[string]string{
			"cp":    "cp -a $s v/cp",
			"tar":   "mkdir v/tar; tar c -C $s . | tar x -C v/tar",
			"rsync": "rsync -aS $s/ v/rsync",
		}
		if _, missing := exec.LookPath("rsync"); missing != nil {
			delete(copies, "rsync")
		}
		r.shell(m, 0, "cd "+source+"; echo text > text; : > empty; truncate -s 1M holes; mkfifo fifo; ln -s text near; ln -s /far far", "")
		for _, script := range copies {
			r.shell(m, 0, "s="+source+"; "+script, "")
		}
		r.shell(m, 0, "cd v; touch touched; flock locked true; { /bin/echo a; sleep 1; echo b; } > log; sleep 1 > quiet; : > resized; truncate -s 9 resized", "")
		r.ok(unix.Mknod(m.path("v/node"), unix.S_IFREG|0o644, 0))
		for tool := range copies {
			for _, name := range []string{"text", "empty", "holes", "fifo", "near", "far"} {
				r.awaitLock("v/" + tool + "/" + name)
			}
		}
		for _, name := range []string{"touched", "locked", "log", "quiet", "resized", "node"} {
			r.awaitLock("v/" + name)
		}
		r.holds(m.path("v/log"), "a\nb\n")
	})
}

func TestTheCloseOfASyncedDepositChangesNoTime(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		for _, name := range []string{"v/written", "v/dated"} {
			file := r.depositPart(m, name)
			if name == "v/dated" {
				r.ok(giveTime(file))
			}
			var before, after unix.Stat_t
			r.ok(unix.Stat(file.Name(), &before))
			r.ok(closeCopy(file))
			r.ok(unix.Stat(file.Name(), &after))
			r.ok(file.Close())
			r.awaitLock(name)
			saved := must(r.client.Stat(t.Context(), name)).Mtime
			if before != after || saved != before.Mtim.Nano() {
				t.Errorf("%s was %+v, became %+v, and is saved with the mtime %d", name, before, after, saved)
			}
		}
	})
}

func TestAResumedDepositIsAPartUntilItIsClosed(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		resume := func(name string) *os.File {
			must(r.session.Create(t.Context(), name, 0o644, client.Content{}))
			r.replaceByAPI(name, "part")
			file := r.openWith(m.path(name), os.O_WRONLY|os.O_APPEND)
			r.ok(errors.Join(writing("more")(file), file.Sync()))
			return file
		}
		r.ok(resume("v/closed").Close())
		must(resume("v/written").WriteString("rest"))
		resume("v/synced")
		r.kill(m)
		r.awaitLock("v/closed")
		r.expectUnlocked("v/written", "v/synced")
	})
}

// whileCutOff runs something once a mount has lost its session, and before it has opened v/f again.
func (r *rig) whileCutOff(m *Mount, run func()) {
	n := m.fs.nodes.get(must(r.client.Stat(r.Context(), "v/f")).Inode)
	n.work.Lock()
	defer n.work.Unlock()
	r.endSession(m)
	run()
	r.ok(m.fs.refresh(n))
}

func TestAMountThatWasCutOffAddsNothingToAnothersDeposit(t *testing.T) {
	for name, hasDraft := range map[string]bool{"saved": false, "with a draft": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.makeVault("v")
			first, second := r.mount(), r.mount()
			file := must(os.OpenFile(first.path("v/f"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
			defer file.Close()
			r.ok(errors.Join(writing("begin")(file), file.Sync()))
			if hasDraft {
				r.ok(writing(", middle")(file))
			}
			r.whileCutOff(first, func() { r.ok(second.write("v/f", "begin, middle and end")) })
			r.want(cmp.Or(writing(" and end")(file), file.Sync()), syscall.ESTALE)
			r.want(file.Close(), syscall.ESTALE)
			r.awaitLock("v/f")
			r.holds(second.path("v/f"), "begin, middle and end")
		})
	}
}

func TestAWriterThatWasCutOffBeforeItsFirstWriteAddsNothingToAnothersDeposit(t *testing.T) {
	for name, meanwhile := range map[string]func(later *os.File) error{
		"alone":                         func(*os.File) error { return nil },
		"beside a later writer's draft": writing("."),
		"beside a later writer's save":  func(later *os.File) error { return errors.Join(writing(".")(later), later.Sync()) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			must(r.session.Mkdir(t.Context(), "v", 0o777))
			must(r.session.MakeVault(t.Context(), "v", meta.Compliance, time.Hour, time.Hour))
			first, second := r.mount(), r.mount()
			r.ok(first.write("v/f", "begin"))
			r.awaitReleases(first)
			file := r.openWith(first.path("v/f"), os.O_WRONLY|os.O_APPEND)
			r.whileCutOff(first, func() { r.ok(second.write("v/f", "begin and end")) })
			r.ok(meanwhile(r.openWith(first.path("v/f"), os.O_WRONLY|os.O_APPEND)))
			r.want(writing(" and end")(file), syscall.ESTALE)
			r.want(file.Close(), syscall.ESTALE)
			if saved := string(must(os.ReadFile(second.path("v/f")))); strings.TrimSuffix(saved, ".") != "begin and end" {
				t.Errorf("the vault has %q", saved)
			}
		})
	}
}

func TestAVaultLocksNoPartWhoseMountDiesJustAfterTheCloseOfACopy(t *testing.T) {
	r := newRig(t)
	r.makeVault("v")
	m := r.mount()
	deferLastCloses(t)
	r.ok(closeCopy(r.depositPart(m, "v/own copy")))
	r.ok(r.handToChild(r.depositPart(m, "v/child's copy")).Close())
	first := exec.Command("echo", "first of several")
	first.Stdout = r.open(m.path("v/loop"))
	r.ok(first.Run())
	r.kill(m)
	r.expectUnlocked("v/own copy", "v/child's copy", "v/loop")
}

// handToChild has a child keep a file open until the test ends.
func (r *rig) handToChild(file *os.File) *os.File {
	child := exec.Command("cat")
	child.Stdout = file
	input := must(child.StdinPipe())
	r.ok(child.Start())
	r.Cleanup(func() { _ = errors.Join(input.Close(), child.Wait()) })
	return file
}

func TestACloseUnderAHoldFinishesADepositOrFails(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		retained, frozen := r.depositPart(m, "v/retained"), r.depositPart(m, "v/frozen")
		must(r.session.Hold(t.Context(), "v/retained", "inquiry"))
		must(r.session.Hold(t.Context(), "v", "inquiry"))
		r.ok(retained.Close())
		err := frozen.Close()
		r.awaitReleases(m)
		if r.isPart("v/frozen") {
			r.want(err, syscall.EPERM)
		} else {
			r.ok(err)
		}
	})
}

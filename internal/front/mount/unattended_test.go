package mount

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

var linked = strings.Repeat("x", page)

// link does as a linker: it sizes a new file, maps it, closes it, and fills the mapping.
func (r *rig) link(path string) mapper {
	file := r.open(path)
	r.ok(file.Truncate(page))
	mapping := r.mapper(file)
	r.ok(mapping.mmap(page))
	r.ok(file.Close())
	r.ok(mapping.order("drop", 0, "-"))
	r.ok(mapping.write(0, linked))
	return mapping
}

func TestANewNameShowsWhatWasMappedAfterTheClose(t *testing.T) {
	for name, publish := range map[string]func(m *Mount) error{
		"renamed": func(m *Mount) error { return syscall.Rename(m.path("d/new"), m.path("renamed")) },
		"linked":  func(m *Mount) error { return os.Link(m.path("d/new"), m.path("linked")) },
		"e/new":   func(m *Mount) error { return syscall.Rename(m.path("d"), m.path("e")) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(os.Mkdir(here.path("d"), 0o755))
			r.link(here.path("d/new"))
			r.ok(publish(here))
			r.holdsLarge(there.path(name), []byte(linked))
		})
	}
}

func TestWhatWasMappedAfterTheCloseOutlastsAFailedSave(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	mapping := r.link(here.path("new"))
	r.ok(os.Rename(r.storeDir, r.storeDir+".away"))
	r.ok(mapping.order("unmap", 0, "-"))
	r.awaitReleases(here)
	r.want(syscall.Rename(here.path("new"), here.path("final")), syscall.EIO)
	r.want(useFile(here.path("new"), os.O_RDONLY, (*os.File).Sync), syscall.EIO)
	if here.fs.syncAll() == nil {
		t.Error("a syncfs succeeds")
	}
	r.ok(os.Rename(r.storeDir+".away", r.storeDir))
	gatewaytest.Eventually(t, "it is saved", func() bool { return string(must(os.ReadFile(there.path("new")))) == linked })
}

func TestTheLossOfWhatWasMappedAfterTheCloseIsReported(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	mapping := r.link(here.path("f"))
	r.ok(useFile(there.path("f"), os.O_WRONLY, writing("theirs")))
	r.ok(mapping.order("unmap", 0, "-"))
	r.awaitReleases(here)
	for _, want := range []error{syscall.ESTALE, nil} {
		r.want(useFile(here.path("f"), os.O_RDONLY, (*os.File).Sync), want)
		r.want(here.fs.syncAll(), want)
	}
}

func TestASyncThatSavesDoesNotReportAnEarlierLossAsItsOwn(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", ""))
	here.fs.losses.add(must(os.Stat(here.path("f"))).Sys().(*syscall.Stat_t).Ino, syscall.ESTALE)
	log := r.openWith(here.path("f"), os.O_WRONLY|os.O_APPEND)
	must(log.WriteString("line"))
	r.want(log.Sync(), syscall.EIO)
	r.holds(there.path("f"), "line")
	r.ok(log.Sync())
}

func TestALockFileIsNotGivenUpInSilenceBeforeWhatWasMappedIsSaved(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	guard := r.open(here.path("lock"))
	r.ok(flock(guard, syscall.LOCK_EX))
	mapping := r.link(here.path("new"))
	r.ok(os.Rename(r.storeDir, r.storeDir+".away"))
	r.ok(mapping.order("unmap", 0, "-"))
	gatewaytest.Eventually(t, "its release keeps trying", func() bool { return len(here.fs.retries.all()) > 0 })
	err := flock(guard, syscall.LOCK_UN)
	r.ok(os.Rename(r.storeDir+".away", r.storeDir))
	r.want(err, syscall.EIO)
	gatewaytest.Eventually(t, "its release has ended", func() bool { return len(here.fs.retries.all()) == 0 })
	r.holds(there.path("new"), strings.Repeat("\x00", page))
}

func TestALockFileIsGivenUpOnceWhatWasMappedIsSaved(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	guard := r.open(here.path("lock"))
	r.ok(flock(guard, syscall.LOCK_EX))
	mapping := r.link(here.path("new"))
	r.ok(os.Rename(r.storeDir, r.storeDir+".away"))
	r.ok(mapping.order("unmap", 0, "-"))
	gatewaytest.Eventually(t, "its release keeps trying", func() bool { return len(here.fs.retries.all()) > 0 })
	r.ok(os.Rename(r.storeDir+".away", r.storeDir))
	r.ok(flock(guard, syscall.LOCK_UN))
	r.holdsLarge(there.path("new"), []byte(linked))
}

func TestANewNameShowsWhatWasMappedThoughAnotherDescriptorHasWritten(t *testing.T) {
	for name, publish := range map[string]func(m *Mount) error{
		"renamed": func(m *Mount) error { return syscall.Rename(m.path("d/new"), m.path("renamed")) },
		"linked":  func(m *Mount) error { return os.Link(m.path("d/new"), m.path("linked")) },
		"e/new":   func(m *Mount) error { return syscall.Rename(m.path("d"), m.path("e")) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(os.Mkdir(here.path("d"), 0o755))
			r.link(here.path("d/new"))
			r.ok(writingAt("end", page)(r.openWith(here.path("d/new"), os.O_WRONLY)))
			r.ok(publish(here))
			r.holdsLarge(there.path(name), []byte(linked+"end"))
		})
	}
}

func TestRenamingADirectorySavesAMappedFileThatWasMovedIntoIt(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(os.Mkdir(here.path("d"), 0o755))
	mapping := r.link(here.path("new"))
	r.ok(syscall.Rename(here.path("new"), here.path("d/new")))
	r.ok(mapping.write(0, "later"))
	r.ok(syscall.Rename(here.path("d"), here.path("e")))
	r.holdsLarge(there.path("e/new"), []byte("later"+linked[5:]))
}

// linkByItself is link by a process that opens the file itself.
func (r *rig) linkByItself(path string) mapper {
	r.ok(os.WriteFile(path, make([]byte, page), 0o644))
	mapping := r.mapper(r.open(os.DevNull))
	r.ok(mapping.order("drop", 0, "-"))
	r.ok(mapping.order("open", 0, path))
	r.ok(mapping.mmap(page))
	r.ok(mapping.order("drop", 0, "-"))
	r.ok(mapping.write(0, linked))
	return mapping
}

func TestALockThatNobodyCanBeToldAboutLastsUntilWhatWasMappedIsSaved(t *testing.T) {
	lockFile := func(guard *os.File) error { return flock(guard, syscall.LOCK_EX|syscall.LOCK_NB) }
	for name, c := range map[string]struct {
		lock, end func(*os.File) error
		link      func(*rig, string) mapper
	}{
		"the close of an flock":  {lockFile, (*os.File).Close, (*rig).link},
		"the close of an fcntl":  {func(f *os.File) error { return lockRange(f, unix.F_WRLCK, 0, 0) }, (*os.File).Close, (*rig).link},
		"another process's file": {lockFile, func(f *os.File) error { return flock(f, syscall.LOCK_UN) }, (*rig).linkByItself},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			guard := r.open(here.path("lock"))
			r.ok(c.lock(guard))
			mapping := c.link(r, here.path("new"))
			n := here.fs.nodes.get(here.fs.inodeAt(here.path("lock")))
			r.ok(os.Rename(r.storeDir, r.storeDir+".away"))
			r.ok(mapping.order("unmap", 0, "-"))
			gatewaytest.Eventually(t, "its release keeps trying", func() bool { return len(here.fs.retries.all()) > 0 })
			_ = c.end(guard) // a program that exits sees no result
			gatewaytest.Eventually(t, "the lock has ended here", func() bool { return len(n.heldLocks()) == 0 })
			next := r.open(there.path("lock"))
			early := c.lock(next)
			r.ok(os.Rename(r.storeDir+".away", r.storeDir))
			r.want(early, syscall.EAGAIN)
			gatewaytest.Eventually(t, "the lock is free", func() bool { return c.lock(next) == nil })
			r.holds(there.path("new"), linked)
		})
	}
}

func TestAFailedUnlockDropsNothingThatIsStillMapped(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	guard := r.open(here.path("lock"))
	r.ok(flock(guard, syscall.LOCK_EX))
	mapping := r.link(here.path("new"))
	must(os.Stat(here.path("new"))) // Linux hands over its pages
	r.ok(os.Rename(r.storeDir, r.storeDir+".away"))
	err := flock(guard, syscall.LOCK_UN)
	r.ok(os.Rename(r.storeDir+".away", r.storeDir))
	r.want(err, syscall.EIO)
	r.ok(mapping.sync())
	r.holds(there.path("new"), linked)
}

func TestALockThatOutlastsAHiddenMappingEndsOnceTheStoreIsBack(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	guard := r.open(here.path("lock"))
	r.ok(flock(guard, syscall.LOCK_EX))
	r.linkByItself(here.path("new"))
	must(os.Stat(here.path("new"))) // Linux hands over its pages
	r.ok(os.Rename(r.storeDir, r.storeDir+".away"))
	device := here.fs.device.Swap(0) // it then finds no mapping in /proc
	err := flock(guard, syscall.LOCK_UN)
	here.fs.device.Store(device)
	next := r.open(there.path("lock"))
	early := flock(next, syscall.LOCK_EX|syscall.LOCK_NB)
	r.ok(os.Rename(r.storeDir+".away", r.storeDir))
	r.ok(err)
	r.want(early, syscall.EAGAIN)
	gatewaytest.Eventually(t, "the lock is free", func() bool { return flock(next, syscall.LOCK_EX|syscall.LOCK_NB) == nil })
	r.holds(there.path("new"), linked)
}

package mount

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/meta"
)

func (r *rig) awaitAsking(m *Mount, file *os.File) {
	n := m.fs.nodes.get(m.fs.inodeAt(fmt.Sprint("/proc/self/fd/", file.Fd()))) // a stat would ask too
	gatewaytest.Eventually(r.T, "the mount has asked the cell", func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return !n.asking
	})
}

func TestTheLaterOfAWriteAndAnotherMountsMtimeStands(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for _, uid := range []int{0, 1000} {
		for _, writesLast := range []bool{false, true} {
			r.ok(errors.Join(here.write("f", "old"), os.Chmod(here.path("f"), 0o666)))
			file := r.openAs(uid, here.path("f"), os.O_WRONLY)
			must(file.WriteString("new"))
			r.awaitAsking(here, file)
			r.ok(os.Chtimes(there.path("f"), firstTime, firstTime))
			if writesLast {
				must(file.WriteString("er"))
			}
			r.ok(os.Chmod(there.path("f"), 0o667))
			before := must(file.Stat()).ModTime()
			r.ok(file.Close())
			after := must(os.Stat(there.path("f"))).ModTime()
			if before.Equal(firstTime) == writesLast || after.Equal(firstTime) == writesLast {
				t.Errorf("as %d, with a write last (%v), it is dated %v and then %v", uid, writesLast, before, after)
			}
		}
	}
}

func TestAnEarlierMappingLosesWhatIsWrittenToALockedFile(t *testing.T) {
	eachLock(t, func(r *rig, writer *os.File, lock func()) {
		reader := r.openWith(writer.Name(), os.O_RDONLY)
		readAt(reader, 12, 3)
		lock()
		must(writer.WriteAt([]byte("Bob"), 12))
		// Like a mapping, a read within the file asks nothing while the kernel has its page.
		gatewaytest.Eventually(r.T, "the page is dropped", func() bool { return readAt(reader, 12, 3) == "Ada" })
		r.want(writer.Close(), syscall.EPERM)
	})
}

func TestALockedFileThatHasAWriterOpensOnlyByName(t *testing.T) {
	eachLock(t, func(r *rig, writer *os.File, lock func()) {
		lock()
		_, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", writer.Fd()))
		r.want(err, syscall.ESTALE)
		must(os.ReadFile(writer.Name()))
	})
}

func TestAChangeOfOwnerDropsNoTimeThatTheWriterHadSet(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	mounttest.NeedRoot(t, "to act as another user")
	r.ok(errors.Join(here.write("f", ""), os.Chown(here.path("f"), 1000, 1000)))
	file := r.openAs(1000, here.path("f"), os.O_WRONLY)
	must(file.WriteString("text"))
	r.underFsuid(1000, func() { r.ok(unix.Futimes(int(file.Fd()), []unix.Timeval{{Sec: 1}, {Sec: 2}})) })
	r.ok(os.Chown(there.path("f"), 2000, 2000))
	r.ok(file.Close())
	if attr := must(r.client.Stat(t.Context(), "f")); attr.Atime != 1e9 || attr.Mtime != 2e9 {
		t.Errorf("it has the atime %d and the mtime %d", attr.Atime, attr.Mtime)
	}
}

func TestAMergeKeepsAnMtimeThatWasSetAfterEveryWrite(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for _, c := range []struct{ sets, writesLast bool }{{true, false}, {true, true}, {false, false}} {
		r.ok(here.write("f", "...."))
		file := r.openWith(here.path("f"), os.O_WRONLY)
		must(file.WriteString("A"))
		r.awaitAsking(here, file)
		r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("B", 2)))
		if c.sets {
			r.ok(os.Chtimes(there.path("f"), firstTime, firstTime))
		}
		theirs := must(os.Stat(there.path("f"))).ModTime()
		if c.writesLast {
			must(file.WriteString("A"))
		}
		r.ok(file.Close())
		if after := must(os.Stat(there.path("f"))).ModTime(); after.Equal(theirs) != (c.sets && !c.writesLast) {
			t.Errorf("%+v: it was dated %v, and is now %v", c, theirs, after)
		}
	}
}

func TestAMergeKeepsALaterMtimeWhateverSaveCameWithIt(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	// This mount appends (a). The other writes (w), sets the mtime (t) and closes (c).
	for _, c := range []struct {
		uid, flags int
		steps      string
		stands     bool
	}{
		{0, os.O_TRUNC, "awct", true}, {0, os.O_TRUNC, "awtc", true}, {0, os.O_TRUNC, "awc", false}, {0, os.O_TRUNC, "wac", false}, {0, os.O_TRUNC, "awcta", false},
		{0, 0, "awtc", true}, {0, 0, "watc", true}, {0, 0, "wtac", false},
		{1000, 0, "awct", true}, {1000, 0, "awtc", true}, {1000, 0, "wtac", false}, {1000, 0, "wac", false},
	} {
		name := fmt.Sprint(c)
		r.ok(errors.Join(here.write(name, "...."), os.Chmod(here.path(name), 0o666)))
		mine, other := r.openWith(here.path(name), os.O_WRONLY|os.O_APPEND), r.openAs(c.uid, there.path(name), os.O_WRONLY|c.flags)
		for _, step := range c.steps {
			switch step {
			case 'a':
				must(mine.WriteString("A"))
				r.awaitAsking(here, mine)
			case 'w':
				must(other.WriteString("BB"))
			case 't':
				r.ok(os.Chtimes(other.Name(), firstTime, firstTime))
			case 'c':
				r.ok(other.Close())
			}
		}
		theirs := must(os.Stat(other.Name())).ModTime()
		r.ok(mine.Close())
		if after := must(os.Stat(other.Name())).ModTime(); after.Equal(theirs) != c.stands {
			t.Errorf("%+v: it was dated %v, and is now %v", c, theirs, after)
		}
	}
}

func TestAMergeKeepsARecentMtimeThatWasSetAfterAnySave(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	saves := map[string]func(name string) *os.File{
		"replacing": func(name string) *os.File {
			r.ok(here.write(name, "...."))
			return r.openWith(there.path(name), os.O_WRONLY|os.O_TRUNC)
		},
		"filling": func(name string) *os.File {
			r.ok(here.write(name, ""))
			return r.open(there.path(name))
		},
		"another's": func(name string) *os.File {
			r.ok(errors.Join(here.write(name, "...."), os.Chmod(here.path(name), 0o666)))
			return r.openAs(1000, there.path(name), os.O_WRONLY)
		},
		"first": func(name string) *os.File { return r.open(there.path(name)) },
	}
	setters := map[string]func(path string) error{
		"second": func(path string) error { return os.Chtimes(path, time.Time{}, time.Now().Truncate(time.Second)) },
		"exact": func(path string) error {
			return os.Chtimes(path, time.Time{}, time.Now().Truncate(time.Microsecond).Add(1))
		},
		"copied": func(path string) error {
			r.ok(there.write("reference", "."))
			return os.Chtimes(path, time.Time{}, must(os.Stat(there.path("reference"))).ModTime())
		},
		"by the API": func(path string) error {
			_, err := r.session.Do(r.Context(), &meta.Request{Op: meta.OpSetAttr, Path: filepath.Base(path), Set: meta.SetMtimeNow})
			return err
		},
		"none": func(string) error { return nil },
	}
	for kind, open := range saves {
		for setter, set := range setters {
			name := kind + " " + setter
			other := open(name)
			mine := r.openWith(here.path(name), os.O_WRONLY|os.O_APPEND)
			must(mine.WriteString("A"))
			r.awaitAsking(here, mine)
			must(other.WriteString("BB"))
			r.ok(other.Close())
			r.ok(set(other.Name()))
			theirs := must(os.Stat(other.Name())).ModTime()
			r.ok(mine.Close())
			if after := must(os.Stat(other.Name())).ModTime(); after.Equal(theirs) != (setter != "none") {
				t.Errorf("%s: it was dated %v, and is now %v", name, theirs, after)
			}
		}
	}
}

func TestAMergeKeepsTheTimeOfATouchAfterARewrite(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "...."))
	mine := r.openWith(here.path("f"), os.O_WRONLY|os.O_APPEND)
	must(mine.WriteString("A"))
	r.awaitAsking(here, mine)
	r.ok(there.write("f", "BB"))
	r.ok(unix.UtimesNanoAt(unix.AT_FDCWD, there.path("f"), nil, 0))
	theirs := must(os.Stat(there.path("f"))).ModTime()
	r.ok(mine.Close())
	if after := must(os.Stat(there.path("f"))).ModTime(); !after.Equal(theirs) {
		t.Errorf("it was dated %v, and is now %v", theirs, after)
	}
}

func TestAMergeGivesNoMtimeFromBeforeItsOwnWrite(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for name, begin := range map[string]func(name string) (save func()){
		"set before a first save": func(name string) func() {
			other := r.open(there.path(name))
			must(other.WriteString("BB"))
			r.ok(os.Chtimes(other.Name(), time.Time{}, time.Unix(1e9, 0)))
			return func() { r.ok(other.Close()) }
		},
		"written by a client that stores no list": func(name string) func() {
			r.ok(here.write(name, "...."))
			written := time.Now().Truncate(time.Microsecond).Add(1)
			return func() {
				content := must(r.store.Put(r.Context(), must(r.client.Stat(r.Context(), name)), strings.NewReader("BB"), 2))
				must(r.session.Do(r.Context(), &meta.Request{
					Op: meta.OpSetAttr, Path: name, Set: meta.SetContent | meta.SetMtime,
					Size: content.Size, Digest: content.Digest, Value: content.Locator, Mtime: written.UnixNano(),
				}))
			}
		},
	} {
		save := begin(name)
		mine := r.openWith(here.path(name), os.O_WRONLY|os.O_APPEND)
		must(mine.WriteString("A"))
		written := must(mine.Stat()).ModTime()
		r.awaitAsking(here, mine)
		save()
		r.ok(mine.Close())
		if after := must(os.Stat(there.path(name))).ModTime(); after.Before(written) {
			t.Errorf("%s: it was written at %v, and is dated %v", name, written, after)
		}
	}
}

func TestAMergeKeepsTheTimeOfATouchAfterAFirstSave(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	saves := map[string]func(other *os.File, name string){
		"by a mount": func(other *os.File, _ string) { must(other.WriteString("BB")) },
		"by the API": func(_ *os.File, name string) {
			content := must(r.store.Put(r.Context(), must(r.client.Stat(r.Context(), name)), strings.NewReader("BB"), 2))
			must(r.session.Do(r.Context(), &meta.Request{
				Op: meta.OpSetAttr, Path: name, Set: meta.SetContent, Size: content.Size, Digest: content.Digest, Value: content.Locator,
			}))
		},
	}
	touches := map[string][]unix.Timespec{
		"touch":    {{Nsec: unix.UTIME_NOW}, {Nsec: unix.UTIME_NOW}},
		"touch -m": {{Nsec: unix.UTIME_OMIT}, {Nsec: unix.UTIME_NOW}},
		"touch -a": {{Nsec: unix.UTIME_NOW}, {Nsec: unix.UTIME_OMIT}},
	}
	for kind, save := range saves {
		for touch, times := range touches {
			name := touch + " after a save " + kind
			other := r.open(there.path(name))
			mine := r.openWith(here.path(name), os.O_WRONLY|os.O_APPEND)
			must(mine.WriteString("A"))
			written := must(mine.Stat()).ModTime()
			r.awaitAsking(here, mine)
			save(other, name)
			r.ok(other.Close())
			r.ok(unix.UtimesNanoAt(unix.AT_FDCWD, other.Name(), times, 0))
			theirs := must(os.Stat(other.Name())).ModTime()
			r.ok(mine.Close())
			after := must(os.Stat(other.Name())).ModTime()
			if after.Before(written) || touch != "touch -a" && !after.Equal(theirs) {
				t.Errorf("%s: it was written at %v and dated %v, and is now %v", name, written, theirs, after)
			}
		}
	}
}

func TestAMergeTellsTheAPIsTouchFromItsSecondSave(t *testing.T) {
	r := newRig(t)
	here := r.mount()
	save := func(name string) {
		content := must(r.store.Put(r.Context(), must(r.client.Stat(r.Context(), name)), strings.NewReader("BB"), 2))
		must(r.session.Do(r.Context(), &meta.Request{
			Op: meta.OpSetAttr, Path: name, Set: meta.SetContent, Size: content.Size, Digest: content.Digest, Value: content.Locator,
		}))
	}
	touch := func(name string) {
		must(r.session.Do(r.Context(), &meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetMtimeNow}))
	}
	for name, second := range map[string]func(string){"saved": save, "touched": touch} {
		r.ok(here.write(name, ""))
		mine := r.openWith(here.path(name), os.O_WRONLY|os.O_APPEND)
		must(mine.WriteString("A"))
		r.awaitAsking(here, mine)
		save(name)
		second(name)
		theirs := must(r.client.Stat(r.Context(), name)).Mtime
		r.ok(mine.Close())
		if after := must(r.client.Stat(r.Context(), name)).Mtime; (after == theirs) != (name == "touched") {
			t.Errorf("%s: it was dated %d, and is now %d", name, theirs, after)
		}
	}
}

// After this mount's write, a client that stores no list saves (s), and then sets a recent mtime (t), the same again (r), or the mode (m).
func TestAMergeKeepsOnlyAnMtimeThatWasSetAfterTheAPIsSave(t *testing.T) {
	for rules, stands := range map[meta.Rules]map[string]bool{
		meta.Rules8: {"s": false, "sm": false, "ts": false},
		meta.Rules9: {"s": false, "sm": false, "ts": false, "st": true, "stm": true, "sr": true, "sts": false},
	} {
		r := newRigUnder(t, rules)
		here := r.mount()
		for steps, want := range stands {
			r.ok(here.write(steps, "...."))
			given := time.Now().Truncate(time.Microsecond).UnixNano() - 1
			mine := r.openWith(here.path(steps), os.O_WRONLY|os.O_APPEND)
			must(mine.WriteString("A"))
			r.awaitAsking(here, mine)
			for _, step := range steps {
				file := must(r.client.Stat(t.Context(), steps))
				request := meta.Request{Op: meta.OpSetAttr, Path: steps, Set: meta.SetMtime, Mtime: given, Mode: file.Mode}
				switch step {
				case 's':
					content := must(r.store.Put(t.Context(), file, strings.NewReader("BB"), 2))
					request.Set, request.Size, request.Digest, request.Value = meta.SetContent, content.Size, content.Digest, content.Locator
				case 'r':
					request.Mtime = file.Mtime
				case 'm':
					request.Set = meta.SetMode
				}
				must(r.session.Do(t.Context(), &request))
			}
			theirs := must(r.client.Stat(t.Context(), steps)).Mtime
			r.ok(mine.Close())
			if after := must(r.client.Stat(t.Context(), steps)).Mtime; (after == theirs) != want {
				t.Errorf("%s under rules %d: it was dated %d, and is now %d", steps, rules, theirs, after)
			}
		}
	}
}

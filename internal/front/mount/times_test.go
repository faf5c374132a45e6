package mount

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var (
	firstTime = time.Unix(1_000_000_000, 1)
	givenTime = time.Unix(1_100_000_000, 2)
)

func futimens(file *os.File, atime, mtime unix.Timespec) error {
	return unix.UtimesNanoAt(int(file.Fd()), "", []unix.Timespec{atime, mtime}, unix.AT_EMPTY_PATH)
}

func giveTime(file *os.File) error {
	given := unix.NsecToTimespec(givenTime.UnixNano())
	return futimens(file, given, given)
}

func ctimeOf(info os.FileInfo) time.Time { return time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix()) }
func atimeOf(info os.FileInfo) time.Time { return time.Unix(info.Sys().(*syscall.Stat_t).Atim.Unix()) }

// timeScripts are calls on one file. After each comes what it does on ext4: "m" and "c"
// say that the mtime and the ctime advance, and "g" that the mtime and the atime become givenTime.
var timeScripts = []string{
	"create:mc write:mc close",
	"create:mc write:mc futimens:gc fchmod:c close",
	"create:mc write:mc dup write:mc close",
	"create:mc close",
	"open close",
	"open write-nothing fsync close",
	"open-trunc:mc close",
	"open-trunc:mc close open-trunc:mc close",
	"open futimens:gc write:mc close",
	"open write:mc futimens:gc write:mc close",
	"open write:mc futimens:gc fsync write:mc fsync close",
	"open write:mc fsync futimens:gc write-nothing close",
	"open write:mc futimens:gc touch:mc close",
	"open write:mc set-atime:c fchown:c setxattr:c rename:c close",
	"open write:mc close chmod:c",
	"open shrink:mc grow:mc grow:mc futimens:gc shrink:mc close",
	"open allocate:mc futimens:gc allocate:mc reserve:mc punch:mc close",
	"open copy:mc futimens:gc close",
	"open open write:mc futimens:gc close write:mc close",
	"open write:mc open close lock unlock close",
	"open lock write:mc unlock close",
	"open write:mc utimes:gc close",
	"open map store:mc msync unmap close",
	"open map store:mc futimens:gc unmap close",
	"open map futimens:gc store:mc close unmap",
	"open map unmap close",
	"truncate:mc utimes:gc truncate:mc",
}

// timedFile is the file on which a script is run.
type timedFile struct {
	*rig
	path    string
	files   []*os.File
	mapping mapper
}

func (f *timedFile) open(flags int) error {
	file, err := os.OpenFile(f.path, os.O_RDWR|flags, 0o644)
	f.files = append(f.files, file)
	f.Cleanup(func() { file.Close() })
	return err
}

func (f *timedFile) call(name string) error {
	switch name {
	case "create":
		return cmp.Or(os.Remove(f.path), f.open(os.O_CREATE))
	case "open":
		return f.open(0)
	case "open-trunc":
		return f.open(os.O_TRUNC)
	case "truncate":
		return os.Truncate(f.path, 2)
	case "utimes":
		return os.Chtimes(f.path, givenTime, givenTime)
	case "chmod":
		return os.Chmod(f.path, 0o600)
	case "rename":
		defer func() { f.path += ".renamed" }()
		return os.Rename(f.path, f.path+".renamed")
	case "map":
		return cmp.Or(f.mapping.order("open", 0, f.path), f.mapping.mmap(page))
	case "store":
		return f.mapping.write(0, "*")
	case "msync":
		return f.mapping.sync()
	case "unmap":
		return f.mapping.order("close", 0, "-")
	}
	file := f.files[len(f.files)-1]
	fd := int(file.Fd())
	switch name {
	case "close":
		f.files = f.files[:len(f.files)-1]
		return file.Close()
	case "write":
		return writing("text")(file)
	case "write-nothing":
		_, err := unix.Write(fd, nil)
		return err
	case "copy":
		_, err := unix.CopyFileRange(fd, new(int64(0)), fd, new(int64(100)), 2, 0)
		return err
	case "dup":
		return closeCopy(file)
	case "fsync":
		return file.Sync()
	case "futimens":
		return giveTime(file)
	case "touch":
		return futimens(file, unix.Timespec{Nsec: unix.UTIME_NOW}, unix.Timespec{Nsec: unix.UTIME_NOW})
	case "set-atime":
		return futimens(file, unix.Timespec{}, unix.Timespec{Nsec: unix.UTIME_OMIT})
	case "fchmod":
		return file.Chmod(0o600)
	case "fchown":
		return file.Chown(1, 1)
	case "setxattr":
		return unix.Fsetxattr(fd, "user.a", nil, 0)
	case "shrink":
		return file.Truncate(1)
	case "grow":
		return file.Truncate(page)
	case "allocate":
		return unix.Fallocate(fd, 0, 0, page)
	case "reserve":
		return unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, 0, 2*page)
	case "punch":
		return unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE|unix.FALLOC_FL_PUNCH_HOLE, 0, 1)
	case "lock":
		return flock(file, unix.LOCK_EX)
	case "unlock":
		return flock(file, unix.LOCK_UN)
	}
	return fmt.Errorf("there is no call %s", name)
}

func (f *timedFile) stat() os.FileInfo {
	if len(f.files) > 0 {
		return must(f.files[0].Stat())
	}
	return must(os.Stat(f.path))
}

// effectOf describes a call by the times before and after it, as timeScripts do.
func effectOf(before, after os.FileInfo) (effect string) {
	switch {
	case after.ModTime().Equal(before.ModTime()):
	case after.ModTime().Equal(givenTime) && atimeOf(after).Equal(givenTime):
		effect = "g"
	case after.ModTime().After(ctimeOf(before)):
		effect = "m"
	default:
		effect = "mtime fell "
	}
	return effect + map[int]string{1: "c", -1: "ctime fell"}[ctimeOf(after).Compare(ctimeOf(before))]
}

// run checks the times after each call if watched is set. Otherwise no stat comes between
// the calls, and it checks that the mtime is that of the last one which changed it.
func (f *timedFile) run(script string, watched bool) {
	f.ok(os.WriteFile(f.path, []byte("old"), 0o644))
	f.ok(os.Chtimes(f.path, firstTime, firstTime))
	before := f.stat()
	earliest, latest := firstTime, firstTime
	for step := range strings.FieldsSeq(script) {
		name, want, _ := strings.Cut(step, ":")
		start := time.Now()
		awaitTick()
		f.ok(f.call(name))
		switch {
		case want == "gc":
			earliest, latest = givenTime, givenTime
		case name == "store": // Linux tells a mount of it only later
			earliest, latest = start, start.Add(time.Hour)
		case want == "mc":
			earliest, latest = start, time.Now()
		}
		if !watched {
			continue
		}
		after := f.stat()
		if got := effectOf(before, after); got != want {
			f.Errorf("%s, in %s: %s had the effect %q", script, f.path, step, got)
		}
		before = after
	}
	if mtime := f.stat().ModTime(); mtime.Before(earliest) || mtime.After(latest) {
		f.Errorf("%s, in %s: the mtime is %v; want from %v to %v", script, f.path, mtime, earliest, latest)
	}
}

// awaitTick waits until the coarse clock by which Linux dates files has passed the present.
func awaitTick() {
	var coarse unix.Timespec
	for now := time.Now().UnixNano(); coarse.Nano() <= now; time.Sleep(time.Millisecond) {
		must(0, unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &coarse))
	}
}

func TestTimesAreThoseOfALocalDisk(t *testing.T) {
	r := newRig(t)
	here, there := vaultMount(r, time.Hour), r.mount()
	mapping := r.mapper(r.openWith(os.DevNull, os.O_RDONLY))
	r.ok(mapping.order("close", 0, "-"))
	local := t.TempDir()
	var disk unix.Statfs_t
	r.ok(unix.Statfs(local, &disk))
	for i, script := range timeScripts {
		for _, watched := range []bool{true, false} {
			name := fmt.Sprint(i, "-", watched)
			if disk.Type == unix.EXT4_SUPER_MAGIC {
				(&timedFile{rig: r, path: filepath.Join(local, name), mapping: mapping}).run(script, watched)
			}
			for _, dir := range []string{"", "d/"} {
				f := &timedFile{rig: r, path: here.path(dir + name), mapping: mapping}
				f.run(script, watched)
				closed := f.stat()
				r.awaitReleases(here)
				if effect := effectOf(closed, f.stat()); effect != "" {
					t.Errorf("%s, in %s: the release had the effect %q", script, f.path, effect)
				}
				elsewhere := must(os.Stat(there.path(dir + filepath.Base(f.path))))
				if !elsewhere.ModTime().Equal(closed.ModTime()) || !atimeOf(elsewhere).Equal(atimeOf(closed)) {
					t.Errorf("%s, in %s: another mount shows other times", script, f.path)
				}
			}
		}
	}
}

// An incremental backup that ran elsewhere between the write and the save must not miss the file.
func TestAnotherMountDatesAChangeByItsSave(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	file := r.open(here.path("f"))
	must(file.WriteString("text"))
	r.ok(there.write("backup", ""))
	r.ok(file.Close())
	if ctimeOf(must(os.Stat(there.path("f")))).Before(ctimeOf(must(os.Stat(there.path("backup"))))) {
		t.Error("the change is dated before it could be seen")
	}
}

func TestTheTimesOfASaveOutlastTheKernelsMemory(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.ok(m.write("f", "text"))
	r.awaitReleases(m)
	before := must(r.openWith(m.path("f"), unix.O_PATH).Stat()) // the real kernel must not forget it meanwhile

	// The test plays the kernel, which forgets the file and finds it again.
	attr := must(r.client.Stat(t.Context(), "f"))
	m.fs.nodes.mu.Lock()
	lookups := m.fs.nodes.byID[attr.Inode].lookups
	m.fs.nodes.mu.Unlock()
	m.fs.Forget(attr.Inode, lookups)
	for range lookups {
		m.fs.nodes.remember(attr, false)
	}
	if effect := effectOf(before, must(os.Stat(m.path("f")))); effect != "" {
		t.Errorf("that had the effect %q", effect)
	}
}

func TestAWriterWhoIsNotTheOwnerKeepsItsTimesThroughAClose(t *testing.T) {
	r := newRig(t)
	admin, user := othersFile(r, 0o666)
	file := r.open(user.path("f"))
	must(file.WriteString("new"))
	r.want(giveTime(file), syscall.EPERM)
	before := must(file.Stat())
	r.ok(file.Close())
	if effect := effectOf(before, must(os.Stat(file.Name()))); effect != "" {
		t.Errorf("the close had the effect %q", effect)
	}
	r.holds(admin.path("f"), "new")
}

func TestAWrongClockDatesNoFile(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for _, name := range []string{"ahead", "ahead", "behind", "behind"} { // each is made, and then rewritten
		here.fs.nodes.clock.offset.Store(int64(map[string]time.Duration{"ahead": time.Hour, "behind": -time.Hour}[name]))
		r.ok(there.write("before", "text"))
		r.ok(here.write(name, "text"))
		for _, m := range []*Mount{here, there} {
			mtime := must(os.Stat(m.path(name))).ModTime()
			if mtime.Before(must(os.Stat(m.path("before"))).ModTime()) || time.Until(mtime) > time.Minute {
				t.Errorf("%s is dated %v", name, mtime)
			}
		}
	}
}

// Linux clamps a time to each file system's range, and gives no error.
func TestATimeIsKeptExactlyOrClampedToTheStatedRange(t *testing.T) {
	first := unix.Timespec{Sec: time.Date(1677, 9, 21, 0, 12, 45, 0, time.UTC).Unix()}
	last := unix.Timespec{Sec: time.Date(2262, 4, 11, 23, 47, 15, 0, time.UTC).Unix()}
	early, late := unix.Timespec{Sec: first.Sec + 1, Nsec: 5}, unix.Timespec{Sec: last.Sec - 1, Nsec: 5}
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for given, want := range map[unix.Timespec]unix.Timespec{early: early, late: late, {Sec: -1 << 40, Nsec: 5}: first, {Sec: 1 << 40, Nsec: 5}: last} {
		r.ok(futimens(r.open(here.path("f")), given, given))
		var got unix.Stat_t
		r.ok(unix.Stat(there.path("f"), &got))
		if got.Mtim != want || got.Atim != want {
			t.Errorf("%v became %v and %v", given, got.Atim, got.Mtim)
		}
	}
}

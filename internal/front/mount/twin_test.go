package mount

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/front/mount/mounttest"
)

var twinSeeds = flag.Uint64("seeds", 4, "how many sequences of calls TestAgainstTmpfs makes")

// kernelTick is longer than the step of the clock that a tmpfs takes its times from.
const kernelTick = 11 * time.Millisecond

// call is a system call with its arguments drawn, to be made beneath any root.
type call struct {
	name     string
	uid, gid int
	a, b     string
	mode     uint32
	number   int
}

var systemCalls = map[string]func(c call) error{
	"mkdir":    func(c call) error { return unix.Mkdir(c.a, c.mode|0o700) },
	"mkfifo":   func(c call) error { return unix.Mkfifo(c.a, c.mode) },
	"symlink":  func(c call) error { return unix.Symlink(filepath.Base(c.b), c.a) },
	"link":     func(c call) error { return unix.Link(c.a, c.b) },
	"unlink":   func(c call) error { return unix.Unlink(c.a) },
	"rmdir":    func(c call) error { return unix.Rmdir(c.a) },
	"rename":   func(c call) error { return unix.Renameat2(0, c.a, 0, c.b, uint(c.number%3)) },
	"chmod":    func(c call) error { return unix.Chmod(c.a, c.mode) },
	"chown":    func(c call) error { return unix.Lchown(c.a, c.number%4-1, c.number/4%4-1) },
	"truncate": func(c call) error { return unix.Truncate(c.a, int64(c.number)) },
	"touch":    func(c call) error { return unix.Utimes(c.a, nil) },
	"utimes":   func(c call) error { return unix.Utimes(c.a, make([]unix.Timeval, 2)) },
	"access":   func(c call) error { return unix.Faccessat2(0, c.a, uint32(c.number%8), unix.AT_EACCESS) },
	"list":     func(c call) error { return openThen(c, unix.O_DIRECTORY, readEntries) },
	"create":   func(c call) error { return openThen(c, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY, writeByte) },
	"append":   func(c call) error { return openThen(c, unix.O_CREAT|unix.O_APPEND|unix.O_RDWR, writeByte) },
	"rewrite":  func(c call) error { return openThen(c, unix.O_TRUNC|unix.O_RDWR, unix.Fsync) },
}

// writeByte leaves FIFOs alone, since FUSE is not told that their mtime should change.
func writeByte(fd int) error {
	if s := new(unix.Stat_t); unix.Fstat(fd, s) == nil && s.Mode&unix.S_IFMT == unix.S_IFIFO {
		return nil
	}
	_, err := unix.Write(fd, []byte{'x'})
	return err
}

func readEntries(fd int) error {
	_, err := unix.Getdents(fd, make([]byte, 1024))
	return err
}

func openThen(c call, flags int, use func(fd int) error) error {
	fd, err := unix.Open(c.a, flags|unix.O_NONBLOCK|unix.O_CLOEXEC, c.mode)
	if err != nil {
		return err
	}
	return errors.Join(use(fd), unix.Close(fd))
}

func drawCall(random *rand.Rand, names []string) call {
	path := func() string {
		parts := make([]string, 1+random.IntN(2))
		for i := range parts {
			parts[i] = string(rune('a' + random.IntN(4)))
		}
		return strings.Join(parts, "/")
	}
	c := call{
		name: names[random.IntN(len(names))], uid: random.IntN(3), gid: random.IntN(3), a: path(), b: path(),
		mode: random.Uint32N(0o10000) | random.Uint32N(0o1000), number: random.IntN(48),
	}
	// Linux lets anybody create a file that is setgid but not executable by its
	// group. The specification does not.
	if c.name != "chmod" && c.mode&unix.S_IXGRP == 0 {
		c.mode &^= unix.S_ISGID
	}
	return c
}

// outcome makes the call on a thread of its own, as its user, and describes the
// result and the tree that it leaves. It brings seen, which is by inode, up to date.
func (c call) outcome(root string, seen map[uint64]unix.Stat_t) string {
	c.a, c.b = filepath.Join(root, c.a), filepath.Join(root, c.b)
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // and so it ends with the goroutine
		must(0, errors.Join(unix.Setfsgid(c.gid), unix.Setfsuid(c.uid)))
		result <- systemCalls[c.name](c)
	}()
	text := fmt.Sprintln(<-result)
	before := maps.Clone(seen)
	// POSIX lets a chown that names no owner and no group leave the ctime. Linux changes it, and the cell does not.
	ctimeIsFixed := c.name != "chown" || c.number%16 != 0
	must(0, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		var s unix.Stat_t
		if err = errors.Join(err, unix.Lstat(path, &s)); err == nil {
			if info.IsDir() {
				s.Size = 0
			}
			text += fmt.Sprintf("%s %o %d:%d links=%d size=%d old=%t", path[len(root):], s.Mode, s.Uid, s.Gid, s.Nlink, s.Size, s.Mtim.Sec == 0)
			text += fmt.Sprintf(" modified=%t changed=%t\n", s.Mtim != before[s.Ino].Mtim, ctimeIsFixed && s.Ctim != before[s.Ino].Ctim)
			seen[s.Ino] = s
		}
		return err
	}))
	return text
}

// TestAgainstTmpfs makes the same random calls, as several users, on a mount and
// on a tmpfs. Every error and every attribute must be the same.
func TestAgainstTmpfs(t *testing.T) {
	mounttest.NeedRoot(t, "to mount a tmpfs")
	twin := mounttest.Dir(t)
	must(0, unix.Mount("twin", twin, "tmpfs", 0, ""))
	m := newRig(t).mount()
	names := slices.Sorted(maps.Keys(systemCalls))
	for seed := range *twinSeeds {
		random, dir := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint(seed)
		for _, root := range []string{filepath.Join(twin, dir), m.path(dir)} {
			must(0, errors.Join(os.Mkdir(root, 0), unix.Chmod(root, 0o777|uint32(seed%4)<<9)))
		}
		seenInTwin, seenInMount := map[uint64]unix.Stat_t{}, map[uint64]unix.Stat_t{}
		for step := range 60 {
			time.Sleep(kernelTick)
			c := drawCall(random, names)
			if want, got := c.outcome(filepath.Join(twin, dir), seenInTwin), c.outcome(m.path(dir), seenInMount); got != want {
				t.Errorf("seed %d, step %d: %+v\ngot %swant %s", seed, step, c, got, want)
				break
			}
		}
	}
}

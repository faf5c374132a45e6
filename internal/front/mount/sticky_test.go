package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

// Another user's file is there for each create, and gone for each lookup that comes before one.
func TestCreatingLosesTwoRacesInAStickyDirectory(t *testing.T) {
	r := newRig(t)
	must(r.session.Mkdir(t.Context(), "d", 0o1777))
	m := r.mount()
	open := func(name string) error {
		fd, err := unix.Open(m.path(name), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o666)
		if err == nil {
			unix.Close(fd)
		}
		return err
	}
	hers := meta.Request{Op: meta.OpCreate, Path: "d/calm", Mode: 0o666, As: &meta.User{UID: 7}}
	must(r.session.Do(t.Context(), new(hers)))
	want := open("d/calm")

	hers.Path = "d/f"
	r.intercept = func(fs fuse.RawFileSystem) fuse.RawFileSystem {
		return racedCreates{fs, func() { must(r.session.Do(t.Context(), new(hers))) }, func() { must(0, r.session.Unlink(t.Context(), "d/f")) }}
	}
	m = r.mount()
	r.want(open("d/f"), want)
}

type racedCreates struct {
	fuse.RawFileSystem
	before, after func()
}

func (c racedCreates) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	c.before()
	defer c.after()
	return c.RawFileSystem.Create(cancel, in, name, out)
}

func TestProtectedRegularIsJudgedAsByLinux(t *testing.T) {
	for mode, refusedFrom := range map[uint32]int{0o1777: 1, 0o1770: 2, 0o1755: 3, 0o777: 3} {
		for level := range 3 {
			directory := meta.Attr{Mode: mode, UID: 1}
			if isProtectedRegular(directory, 2, 3, level) != (level >= refusedFrom) || isProtectedRegular(directory, 1, 3, level) || isProtectedRegular(directory, 3, 3, level) {
				t.Errorf("mode %o is misjudged at level %d", mode, level)
			}
		}
	}
}

package mount

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

const (
	denied    = "Permission denied"
	forbidden = "Operation not permitted"
)

func TestPosixSuite(t *testing.T) {
	for _, cache := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint("cache=", cache), func(t *testing.T) {
			m := newRig(t).mountAs(gatewaytest.Admin, cache)
			for name, test := range posixtest.All {
				t.Run(name, func(t *testing.T) {
					if name == "FcntlFlockLocksFile" {
						t.Skip("it wants one process's locks to conflict with each other, which POSIX forbids")
					}
					if err := os.Mkdir(m.path(name), 0o755); err != nil {
						t.Fatal(err)
					}
					test(t, m.path(name))
				})
			}
		})
	}
}

func TestSeveralUsers(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	for _, step := range []struct {
		uid          uint32
		script, want string
	}{
		{1, "echo one > a; chmod 600 a; stat -c '%u:%g' a", "1:1"},
		{2, "cat a", denied},
		{2, "chmod 666 a", forbidden},
		{2, "rm -f a", forbidden}, // the root is sticky
		{2, "mv a b", forbidden},
		{1, "chown 2 a", forbidden},
		{1, "chgrp 501 a", forbidden},
		{1, "chgrp 500 a; chmod 660 a", ""},
		{2, "echo two >> a; touch a; cat a", "one\ntwo"},
		{2, "touch -d 2001-01-01 a", forbidden},

		{1, "chmod 6777 a", ""},
		{2, "echo three >> a; stat -c %a a", "777"},
		{1, "chmod 6777 a", ""},
		{2, "truncate -s 2 a; stat -c '%a %s' a", "777 2"},
		{1, "chmod 4777 a", ""},
		{2, ": > a; stat -c '%a %s' a", "777 0"},
		{1, "chmod 4777 a", ""},
		{2, "chmod u-s a", forbidden},
		{0, "echo root > a; stat -c %a a", "4777"},
		{0, "chown 2 a; stat -c %a a", "777"},
		{2, "chmod 4555 a; touch -d @-1.5 a; cp -p a copy; stat -c '%a %.1Y' copy", "4555 -1.5"},

		{0, "mkdir -m 2777 team; chgrp 600 team", ""},
		{1, "mkdir team/d; touch team/d/f; stat -c '%g %a' team/d team/d/f", "600 2755\n600 644"},
		{1, "chmod 444 team/d; echo team/d/*", "team/d/f"},
		{1, "cat team/d/f", denied},
		{1, "mkfifo -m 600 pipe; stat -c %F pipe", "fifo"},
		{2, "exec 3<> pipe", denied},
		{1, "mknod null c 1 3", forbidden},
		{0, "mknod disk b 259 70000; stat -c '%F %t %T' disk", "block special file 103 11170"},
		{1, "exec 3> held; chmod 0 held; echo kept >&3; exec 3>&-; chmod 400 held; cat held", "kept"},
		{1, "cp $(type -P true) program; chmod 111 program; ./program", ""},
	} {
		r.shell(m, step.uid, step.script, step.want)
	}
}

func TestAPersonalMountActsAsItsCertificate(t *testing.T) {
	r := newRig(t)
	must(r.session.Create(t.Context(), "secret", 0o600, client.Content{}))
	m := r.mountAs(gatewaytest.User, 0)
	r.shell(m, 0, "echo hello > mine; stat -c %u mine; cat mine", "1000\nhello")
	r.shell(m, 0, "cat secret", denied)
	r.want(unix.Access(m.path("secret"), unix.R_OK), syscall.EACCES)
	r.want(unix.Access(m.path("mine"), unix.X_OK), syscall.EACCES)
	r.ok(unix.Access(m.path("mine"), unix.R_OK|unix.W_OK))
	r.ok(unix.Access(m.dir, unix.R_OK|unix.W_OK|unix.X_OK))
}

func TestAPersonalMountRunsOnlyWhatItsCertificateMay(t *testing.T) {
	r := newRig(t)
	shared, personal := r.mount(), r.mountAs(gatewaytest.User, 0)
	r.shell(shared, 0, "cp $(type -P true) program; chmod 700 program", "")
	r.shell(personal, 0, "./program", denied)
	r.want(unix.Access(personal.path("program"), unix.X_OK), syscall.EACCES)
	r.shell(shared, 0, "chmod 701 program", "")
	r.shell(personal, 0, "./program", "")
	r.shell(shared, 0, "chown 1000 program; chmod 611 program", "")
	r.shell(personal, 0, "./program", denied)
}

func TestAListingsPositionsOutlastRemovals(t *testing.T) {
	r := newRig(t)
	name := func(i int) string { return fmt.Sprintf("%04d", i) }
	for i := range 400 {
		must(r.session.Create(t.Context(), name(i), 0o644, client.Content{}))
	}
	dir := r.openWith(r.mount().dir, os.O_RDONLY)
	// entryAt returns the entry at a position, and the position after it. The buffer has room for one.
	entryAt := func(position int64) (string, int64) {
		buffer := make([]byte, 24)
		must(unix.Seek(int(dir.Fd()), position, io.SeekStart))
		must(unix.Getdents(int(dir.Fd()), buffer))
		return unix.ByteSliceToString(buffer[19:]), int64(binary.NativeEndian.Uint64(buffer[8:]))
	}
	positions := map[string]int64{}
	for position := int64(0); positions[name(399)] == 0; {
		entry, next := entryAt(position)
		positions[entry] = position
		position = next
	}
	for i := 20; i < 40; i++ {
		r.ok(r.session.Unlink(t.Context(), name(i)))
	}
	for _, step := range [][2]int{{10, 10}, {300, 300}, {25, 40}, {399, 399}} {
		if entry, _ := entryAt(positions[name(step[0])]); entry != name(step[1]) {
			t.Errorf("the position of %d leads to %s", step[0], entry)
		}
	}
}

func TestRenameFlagsAndXattrs(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	a, b := m.path("a"), m.path("b")
	r.shell(m, 0, "echo -n a > a; echo -n b > b", "")
	r.want(unix.Renameat2(0, a, 0, b, unix.RENAME_NOREPLACE), syscall.EEXIST)
	r.want(unix.Renameat2(0, a, 0, b, unix.RENAME_WHITEOUT), syscall.EINVAL)
	r.ok(unix.Renameat2(0, a, 0, b, unix.RENAME_EXCHANGE))
	r.holds(a, "b")

	r.want(unix.Setxattr(a, "user.k", nil, unix.XATTR_REPLACE), syscall.ENODATA)
	r.ok(unix.Setxattr(a, "user.k", []byte("value"), unix.XATTR_CREATE))
	r.want(unix.Setxattr(a, "user.k", nil, unix.XATTR_CREATE), syscall.EEXIST)
	_, err := unix.Getxattr(a, "user.k", make([]byte, 2))
	r.want(err, syscall.ERANGE)

	var stat unix.Statfs_t
	if r.ok(unix.Statfs(a, &stat)); stat.Namelen != meta.MaxName || stat.Bavail == 0 {
		t.Errorf("statfs says %+v", stat)
	}
}

func TestABigDirectoryCanBeEmptiedWhileItIsRead(t *testing.T) {
	const files = 1200
	for _, cache := range []time.Duration{0, time.Minute} {
		r := newRig(t)
		m := r.mountAs(gatewaytest.Admin, cache)
		for i := range files {
			must(r.session.Create(t.Context(), fmt.Sprint("file-", i), 0o644, client.Content{}))
		}
		dir, removed := must(os.Open(m.dir)), 0
		// So small a buffer has the kernel ask again from the middle of each reply.
		for buffer := make([]byte, 500); ; {
			_, count, names := unix.ParseDirent(buffer[:must(unix.Getdents(int(dir.Fd()), buffer))], -1, nil)
			if count == 0 {
				break
			}
			for _, name := range names {
				r.ok(r.session.Unlink(t.Context(), name))
			}
			removed += count
		}
		must(r.session.Mkdir(t.Context(), "late", 0o755))
		must(dir.Seek(0, io.SeekStart))
		if left := must(dir.Readdirnames(0)); removed != files || len(left) != 1 {
			t.Errorf("removed %d of %d files, and then found %v", removed, files, left)
		}
		dir.Close()
	}
}

func TestAListingKeepsABoundedNumberOfNames(t *testing.T) {
	var l listing
	l.rewind()
	for range 3 * maxMarks {
		l.mark(fmt.Sprint(l.next() + 1))
	}
	defer l.rewind()
	last := l.next()
	for _, position := range []uint64{last - maxMarks/4, 10, last, maxMarks + dots, maxMarks + dots - 1} {
		if name := must(l.backUp(position)); len(l.marks) > maxMarks || name != fmt.Sprint(position) {
			t.Errorf("going to %d reached %q, with %d marks", position, name, len(l.marks))
		}
	}
}

func TestALongListingKeepsItsPositionsWhenItIsReadAgain(t *testing.T) {
	var l listing
	l.rewind()
	defer l.rewind()
	nameAt := func(position uint64) string { return fmt.Sprintf("%07d", position) }
	for range 2 {
		for range maxMarks + 100 {
			l.mark(nameAt(l.last + 1))
		}
		must(l.backUp(10))
		for _, position := range []uint64{11, maxMarks, l.last} {
			must(0, l.advanceTo(nameAt(position)))
			if name := l.marks[position-l.first]; len(l.marks) > maxMarks || name != nameAt(position) {
				t.Fatalf("position %d has %q, among %d marks", position, name, len(l.marks))
			}
		}
	}
}

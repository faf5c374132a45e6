package mount

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestAParentFollowsAnotherMountsMove(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for _, parent := range []string{"old", "new"} {
		r.ok(os.Mkdir(there.path(parent), 0o755))
		r.ok(there.write(parent+"/f", parent))
	}
	r.ok(os.MkdirAll(there.path("old/work/below"), 0o755))
	below := r.openWith(here.path("old/work/below"), os.O_RDONLY)
	r.ok(os.Rename(there.path("old/work"), there.path("new/work")))
	r.holds(fmt.Sprintf("/proc/self/fd/%d/../../f", below.Fd()), "new")
}

func TestAParentFollowsAMoveOnAMountThatIsNotShared(t *testing.T) {
	r := newRig(t)
	here, there := r.mountAs(gatewaytest.User, 0), r.mount()
	for _, parent := range []string{"old", "new"} {
		r.ok(os.Mkdir(there.path(parent), 0o755))
		r.ok(there.write(parent+"/f", parent))
	}
	r.ok(os.MkdirAll(there.path("old/work/below"), 0o755))
	below := r.openWith(here.path("old/work/below"), os.O_RDONLY)
	r.ok(os.Rename(there.path("old/work"), there.path("new/work")))
	r.holds(fmt.Sprintf("/proc/self/fd/%d/../../f", below.Fd()), "new")
}

// In a rename the kernel looks the directory up, but cannot move it in its tree.
func TestAParentFollowsAMoveThatALookupCouldNotShow(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.shell(there, 0, "mkdir old old/work new; echo old > old/f; echo new > new/f", "")
	work := r.openWith(here.path("old/work"), unix.O_PATH)
	r.ok(unix.Rename(there.path("old/work"), there.path("new/work")))
	if unix.Renameat2(unix.AT_FDCWD, here.path("new/work"), unix.AT_FDCWD, here.path("old/f"), unix.RENAME_NOREPLACE) == nil {
		t.Fatal("the file was replaced")
	}
	r.holds(fmt.Sprintf("/proc/self/fd/%d/../f", work.Fd()), "new\n")
}

func TestAParentFollowsAMoveThroughAnotherProcess(t *testing.T) {
	r := newRig(t)
	here, there := r.mountAs(gatewaytest.User, 0), r.mount()
	for _, parent := range []string{"old", "new"} {
		r.ok(os.Mkdir(there.path(parent), 0o755))
		r.ok(there.write(parent+"/f", parent))
	}
	r.ok(os.MkdirAll(there.path("old/work/below"), 0o755))
	below := r.openWith(here.path("old/work/below"), os.O_RDONLY)
	r.ok(os.Rename(there.path("old/work"), there.path("new/work")))
	text := must(exec.Command("cat", fmt.Sprintf("/proc/%d/fd/%d/../../f", os.Getpid(), below.Fd())).Output())
	if string(text) != "new" {
		t.Errorf("the file holds %q", text)
	}
}

func TestAParentFollowsAMoveAfterTheMountsOwn(t *testing.T) {
	r := newRig(t)
	here, there := r.mountAs(gatewaytest.User, 0), r.mount()
	r.shell(there, 0, "mkdir -m 777 first first/work old new; echo old > old/f; echo new > new/f", "")
	work := r.openWith(here.path("first/work"), unix.O_PATH)
	r.ok(unix.Rename(here.path("first/work"), here.path("old/work")))
	must(os.Stat(there.path("old/work"))) // in a rename, the kernel cannot follow the first move
	r.ok(unix.Rename(there.path("old/work"), there.path("new/work")))
	r.holds(fmt.Sprintf("/proc/self/fd/%d/../f", work.Fd()), "new\n")
}

func TestNoCallGoesToTheOldParentOnAMountThatIsNotShared(t *testing.T) {
	r := newRig(t)
	here, there := r.mountAs(gatewaytest.User, 0), r.mount()
	for i, c := range []struct{ before, after, want string }{
		{":", "cat ../f", "new"},
		{"test -e ../f", "cat ../f", "new"},
		{":", "cat ../only", "only"},
		{":", "cat ../../f", "deeper"},
		{":", "echo $(ls ..)", "f only work"},
		{":", "stat -c %a ..", "1777"},
		{":", "env -C .. cat f", "new"},
		{":", "cat $top/old/f", "old"},
		{"test -e ../f", "cat $top/old/f", "old"},
		// A call that locks the old parent may be refused, and so is made twice.
		{":", "mkdir ../made; ls ..; mkdir ../made; cd $top; echo */made */*/made", "*/made deeper/new/made"},
	} {
		r.shell(there, 0, fmt.Sprintf(`mkdir %d; cd $_; mkdir -m 777 old old/work deeper; mkdir -m 1777 deeper/new
			echo old > old/f; echo deeper > deeper/f; echo new > deeper/new/f; echo only > deeper/new/only`, i), "")
		// To look for a program, bash would stat its working directory, and so show the mount the move.
		r.shell(here, 0, fmt.Sprintf("hash cat ls stat env mkdir; top=$PWD/%d; cd $top/old/work; %s; (cd %s/%[1]d; mv old/work deeper/new); %[4]s",
			i, c.before, there.dir, c.after), c.want)
	}
}

func TestARenameMeetsTwoDirectoriesThatAnotherMountHasMoved(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for _, flags := range []uint{0, unix.RENAME_EXCHANGE} {
		top := fmt.Sprint(flags, "/")
		for _, name := range []string{"old/one/below", "old/two", "first", "second"} {
			r.ok(os.MkdirAll(here.path(top+name), 0o755))
		}
		r.ok(unix.Rename(there.path(top+"old/one"), there.path(top+"first/one")))
		r.ok(unix.Rename(there.path(top+"old/two"), there.path(top+"second/two")))
		r.ok(unix.Renameat2(unix.AT_FDCWD, here.path(top+"first/one"), unix.AT_FDCWD, here.path(top+"second/two"), flags))
		must(os.Stat(there.path(top + "second/two/below")))
	}
}

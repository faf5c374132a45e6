package confine

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/osdisk"
)

// newMachineWithUsers skips the test unless a program gets a user of its own.
func newMachineWithUsers(t *testing.T) *machine {
	_, _, missing := newMachine(t, nil).attackConfined()
	if !HasOwnUser(missing) {
		t.Skip("a separate user needs root")
	}
	return newMachine(t, nil)
}

// launch returns once the program has begun, and has it do nothing.
func (m *machine) launch() (missing []string, err error) {
	command := m.command(launcher)
	must(command.StdinPipe())
	return Start(command, m.policy, command.Start)
}

func TestNoNameInItsFolderCostsAProgramItsUser(t *testing.T) {
	m := newMachineWithUsers(t)
	root := must(os.OpenRoot(m.Folder))
	defer root.Close()
	check(root.MkdirAll("\xff"+strings.Repeat("/"+strings.Repeat("n", 255), 20), 0o700))
	outcomes, _, missing := m.attackConfined()
	if !HasOwnUser(missing) || outcomes[honestWork] != succeeded {
		t.Fatalf("without %q: %v", missing, outcomes[honestWork])
	}
}

func TestAFolderThatCannotBeHandedOverStopsTheLaunch(t *testing.T) {
	const immutable = 0x10
	m := newMachineWithUsers(t)
	file := must(os.Open(m.Folder + "/restored/file"))
	defer file.Close()
	flags, _ := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	err := unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, int(flags|immutable))
	if err != nil {
		t.Skip("no file can be made immutable here: ", err)
	}
	defer unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, int(flags))
	missing, err := m.launch()
	if !errors.Is(err, ErrNotHandedOver) {
		t.Fatalf("without %q: %v", missing, err)
	}
}

func TestAnOvergrownFolderStopsTheLaunch(t *testing.T) {
	m := newMachine(t, nil)
	check(os.MkdirAll(m.Folder+strings.Repeat("/d", 100), 0o700))
	missing, err := m.launch()
	if !errors.Is(err, osdisk.ErrOvergrown) {
		t.Fatalf("without %q: %v", missing, err)
	}
}

func TestAFileWithANameElsewhereIsNotHandedOver(t *testing.T) {
	m := newMachineWithUsers(t)
	check(errors.Join(os.Link(m.Key, m.Folder+"/planted"), os.Link(m.Folder+"/restored/file", m.Folder+"/twin")))
	must(m.launch())
	owner := func(path string) int { return int(must(os.Stat(path)).Sys().(*syscall.Stat_t).Uid) }
	if owner(m.Key) != 0 || owner(m.Folder+"/twin") != m.policy.user() {
		t.Fatalf("the key is user %d's, and a file of its own user %d's", owner(m.Key), owner(m.Folder+"/twin"))
	}
}

func TestAShortageLeavesNoMeasureOut(t *testing.T) {
	for _, shortage := range []error{unix.ENOMEM, unix.EMFILE, unix.ENFILE, unix.ENOSPC, unix.EAGAIN, unix.ENOENT, unix.EIO} {
		if isLack(lackIfRefused(os.NewSyscallError("mount", shortage))) {
			t.Errorf("after %q the program would run without the measure", shortage)
		}
	}
}

func TestHoardingInASeparateUsersClosedSocketsIsNoticed(t *testing.T) {
	m := newMachineWithUsers(t)
	m.Hoard = "closed sockets"
	outcomes, pid, _ := m.attackConfined()
	//lint:ignore SA1019 The warden reads the same list.
	sockets := must(must(procfs.NewDefaultFS()).NetTCP())
	isNamed := false
	for _, s := range sockets {
		isNamed = isNamed || s.Inode == 0 && s.TxQueue > 0 && s.UID == uint64(m.policy.user())
	}
	if !isNamed {
		t.Skip("this kernel does not name the user of a closed socket")
	}
	if excess := fmt.Sprint(m.policy.Excess(pid)); !strings.Contains(excess, "buffers") {
		t.Fatalf("after %v the excess is %s", outcomes[m.Hoard], excess)
	}
}

package mount

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// This file puts a mount on its directory, and takes it off. The device is close-on-exec from the first moment: a child
// that had it would keep the connection of a killed mount alive, and all its users waiting.

const (
	// subtype follows "fuse." or "fuseblk." in the mount's type.
	subtype = "ledgerline"
	// unmounter is the first argument of a program that is only to unmount. The directory and the manner follow.
	unmounter = "ledgerline-unmount"
)

// manner says what to do about a mount that is busy. The values are options of fusermount3.
type manner string

const (
	unlessBusy manner = "-u"
	lazily     manner = "-uz"
)

// loopControl hands out loop devices. Only tests change it.
var loopControl = "/dev/loop-control"

// kernelOptions are those that both Linux and fusermount3 take as text.
func (fs *filesystem) kernelOptions() []string {
	// Only a kernel that checks rights asks before it follows "..". And the cell never hears of a FIFO being opened.
	options := []string{"default_permissions", fmt.Sprint("max_read=", maxTransferBytes)}
	if fs.shared || fs.guest != nil {
		options = append(options, "allow_other")
	}
	if fs.ReadOnly {
		options = append(options, "ro")
	}
	if fs.Sync {
		options = append(options, "sync") // Linux then sends an fsync after each write
	}
	return options
}

// attachToDisk mounts with the type fuseblk, the only one that Linux tells of syncfs. That needs root, and a block device that is never read.
func (fs *filesystem) attachToDisk() (*os.File, error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("the mount is not root's")
	}
	if !passesOnSyncfs(kernelRelease) {
		return nil, fmt.Errorf("the kernel is %s, and older than 6.18", kernelRelease)
	}
	disk, err := emptyDisk()
	if err != nil {
		return nil, err
	}
	defer disk.Close()
	if fs.Source != "" {
		return fs.attachAsSource(disk.Name())
	}
	return fs.attachDirectly(disk.Name(), "fuseblk")
}

// attachPlainly mounts with the type fuse.
func (fs *filesystem) attachPlainly() (*os.File, error) {
	device, err := fs.attachDirectly(cmp.Or(fs.Source, subtype), "fuse")
	if err != nil && os.Geteuid() != 0 {
		return fs.attachByHelper()
	}
	return device, err
}

func (fs *filesystem) attachDirectly(source, kind string) (*os.File, error) {
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	var flags uintptr = unix.MS_NOSUID | unix.MS_NODEV
	if fs.ReadOnly {
		flags |= unix.MS_RDONLY
	}
	if fs.NoExec {
		flags |= unix.MS_NOEXEC
	}
	options := append(fs.kernelOptions(), fmt.Sprintf("fd=%d,rootmode=40000,user_id=%d,group_id=%d", fd, os.Geteuid(), os.Getegid()))
	err = unix.Mount(source, fs.dir, kind+"."+subtype, flags, strings.Join(options, ","))
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), "/dev/fuse"), nil
}

// attachByHelper has fusermount3 mount, and send the device over a socket.
func (fs *filesystem) attachByHelper() (*os.File, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(ends[0])
	theirs := os.NewFile(uintptr(ends[1]), "socket")
	defer theirs.Close()
	source := strings.NewReplacer(`\`, `\\`, ",", `\,`).Replace(cmp.Or(fs.Source, subtype))
	options := append(fs.kernelOptions(), "nosuid", "nodev", "fsname="+source, "subtype="+subtype)
	if fs.NoExec {
		options = append(options, "noexec")
	}
	command := helperCommand("-o", strings.Join(options, ","), fs.dir)
	command.Env, command.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{theirs}
	err = runQuietly(command)
	if err != nil {
		return nil, err
	}
	return receiveDevice(ends[0])
}

func receiveDevice(socket int) (*os.File, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, _, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	var message unix.SocketControlMessage
	if err == nil {
		message.Header, message.Data, _, err = unix.ParseOneSocketControlMessage(control)
	}
	var fds []int
	if err == nil {
		fds, err = unix.ParseUnixRights(&message)
	}
	if len(fds) == 0 {
		return nil, fmt.Errorf("fusermount3 sent no device: %v", err)
	}
	return os.NewFile(uintptr(fds[0]), "/dev/fuse"), nil
}

// helperCommand runs the program that mounts and unmounts for an ordinary user. Under mount(8) there may be no PATH.
func helperCommand(args ...string) *exec.Cmd {
	for _, name := range []string{"fusermount3", "/bin/fusermount3", "fusermount", "/bin/fusermount"} {
		path, err := exec.LookPath(name)
		if err == nil {
			return exec.Command(path, args...)
		}
	}
	return exec.Command("fusermount3", args...) // its failure names what is missing
}

// runQuietly puts what a program prints in its error.
func runQuietly(command *exec.Cmd) error {
	printed, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, strings.TrimSpace(string(printed)))
	}
	return nil
}

// passesOnSyncfs reports whether a release of Linux tells a fuseblk mount of syncfs. The protocol has no flag
// for it. Without that, the type would only cost a loop device, and an unmount that waits for its server.
func passesOnSyncfs(release string) bool { return isAtLeast(release, 6, 18) }

// emptyDisk returns a loop device, which frees itself once nothing uses it.
func emptyDisk() (*os.File, error) {
	control, err := os.Open(loopControl)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	backing, err := unix.MemfdCreate("ledgerline", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(backing)
	config := &unix.LoopConfig{Fd: uint32(backing), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
	const tries = 100 // another program may take the device first
	for range tries {
		var number int
		var disk *os.File
		number, err = unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err == nil {
			disk, err = os.OpenFile(fmt.Sprint("/dev/loop", number), os.O_RDWR, 0)
		}
		if err == nil {
			err = unix.IoctlLoopConfigure(int(disk.Fd()), config)
			if err == nil {
				return disk, nil
			}
			disk.Close()
		}
		if !errors.Is(err, unix.EBUSY) && !errors.Is(err, unix.ENXIO) {
			break
		}
		time.Sleep(time.Millisecond)
	}
	return nil, err
}

// unmount works in another process. The last unmount of a block device waits
// for its server, and a process that waited for itself could never end or be killed.
func unmount(dir string, how manner) error {
	err := runQuietly(&exec.Cmd{Path: "/proc/self/exe", Args: []string{unmounter, dir, string(how)}})
	if err != nil {
		return fmt.Errorf("unmounting %s: %w", dir, err)
	}
	return nil
}

func unmountHere(dir string, how manner) error {
	flags := map[manner]int{lazily: unix.MNT_DETACH}[how]
	err := unix.Unmount(dir, flags)
	for rest := 5 * time.Millisecond; err == unix.EBUSY && rest < 100*time.Millisecond; rest *= 2 {
		time.Sleep(rest) // a file that was just closed can keep the mount busy
		err = unix.Unmount(dir, flags)
	}
	if err == unix.EPERM {
		return runQuietly(helperCommand(string(how), dir))
	}
	return err
}

func init() {
	if len(os.Args) != 3 || os.Args[0] != unmounter {
		return
	}
	err := unmountHere(os.Args[1], manner(os.Args[2]))
	if err != nil {
		fmt.Print(err)
		syscall.Exit(1)
	}
	syscall.Exit(0)
}

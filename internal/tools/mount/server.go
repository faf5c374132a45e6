package mount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// server is the connection to the kernel: a fuse.Server, or a blockServer.
type server interface {
	Serve()
	WaitMount() error
	Wait()
	Unmount() error
	KernelSettings() *fuse.InitIn
	InodeNotify(id uint64, offset, length int64) fuse.Status
}

// These are of the kernel's protocol.
const (
	opLookup     = 1
	opForget     = 2
	opGetAttr    = 3
	opReadlink   = 5
	opRelease    = 18
	opGetXattr   = 22
	opListXattr  = 23
	opOpenDir    = 27
	opReadDir    = 28
	opReleaseDir = 29
	opSetLkw     = 33
	opCreate     = 35
	opSyncfs     = 50

	notifyInvalidate = 2
)

const (
	// frameBytes holds any request or reply.
	frameBytes = maxTransferBytes + 8<<10
	// unmounter is the first argument of a program that is only to unmount. The directory and "now" or "lazily" follow.
	unmounter = "ledgerline-unmount"
)

// loopControl hands out loop devices. Only tests change it.
var loopControl = "/dev/loop-control"

// kernelRelease is as from uname. Only tests change it.
var kernelRelease = func() string {
	var name unix.Utsname
	_ = unix.Uname(&name) // it fails only for a bad address
	return unix.ByteSliceToString(name.Release[:])
}()

// passesOnSyncfs reports whether a release of Linux tells a fuseblk mount of syncfs. The protocol has no flag
// for it. Without that, the type would only cost a loop device, and an unmount that waits for its server.
func passesOnSyncfs(release string) bool { return isAtLeast(release, 6, 18) }

// awaitsWrittenPages reports whether a release of Linux is known to wait for a page that it is writing back, before it
// unmaps or drops that. Older ones send a copy, and wait for it only in a close, an fsync or a truncation.
func awaitsWrittenPages(release string) bool { return isAtLeast(release, 6, 18) }

func isAtLeast(release string, leastMajor, leastMinor int) bool {
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor) // any other form counts as old
	return major > leastMajor || major == leastMajor && minor >= leastMinor
}

var frames = sync.Pool{New: func() any { return new([frameBytes]byte) }}

// blockServer serves a mount of the type fuseblk, which is the only one that Linux tells of syncfs. That type needs root,
// and a block device that is never read. fuse.Server has no handler for the request, so this takes the requests itself.
type blockServer struct {
	fs     *filesystem
	device *os.File
	// namespace is held open so that it cannot end with this process while the device is open.
	// The dying process would then wait for ever for its own answer to the unmount.
	namespace *os.File
	protocol  *fuse.ProtocolServer
	settings  fuse.InitIn
	working   sync.WaitGroup
	// streak belongs to the goroutine whose turn it is to read.
	streak streak
}

func newBlockServer(fs *filesystem, served fuse.RawFileSystem, options *fuse.MountOptions) (*blockServer, error) {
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
	namespace, err := os.Open("/proc/self/ns/mnt")
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, errors.Join(err, namespace.Close())
	}
	s := &blockServer{fs: fs, namespace: namespace, device: os.NewFile(uintptr(fd), "/dev/fuse"), protocol: fuse.NewProtocolServer(served, options)}
	data := append([]string{fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=%d,max_read=%d", fd, os.Getegid(), options.MaxWrite)}, options.Options...)
	data = slices.DeleteFunc(data, func(option string) bool { return option == noExec })
	if options.AllowOther {
		data = append(data, "allow_other")
	}
	err = unix.Mount(disk.Name(), fs.dir, "fuseblk."+options.Name, options.DirectMountFlags, strings.Join(data, ","))
	if err != nil {
		return nil, errors.Join(err, s.close())
	}
	first := make([]byte, frameBytes)
	length, err := s.device.Read(first)
	if err == nil {
		_, err = binary.Decode(first, binary.NativeEndian, &s.settings)
	}
	if err != nil {
		return nil, errors.Join(err, s.close(), unix.Unmount(fs.dir, unix.MNT_DETACH))
	}
	s.answer(first[:length])
	s.working.Add(1)
	return s, nil
}

func (s *blockServer) close() error { return errors.Join(s.device.Close(), s.namespace.Close()) }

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

// Serve takes requests up to one that others must not wait for, and leaves the next to another goroutine.
// So only one reads at a time. The kernel bounds their number by its callers and MaxBackground.
func (s *blockServer) Serve() {
	frame := frames.Get().(*[frameBytes]byte)
	defer frames.Put(frame)
	for {
		length, err := s.device.Read(frame[:])
		if errors.Is(err, unix.ENOENT) { // the request was withdrawn
			continue
		}
		if err != nil {
			s.close()
			s.working.Done()
			return
		}
		stillReads := s.take(frame[:length])
		if !stillReads {
			return
		}
		s.awaitNext()
	}
}

// take answers a request, and reports whether it is still this goroutine's turn to read.
func (s *blockServer) take(request []byte) (stillReads bool) {
	if opcodeOf(request) != opSetLkw { // a wait for a lock may never end, and must not hold up the mount's
		s.working.Add(1)
		defer s.working.Done()
	}
	s.streak.count(request)
	switch {
	case opcodeOf(request) == opRelease:
		var release fuse.ReleaseIn
		// The kernel queues this before the close returns, so no later call may overtake it.
		_, _ = binary.Decode(request[:frameBytes], binary.NativeEndian, &release) // a frame is longer than that
		s.fs.Release(nil, &release)
		go s.Serve()
		s.send(0, release.Unique, nil)
	case s.streak.isLong() && isQuestion(request):
		return s.answerInPlace(request)
	default:
		go s.Serve()
		s.answer(request)
	}
	return false
}

func opcodeOf(request []byte) uint32 { return binary.NativeEndian.Uint32(request[4:]) }
func threadOf(request []byte) uint32 { return binary.NativeEndian.Uint32(request[32:]) }

func (s *blockServer) answer(request []byte) {
	var status fuse.Status
	if opcodeOf(request) == opSyncfs {
		status = s.fs.status(s.fs.syncAll())
	} else {
		frame := frames.Get().(*[frameBytes]byte)
		defer frames.Put(frame)
		var length int
		length, status = s.protocol.HandleRequest([][]byte{request}, [][]byte{frame[:]})
		if status == fuse.OK {
			if length > 0 {
				s.write(frame[:length]) // it fails if the caller or the mount has gone
			}
			return
		}
	}
	s.send(-int32(status), binary.NativeEndian.Uint64(request[8:]), nil)
}

// send writes a reply, or with the number 0 a notification.
func (s *blockServer) send(code int32, number uint64, body []byte) fuse.Status {
	header := fuse.OutHeader{Status: code, Unique: number}
	header.Length = uint32(binary.Size(header) + len(body))
	return s.write(append(encoded(header), body...))
}

// write is unlike os.File.Write, whose callers take turns. A notification may wait for a page that only a reply can free.
func (s *blockServer) write(message []byte) fuse.Status {
	status := fuse.ENODEV
	raw, err := s.device.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails once the device is closed
			_, err := unix.Write(int(fd), message)
			status = fuse.ToStatus(err)
		})
	}
	return status
}

func encoded(fixedSize any) []byte {
	data, _ := binary.Append(nil, binary.NativeEndian, fixedSize)
	return data
}

func (s *blockServer) InodeNotify(id uint64, offset, length int64) fuse.Status {
	return s.send(notifyInvalidate, 0, encoded(fuse.NotifyInvalInodeOut{Ino: id, Off: offset, Length: length}))
}

func (s *blockServer) KernelSettings() *fuse.InitIn { return &s.settings }

// WaitMount has the kernel learn that files cannot be polled, as fuse.Server does and by
// its file for that. Go could not answer the first such request if this process had caused it.
func (s *blockServer) WaitMount() error {
	fd, err := unix.Open(filepath.Join(s.fs.dir, ".go-fuse-epoll-hack"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.EACCES) || errors.Is(err, unix.EPERM) {
		return nil // then this process opens no file here
	} else if err != nil {
		return err
	}
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return unix.Close(fd)
}

func (s *blockServer) Wait() { s.working.Wait() }

func (s *blockServer) Unmount() error { return unmountApart(s.fs.dir, "now") }

// unmountApart unmounts in another process. The last unmount of a block device waits
// for its server, and a process that waited for itself could never end or be killed.
func unmountApart(dir, when string) error {
	printed, err := (&exec.Cmd{Path: "/proc/self/exe", Args: []string{unmounter, dir, when}}).CombinedOutput()
	if err != nil {
		return fmt.Errorf("unmounting %s: %w: %s", dir, err, printed)
	}
	return nil
}

func init() {
	if len(os.Args) != 3 || os.Args[0] != unmounter {
		return
	}
	flags := map[string]int{"lazily": unix.MNT_DETACH}[os.Args[2]]
	err := unix.Unmount(os.Args[1], flags)
	for rest := 5 * time.Millisecond; err == unix.EBUSY && rest < 100*time.Millisecond; rest *= 2 {
		time.Sleep(rest) // a file that was just closed can keep the mount busy
		err = unix.Unmount(os.Args[1], flags)
	}
	if err != nil {
		fmt.Print(err)
		syscall.Exit(1)
	}
	syscall.Exit(0)
}

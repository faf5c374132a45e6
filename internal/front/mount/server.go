package mount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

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
	opDestroy    = 38
	opSyncfs     = 50

	notifyInvalidate = 2
)

// headerBytes is the size of a request's header.
const headerBytes = 40

// frameBytes holds any request or reply.
const frameBytes = maxTransferBytes + 8<<10

// kernelRelease is as from uname. Only tests change it.
var kernelRelease = func() string {
	var name unix.Utsname
	_ = unix.Uname(&name) // it fails only for a bad address
	return unix.ByteSliceToString(name.Release[:])
}()

// awaitsWrittenPages reports whether a release of Linux is known to wait for a page that it is writing back, before it
// unmaps or drops that. Older ones send a copy, and wait for it only in a close, an fsync or a truncation.
func awaitsWrittenPages(release string) bool { return isAtLeast(release, 6, 18) }

func isAtLeast(release string, leastMajor, leastMinor int) bool {
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor) // any other form counts as old
	return major > leastMajor || major == leastMajor && minor >= leastMinor
}

var frames = sync.Pool{New: func() any { return new([frameBytes]byte) }}

// server is the connection to the kernel. It takes the requests itself, since fuse.Server has no handler for syncfs,
// and lets child processes inherit the device.
type server struct {
	fs     *filesystem
	served fuse.RawFileSystem
	device *os.File
	// namespace is held open so that it cannot end with this process while the device is open.
	// The dying process would then wait for ever for its own answer to the unmount.
	namespace *os.File
	protocol  *fuse.ProtocolServer
	working   sync.WaitGroup
	// streak belongs to the goroutine whose turn it is to read.
	streak streak
	// awaitsDestroy says that Linux announces an ordinary unmount, as it does for a mount on a disk, and has yet to.
	awaitsDestroy atomic.Bool
	// heardDestroy says that it has, which alone shows that an unmount was not forced.
	heardDestroy atomic.Bool
	// hasPolled says that WaitMount is done with pollName.
	hasPolled atomic.Bool
}

// newServer mounts by attach, which returns the device, and answers the kernel's first request.
func newServer(fs *filesystem, attach func() (*os.File, error)) (*server, error) {
	var served fuse.RawFileSystem = fs
	if fs.intercept != nil {
		served = fs.intercept(served)
	}
	namespace, err := os.Open("/proc/self/ns/mnt")
	if err != nil {
		return nil, err
	}
	device, err := attach()
	if err != nil {
		return nil, errors.Join(err, namespace.Close())
	}
	s := &server{fs: fs, served: served, namespace: namespace, device: device, protocol: fuse.NewProtocolServer(served, fs.protocolOptions())}
	first := make([]byte, frameBytes)
	length, err := s.device.Read(first)
	if err != nil {
		return nil, errors.Join(err, s.close(), unmount(fs.dir, lazily))
	}
	s.answer(first[:length])
	s.working.Add(1)
	return s, nil
}

func (s *server) close() error { return errors.Join(s.device.Close(), s.namespace.Close()) }

// Serve takes requests up to one that others must not wait for, and leaves the next to another goroutine.
// So only one reads at a time. The kernel bounds their number by its callers and MaxBackground.
func (s *server) Serve() {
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
func (s *server) take(request []byte) (stillReads bool) {
	if opcodeOf(request) != opSetLkw { // a wait for a lock may never end, and must not hold up the mount's
		s.working.Add(1)
		defer s.working.Done()
	}
	s.streak.count(request)
	if opcodeOf(request) == opDestroy {
		s.awaitsDestroy.Store(false)
		s.heardDestroy.Store(true)
	}
	switch {
	case opcodeOf(request) == opRelease:
		var release fuse.ReleaseIn
		// The kernel queues this before the close returns, so no later call may overtake it.
		_, _ = binary.Decode(request[:frameBytes], binary.NativeEndian, &release) // a frame is longer than that
		s.served.Release(nil, &release)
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

func (s *server) answer(request []byte) {
	var status fuse.Status
	if opcodeOf(request) == opSyncfs {
		status = s.fs.status(s.fs.syncAll())
	} else if s.hasPolled.Load() && looksUpPollName(request) {
		status = fuse.EINVAL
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

// pollName is a name in the root for which the library answers itself, with a file that takes every change and keeps none.
const pollName = ".go-fuse-epoll-hack"

func looksUpPollName(request []byte) bool {
	isInRoot := binary.NativeEndian.Uint64(request[16:]) == fuse.FUSE_ROOT_ID
	return opcodeOf(request) == opLookup && isInRoot && string(request[headerBytes:]) == pollName+"\x00"
}

// send writes a reply, or with the number 0 a notification.
func (s *server) send(code int32, number uint64, body []byte) fuse.Status {
	header := fuse.OutHeader{Status: code, Unique: number}
	header.Length = uint32(binary.Size(header) + len(body))
	return s.write(append(encoded(header), body...))
}

// write is unlike os.File.Write, whose callers take turns. A notification may wait for a page that only a reply can free.
func (s *server) write(message []byte) fuse.Status {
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

func (s *server) InodeNotify(id uint64, offset, length int64) fuse.Status {
	return s.send(notifyInvalidate, 0, encoded(fuse.NotifyInvalInodeOut{Ino: id, Off: offset, Length: length}))
}

// WaitMount has the kernel learn that files cannot be polled, as fuse.Server does and by
// its file for that. Go could not answer the first such request if this process had caused it.
func (s *server) WaitMount() error {
	defer s.hasPolled.Store(true)
	fd, err := unix.Open(filepath.Join(s.fs.dir, pollName), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.EACCES) || errors.Is(err, unix.EPERM) {
		return nil // then this process opens no file here
	} else if err != nil {
		return err
	}
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return unix.Close(fd)
}

func (s *server) Wait() { s.working.Wait() }

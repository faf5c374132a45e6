package mount

import (
	"encoding/gob"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// This file has the processes that make the calls of TestAgainstADisk.

// actorVariable makes the test program an actor, and names its directory.
const actorVariable = "LEDGERLINE_TEST_ACTOR"

func init() {
	if dir := os.Getenv(actorVariable); dir != "" {
		serveActions(dir)
		unix.Exit(0) // os.Exit would rest for a second under the race detector
	}
}

type verb string

const (
	doOpen      verb = "open" // Name, with Flags
	doClose     verb = "close"
	doWrite     verb = "pwrite"
	doAppend    verb = "append" // with the Flags of pwritev2
	doRead      verb = "pread"
	doAdd       verb = "add" // Value to each byte, by a read and a write
	doResize    verb = "ftruncate"
	doAllocate  verb = "fallocate"
	doSeekEnd   verb = "seek-end"
	doSync      verb = "fsync"
	doMap       verb = "mmap" // in place of the slot's former mapping
	doStore     verb = "store"
	doLoad      verb = "load"
	doAddInMap  verb = "add-in-mapping"
	doSyncMap   verb = "msync"
	doWriteBack verb = "write-back" // as Linux may do at any time
	doFlock     verb = "flock"
	doLock      verb = "lock-range"
	doStat      verb = "stat"
	doTruncate  verb = "truncate"
	doReadFile  verb = "read-file"
	doRename    verb = "rename"
	doRest      verb = "rest" // for Value microseconds
)

// action is a call. Slot says which of the actor's descriptors and mappings it uses.
type action struct {
	Verb          verb
	Slot          int
	At, Length    int
	Flags         int
	Value         uint64
	Name, NewName string
}

func (a action) String() string {
	return fmt.Sprintf("%s slot=%d at=%d length=%d flags=%#x %s %s", a.Verb, a.Slot, a.At, a.Length, a.Flags, a.Name, a.NewName)
}

// data returns what the action writes. No byte is zero, so none looks like a hole.
func (a action) data() []byte {
	random := rand.NewPCG(a.Value, 0)
	data := make([]byte, a.Length)
	for i := range data {
		data[i] = byte(1 + random.Uint64()%255)
	}
	return data
}

// reaction is what an action gave.
type reaction struct {
	Failure string
	Number  int64
	Data    []byte
}

// actor is a process that makes calls in one directory.
type actor struct {
	actions   *gob.Encoder
	reactions *gob.Decoder
}

func startActor(t *testing.T, dir string) *actor {
	cmd := exec.Command(must(os.Executable()))
	cmd.Env = append(os.Environ(), actorVariable+"="+dir)
	cmd.Stderr = os.Stderr
	in, out := must(cmd.StdinPipe()), must(cmd.StdoutPipe())
	must(0, cmd.Start())
	t.Cleanup(func() {
		in.Close()
		if err := cmd.Wait(); err != nil {
			t.Errorf("a process in %s: %v", dir, err)
		}
	})
	return &actor{gob.NewEncoder(in), gob.NewDecoder(out)}
}

// play makes the calls with no pause between them. It goes on after a failure, and so leaves no lock for others to wait for.
func (a *actor) play(script []action) (reactions []reaction) {
	must(0, a.actions.Encode(script))
	must(0, a.reactions.Decode(&reactions))
	return reactions
}

func serveActions(dir string) {
	debug.SetPanicOnFault(true)
	in, out := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	slots := map[int]*actorSlot{}
	for {
		var script []action
		if in.Decode(&script) != nil {
			return
		}
		reactions := make([]reaction, len(script))
		for i, a := range script {
			if slots[a.Slot] == nil {
				slots[a.Slot] = &actorSlot{dir: dir, fd: -1}
			}
			if err := slots[a.Slot].perform(a, &reactions[i]); err != nil {
				reactions[i] = reaction{Failure: err.Error()}
			}
		}
		must(0, out.Encode(reactions))
	}
}

type actorSlot struct {
	dir     string
	fd      int
	mapping []byte
}

func (s *actorSlot) perform(a action, r *reaction) (err error) {
	defer func() {
		if fault := recover(); fault != nil { // a mapping fails by SIGBUS
			err = fmt.Errorf("%v", fault)
		}
	}()
	path, at := filepath.Join(s.dir, a.Name), int64(a.At)
	switch a.Verb {
	case doOpen:
		s.fd, err = unix.Open(path, a.Flags, 0o644)
	case doClose:
		s.unmap()
		err = unix.Close(s.fd)
		s.fd = -1
	case doWrite:
		err = r.count(unix.Pwrite(s.fd, a.data(), at))
	case doAppend:
		err = r.count(unix.Pwritev2(s.fd, [][]byte{a.data()}, -1, a.Flags))
	case doRead:
		r.Data, err = s.read(a)
	case doAdd:
		data, failure := s.read(a)
		if failure != nil {
			return failure
		}
		addToEach(data, byte(a.Value))
		err = r.count(unix.Pwrite(s.fd, data, at))
	case doResize:
		err = unix.Ftruncate(s.fd, at)
	case doAllocate:
		err = unix.Fallocate(s.fd, uint32(a.Flags), at, int64(a.Length))
	case doSeekEnd:
		r.Number, err = unix.Seek(s.fd, 0, io.SeekEnd)
	case doSync:
		err = unix.Fsync(s.fd)
	case doMap:
		s.unmap()
		s.mapping, err = unix.Mmap(s.fd, 0, a.Length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	case doStore:
		copy(s.mapping[a.At:a.At+a.Length], a.data())
	case doLoad:
		r.Data = append(r.Data, s.mapping[a.At:a.At+a.Length]...)
	case doAddInMap:
		addToEach(s.mapping[a.At:a.At+a.Length], byte(a.Value))
	case doSyncMap:
		err = unix.Msync(s.mapping, unix.MS_SYNC)
	case doWriteBack:
		err = unix.SyncFileRange(s.fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	case doFlock:
		err = despiteSignals(func() error { return unix.Flock(s.fd, a.Flags) })
	case doLock:
		request := unix.Flock_t{Type: int16(a.Flags), Start: at, Len: int64(a.Length)}
		err = despiteSignals(func() error { return unix.FcntlFlock(uintptr(s.fd), unix.F_SETLKW, &request) })
	case doStat:
		var stat unix.Stat_t
		err = unix.Stat(path, &stat)
		r.Number = stat.Size
	case doTruncate:
		err = unix.Truncate(path, at)
	case doReadFile:
		r.Data, err = os.ReadFile(path)
	case doRename:
		err = unix.Rename(path, filepath.Join(s.dir, a.NewName))
	case doRest:
		time.Sleep(time.Duration(a.Value) * time.Microsecond)
	default:
		panic("no such verb: " + a.Verb)
	}
	return err
}

func (r *reaction) count(written int, err error) error {
	r.Number = int64(written)
	return err
}

func (s *actorSlot) read(a action) ([]byte, error) {
	data := make([]byte, a.Length)
	count, err := unix.Pread(s.fd, data, int64(a.At))
	return data[:max(count, 0)], err
}

func (s *actorSlot) unmap() {
	if s.mapping != nil {
		must(0, unix.Munmap(s.mapping))
		s.mapping = nil
	}
}

func addToEach(data []byte, value byte) {
	for i := range data {
		data[i] += value
	}
}

func despiteSignals(wait func() error) error {
	for {
		if err := wait(); err != unix.EINTR {
			return err
		}
	}
}

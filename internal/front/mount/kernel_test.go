package mount

import (
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// These tests stat a file on the mount that they are about only where they say so, since that would give the kernel its size.

func (r *rig) openWith(path string, flags int) *os.File {
	file := os.NewFile(uintptr(must(unix.Open(path, flags|unix.O_CLOEXEC, 0))), path)
	r.Cleanup(func() { file.Close() })
	return file
}

func (r *rig) appendTo(path, text string) {
	file := r.openWith(path, os.O_WRONLY|os.O_APPEND)
	must(file.WriteString(text))
	r.ok(file.Close())
}

func appendByFlag(file *os.File, text string) error {
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(text)}, 0, unix.RWF_APPEND)
	return err
}

func readAt(file *os.File, offset, length int64) string {
	return string(must(io.ReadAll(io.NewSectionReader(file, offset, length))))
}

func TestAMappingWritesBeyondTheSizeFromBeforeItsLock(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "old"))
	file := r.openWith(here.path("f"), os.O_RDWR)
	mapping := r.mapper(file)
	r.appendTo(there.path("f"), " and theirs")
	r.ok(flock(file, unix.LOCK_EX))
	r.ok(mapping.mmap(page))
	r.ok(mapping.write(4, "AND"))
	r.ok(mapping.sync())
	r.holds(there.path("f"), "old AND theirs")
}

func TestAnAppendUnderALockFollowsTheOtherMountsRecord(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	old, theirs, mine := strings.Repeat("0", page), strings.Repeat("T", page), strings.Repeat("M", page)
	r.ok(here.write("f", old))
	file := r.openWith(here.path("f"), os.O_RDWR|os.O_APPEND)
	mapping := r.mapper(file)
	r.appendTo(there.path("f"), theirs)
	r.ok(flock(file, unix.LOCK_EX))
	must(file.WriteString(mine))
	if end, seen := must(file.Seek(0, io.SeekCurrent)), readAt(file, page, 4); end != 3*page || seen != "TTTT" {
		t.Fatalf("the append ended at %d, and the other mount's record reads %q", end, seen)
	}
	r.ok(mapping.mmap(2 * page))
	r.ok(mapping.write(page, "*"))
	r.ok(mapping.sync())
	r.holds(there.path("f"), old+"*"+theirs[1:]+mine)
}

func TestAnAppendByFlagFollowsWhatTheMountHasSeen(t *testing.T) {
	for name, refresh := range map[string]func(*rig, *os.File){
		"lock":  func(r *rig, file *os.File) { r.ok(flock(file, unix.LOCK_EX)) },
		"fsync": func(r *rig, file *os.File) { r.ok(file.Sync()) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(here.write("f", "old "))
			file := r.openWith(here.path("f"), os.O_RDWR)
			must(file.WriteString("O"))
			r.appendTo(there.path("f"), "theirs ")
			refresh(r, file)
			r.ok(appendByFlag(file, "mine"))
			r.ok(file.Close())
			r.holds(there.path("f"), "Old theirs mine")
		})
	}
}

func TestAnAppendByFlagOverwritesNothingAfterACollection(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "old "))
	file := r.openWith(here.path("f"), os.O_RDWR)
	r.appendTo(there.path("f"), "theirs ")
	r.collect() // the write can then start only from the newer contents
	r.ok(appendByFlag(file, "mine"))
	r.ok(file.Close())
	r.holds(there.path("f"), "old theirs mine")
}

// TestNoOtherCallLetsAnAppendByFlagOverwrite plays the kernel, which chose the offset of an append
// before another call was answered, for a caller that /proc does not show.
func TestNoOtherCallLetsAnAppendByFlagOverwrite(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for name, meanwhile := range map[string]func(path string){
		"stat": func(path string) { must(os.Stat(path)) },
		"open": func(path string) { r.open(path) },
		"lock": func(path string) { r.ok(flock(r.open(path), unix.LOCK_SH)) },
	} {
		for _, access := range []int{os.O_WRONLY, os.O_RDWR} {
			name := name + strconv.Itoa(access)
			r.ok(there.write(name, "old "))
			file := r.openWith(here.path(name), access)
			appender := here.lastHandle()
			r.appendTo(there.path(name), "theirs ")
			meanwhile(file.Name())
			_, status := here.fs.Write(nil, &fuse.WriteIn{Fh: appender, Offset: 4}, []byte("mine"))
			r.want(unix.Errno(status), unix.ESTALE)

			// A write that is meant for that place gets through under a lock.
			r.ok(flock(file, unix.LOCK_SH))
			_, status = here.fs.Write(nil, &fuse.WriteIn{Fh: appender, Offset: 4}, []byte("T"))
			r.want(unix.Errno(status), unix.Errno(0))
			r.ok(file.Close())
			r.holds(there.path(name), "old Theirs ")
		}
	}
}

func TestALongAppendByFlagStaysWhole(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	theirs, mine := strings.Repeat("T", 3*maxTransferBytes), strings.Repeat("M", 3*maxTransferBytes)
	r.ok(there.write("f", "old"))
	file := r.open(here.path("f"))
	r.appendTo(there.path("f"), theirs)
	must(os.Stat(file.Name()))
	r.ok(appendByFlag(file, mine))
	r.ok(file.Close())
	if got := string(must(os.ReadFile(there.path("f")))); got != "old"+theirs+mine {
		t.Errorf("the file has %d bytes, %d of them the other mount's", len(got), strings.Count(got, "T"))
	}
}

func TestSendfileSendsAllThatAnOpenFound(t *testing.T) {
	r := newRig(t)
	cached, there := r.mountAs(gatewaytest.Admin, time.Hour), r.mount()
	r.ok(there.write("f", "old"))
	must(os.Stat(cached.path("f")))
	r.ok(there.write("f", "new and longer"))
	sink := must(os.CreateTemp(t.TempDir(), ""))
	defer sink.Close()
	source := must(unix.Open(cached.path("f"), unix.O_RDONLY, 0))
	defer unix.Close(source)
	must(unix.Sendfile(int(sink.Fd()), source, nil, 100))
	r.holds(sink.Name(), "new and longer")
}

// TestAppendsAfterAnotherMountsTruncationLeaveNoFalsePages has the kernel put them at its own, later offset.
func TestAppendsAfterAnotherMountsTruncationLeaveNoFalsePages(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", strings.Repeat("0", page)))
	file := r.openWith(here.path("f"), os.O_RDWR|os.O_APPEND)
	r.ok(os.Truncate(there.path("f"), 0))
	r.ok(flock(file, unix.LOCK_EX))
	records := strings.Repeat("A", page) + strings.Repeat("B", page)
	must(file.WriteString(records))
	must(file.WriteString("part of a page"))
	gatewaytest.Eventually(t, "the second record reads as it was written", func() bool { return readAt(file, page, 1) == "B" })
	r.ok(file.Close())
	r.holds(there.path("f"), records+"part of a page")
}

// TestLockedWritesOfEveryKindBesideOnlookers has three mounts take turns to append a record and
// to mark the one before it through a mapping, while others on each mount keep looking at the file.
func TestLockedWritesOfEveryKindBesideOnlookers(t *testing.T) {
	const turns, recordBytes = 30, 1000
	r := newRig(t)
	mounts := []*Mount{r.mount(), r.mount(), r.mountAs(gatewaytest.Admin, time.Hour)}
	record := strings.Repeat(".", recordBytes)
	r.ok(mounts[0].write("f", record))
	var writers, onlookers sync.WaitGroup
	var done atomic.Bool
	var records atomic.Int64
	records.Store(1)
	var files []*os.File
	var mappings []mapper
	for i, m := range mounts {
		files = append(files, r.openWith(m.path("f"), os.O_RDWR))
		mappings = append(mappings, r.mapper(files[i]))
		r.ok(mappings[i].mmap((1 + len(mounts)*turns) * recordBytes))
	}
	for i, m := range mounts {
		appender := r.openWith(m.path("f"), os.O_WRONLY|os.O_APPEND)
		writers.Go(func() {
			for turn := range turns {
				err := flock(files[i], unix.LOCK_EX)
				end := int(records.Add(1)-1) * recordBytes
				err = errors.Join(err, mappings[i].write(end-1, "*"))
				if turn%2 == 0 {
					err = errors.Join(err, appendByFlag(files[i], record))
				} else {
					_, failure := appender.WriteString(record)
					err = errors.Join(err, failure)
				}
				err = errors.Join(err, flock(files[i], unix.LOCK_UN))
				if err != nil {
					t.Errorf("mount %d, turn %d: %v", i, turn, err)
					return
				}
			}
		})
		onlookers.Go(func() {
			for !done.Load() {
				_, err := os.ReadFile(m.path("f"))
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
	done.Store(true)
	onlookers.Wait()
	r.holds(r.mount().path("f"), strings.Repeat(record[1:]+"*", len(mounts)*turns)+record)
}

// The second append begins as soon as the first is refused, and so before the kernel has been given the size.
func TestAnAppendByFlagBehindARefusedOneOverwritesNothing(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for i := range 100 {
		name := strconv.Itoa(i)
		r.ok(there.write(name, "old "))
		file := r.openWith(here.path(name), os.O_RDWR)
		r.appendTo(there.path(name), "theirs ")
		must(os.ReadDir(here.path("")))
		var calls sync.WaitGroup
		for range 3 {
			calls.Go(func() { _ = appendByFlag(file, "mine") })
		}
		calls.Go(func() { _, _ = file.Stat() })
		calls.Wait()
		_ = file.Close() // any of these may be refused
		text := string(must(os.ReadFile(there.path(name))))
		if !strings.HasPrefix(text, "old theirs ") {
			t.Fatalf("in round %d, the other mount's record was overwritten: %q", i, text)
		}
		r.ok(os.Remove(there.path(name)))
	}
}

func TestAnAppendByFlagFollowsAnotherMountsTruncation(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "old and long"))
	file := r.openWith(here.path("f"), os.O_RDWR)
	r.ok(there.write("f", "new "))
	r.ok(flock(file, unix.LOCK_EX))
	r.ok(appendByFlag(file, "mine"))
	r.ok(file.Close())
	r.holds(there.path("f"), "new mine")
}

func TestAnAppendByFlagFollowsATruncationThatItsMountHasNotSeen(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "old and long"))
	file := r.openWith(here.path("f"), os.O_RDWR)
	r.ok(there.write("f", "new "))
	r.ok(appendByFlag(file, "mine"))
	r.ok(appendByFlag(file, " too"))
	r.ok(file.Close())
	r.holds(there.path("f"), "new mine too")
}

func TestAPlainWriteAtAFormerEndStaysThere(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "longer"))
	file := r.openWith(here.path("f"), os.O_RDWR)
	r.ok(there.write("f", "new"))
	r.ok(flock(file, unix.LOCK_EX))
	// The test plays the kernel for a caller that /proc does not show.
	_, status := here.fs.Write(nil, &fuse.WriteIn{Fh: here.lastHandle(), Offset: 6}, []byte("whose"))
	r.want(unix.Errno(status), unix.ESTALE)
	must(file.WriteAt([]byte("mine"), 6))
	r.ok(file.Close())
	r.holds(there.path("f"), "new\x00\x00\x00mine")
}

// The test plays the kernel for a caller that /proc does not show.
func TestAWriteThatMayBeAnAppendLeavesNoHole(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "longer"))
	file := r.openWith(here.path("f"), os.O_RDWR)
	r.ok(there.write("f", "new"))
	here.fs.Write(nil, &fuse.WriteIn{Fh: here.lastHandle(), Offset: 6}, []byte("whose"))
	r.want(file.Close(), unix.ESTALE)
	r.holds(there.path("f"), "new")
}

func (m *Mount) lastHandle() uint64 {
	m.fs.handles.mu.Lock()
	defer m.fs.handles.mu.Unlock()
	return m.fs.handles.last
}

// submitAppend makes an RWF_APPEND that /proc does not show, since io_submit only carries it.
func submitAppend(file *os.File, data []byte) {
	const write = 1
	request := &struct {
		data                 uint64
		key, flags           uint32
		op, priority         uint16
		fd                   uint32
		buffer               *byte
		length, offset, _, _ uint64
	}{flags: unix.RWF_APPEND, op: write, fd: uint32(file.Fd()), buffer: &data[0], length: uint64(len(data))}
	var queue uintptr
	unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&queue)), 0)
	unix.Syscall(unix.SYS_IO_SUBMIT, queue, 1, uintptr(unsafe.Pointer(&request)))
	unix.Syscall(unix.SYS_IO_DESTROY, queue, 0, 0)
}

// The append's bytes are in a page that another mount withholds, so the kernel has chosen its offset but sent nothing.
func TestAHiddenAppendBesideALockOverwritesNothing(t *testing.T) {
	for name, refresh := range map[string]func(*os.File) error{
		"lock":  func(file *os.File) error { return flock(file, unix.LOCK_EX) },
		"fsync": (*os.File).Sync,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(there.write("f", "old "))
			r.ok(there.write("source", "mine"))
			file := r.open(here.path("f"))
			r.appendTo(there.path("f"), "theirs ")
			data := must(unix.Mmap(int(r.openWith(there.path("source"), os.O_RDONLY).Fd()), 0, 4, unix.PROT_READ, unix.MAP_SHARED))
			defer unix.Munmap(data)
			source := there.fs.handles.get(there.lastHandle()).node

			var calls sync.WaitGroup
			source.work.Lock()
			release := sync.OnceFunc(source.work.Unlock)
			defer release()
			calls.Go(func() { submitAppend(file, data) })
			r.awaitCall("mount.(*filesystem).Read")
			var refreshed atomic.Bool
			calls.Go(func() {
				if err := refresh(file); err != nil && !errors.Is(err, unix.ESTALE) {
					t.Error(err)
				}
				refreshed.Store(true)
			})
			gatewaytest.Eventually(t, "the call has ended, or waits for the append", func() bool { return refreshed.Load() || awaitsAnInode() })
			release()
			calls.Wait()
			_ = file.Close() // a refusal would do
			if text := readAt(r.open(there.path("f")), 0, 11); text != "old theirs " {
				t.Errorf("the other mount's record was overwritten: %q", text)
			}
		})
	}
}

// awaitsAnInode reports whether a thread of this process sleeps in a call that locks its inode.
func awaitsAnInode() bool {
	return slices.ContainsFunc(must(os.ReadDir("/proc/self/task")), func(task os.DirEntry) bool {
		line, _ := os.ReadFile("/proc/self/task/" + task.Name() + "/syscall") // the thread may have ended
		number, _, _ := strings.Cut(string(line), " ")
		return number == strconv.Itoa(unix.SYS_FSYNC) || number == strconv.Itoa(unix.SYS_REMOVEXATTR)
	})
}

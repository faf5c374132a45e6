package mount

import (
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// betweenParts runs a function once, before the request that begins with a file's second page.
type betweenParts struct {
	fuse.RawFileSystem
	run *atomic.Pointer[func()]
}

func (b betweenParts) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if in.Offset == page {
		if run := b.run.Swap(nil); run != nil {
			(*run)()
		}
	}
	return b.RawFileSystem.Write(cancel, in, data)
}

// mountWithInterloper returns a function that has a call begun between the two parts of the next write that leaves
// the first page. The write goes on once that has ended, or has been waiting for a while.
func (r *rig) mountWithInterloper() (m *Mount, interlope func(call func()) (wait func())) {
	run := new(atomic.Pointer[func()])
	r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem { return betweenParts{served, run} }
	defer func() { r.intercept = nil }()
	return r.mount(), func(call func()) func() {
		ended := make(chan struct{})
		run.Store(new(func() {
			go func() {
				defer close(ended)
				call()
			}()
			select {
			case <-ended:
			case <-time.After(300 * time.Millisecond):
			}
		}))
		return func() {
			if run.Load() != nil {
				r.Fatal("the write came in one part")
			}
			<-ended
		}
	}
}

var almostAPage, longLine = strings.Repeat(".", page-50), strings.Repeat("m", 100)

func TestNoSaveComesBetweenThePartsOfAnAppend(t *testing.T) {
	// The kernel sends a close only after the writes that began before it, so the test plays one that began first.
	for name, save := range map[string]func(m *Mount, other *os.File, number uint64){
		"close":  func(m *Mount, _ *os.File, number uint64) { m.fs.Flush(nil, &fuse.FlushIn{Fh: number}) },
		"unlock": func(_ *Mount, other *os.File, _ uint64) { must(0, flock(other, unix.LOCK_UN)) },
		"syncfs": func(m *Mount, _ *os.File, _ uint64) { must(0, m.fs.syncAll()) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, interlope := r.mountWithInterloper()
			there := r.mount()
			r.ok(there.write("log", almostAPage))
			log, other := r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND), r.openWith(here.path("log"), os.O_WRONLY)
			number := here.lastHandle()
			r.ok(flock(other, unix.LOCK_EX))
			wait := interlope(func() {
				save(here, other, number)
				must(0, appendEitherWay(there.path("log"), "theirs", false))
			})
			must(log.WriteString(longLine))
			wait()
			r.ok(log.Close())
			r.holds(there.path("log"), almostAPage+longLine+"theirs")
		})
	}
}

func TestNoAppendThroughAnotherViewComesBetweenThePartsOfOne(t *testing.T) {
	r := newRig(t)
	here, interlope := r.mountWithInterloper()
	there := r.mount()
	r.ok(there.write("log", strings.Repeat("-", len(almostAPage))))
	reader := r.openWith(here.path("log"), os.O_RDONLY) // it keeps the first view's version
	first := r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND)
	r.ok(there.write("log", almostAPage))
	second := r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND)
	r.ok(reader.Close())
	wait := interlope(func() { must(second.WriteString("second")) })
	must(first.WriteString(longLine))
	wait()
	r.ok(first.Close())
	r.holds(there.path("log"), almostAPage+longLine+"second")
}

func TestEmptyingALogLeavesNoPartOfALine(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.ok(m.write("log", ""))
	const lineBytes, lines = 1000, 300
	var appenders sync.WaitGroup
	for _, letter := range "abc" {
		appenders.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for turn := range 3 {
				must(0, useFile(m.path("log"), os.O_WRONLY|os.O_APPEND, func(log *os.File) error {
					for range lines / 3 {
						must(log.WriteString(strings.Repeat(string(letter), lineBytes)))
					}
					if turn == 0 {
						return useFile(log.Name(), os.O_WRONLY|os.O_TRUNC, writing(""))
					}
					return nil
				}))
			}
		})
	}
	appenders.Wait()
	for log := string(must(os.ReadFile(m.path("log")))); log != ""; log = log[lineBytes:] {
		if !strings.HasPrefix(log, strings.Repeat(log[:1], lineBytes)) {
			t.Fatalf("the line that begins %d bytes before the end is torn", len(log))
		}
	}
}

func TestAReadOnlyBindMountMakesNoAppendConflict(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("log", ""))
	bound := t.TempDir()
	r.ok(unix.Mount(here.path(""), bound, "", unix.MS_BIND, ""))
	t.Cleanup(func() { r.ok(unix.Unmount(bound, unix.MNT_DETACH)) })
	r.ok(unix.Mount("", bound, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
	r.openWith(bound+"/log", os.O_RDONLY)
	log := r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND)
	wholePage := strings.Repeat(".", page)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	must(log.WriteString(wholePage))
	r.ok(here.fs.syncAll())
	must(log.WriteString("mine"))
	r.appendTo(there.path("log"), "theirs")
	r.ok(log.Close())
	r.holds(there.path("log"), wholePage+"theirsmine")
}

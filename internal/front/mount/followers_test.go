package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"
)

func TestAnothersReadLetsNoWriterUndoWhatItHasNotSeen(t *testing.T) {
	for name, moveOn := range map[string]func(*rig, *os.File){
		"a follower": func(_ *rig, follower *os.File) { must(io.ReadAll(follower)) },
		"an open through /proc": func(r *rig, follower *os.File) {
			r.openWith(fmt.Sprint("/proc/self/fd/", follower.Fd()), os.O_RDONLY)
		},
	} {
		for offset, saved := range map[int]string{5: "firsttheirs", 4: "firstheirs"} {
			t.Run(name+"/"+saved, func(t *testing.T) {
				r := newRig(t)
				here, there := r.mount(), r.mount()
				r.ok(there.write("f", "first"))
				file, follower := r.openWith(here.path("f"), os.O_RDWR), r.openWith(here.path("f"), os.O_RDONLY)
				must(io.ReadAll(file))
				must(io.ReadAll(follower))
				r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("theirs", offset)))
				moveOn(r, follower)
				r.want(file.Truncate(5), syscall.ESTALE)
				r.want(writingAt("mine", 5)(file), syscall.ESTALE)
				r.ok(file.Close())
				r.holds(there.path("f"), saved)
			})
		}
	}
}

func TestAWaiterThatAnIdleReaderHoldsBackIsTold(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("log", "an old line"))
	idle := r.openWith(here.path("log"), os.O_RDONLY)
	h := here.fs.handles.get(here.lastHandle())
	h.node.mu.Lock()
	h.process = 0 // it stands for another program's
	h.node.mu.Unlock()
	waiter := r.openWith(here.path("log"), os.O_RDONLY)
	must(io.ReadAll(waiter))
	r.ok(there.write("log", "new"))
	for range 2 * pollsOfAWaiter {
		must(waiter.Stat())
	}
	time.Sleep(waiterTime)
	if _, err := waiter.Stat(); !errors.Is(err, syscall.ESTALE) {
		t.Errorf("the waiter's fstat gives %v", err)
	}
	if got := string(must(io.ReadAll(idle))); got != "an old line" {
		t.Errorf("the idle reader gets %q", got)
	}
}

func TestOnlyItsOwnProgramsReadCountsForADescriptorThatOnlyWrites(t *testing.T) {
	runtime.LockOSThread() // the opener must live on
	defer runtime.UnlockOSThread()
	for isOwn, saved := range map[bool]string{true: "firstminers", false: "firsttheirs"} {
		r := newRig(t)
		here, there := r.mount(), r.mount()
		r.ok(there.write("f", "first"))
		file, follower := r.openWith(here.path("f"), os.O_WRONLY), r.openWith(here.path("f"), os.O_RDONLY)
		var refusal error
		if h := here.fs.handles.get(here.lastHandle()); !isOwn {
			h.node.mu.Lock()
			h.process = uint32(os.Getppid())
			h.node.mu.Unlock()
			refusal = syscall.ESTALE
		}
		must(io.ReadAll(follower))
		r.appendTo(there.path("f"), "theirs")
		must(io.ReadAll(follower))
		r.want(writingAt("mine", 5)(file), refusal)
		r.ok(file.Close())
		r.holds(there.path("f"), saved)
	}
}

func TestAWaiterThatPollsSeldomHoldsNoOtherBack(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("log", "an old line"))
	slow := r.openWith(here.path("log"), os.O_RDONLY)
	h := here.fs.handles.get(here.lastHandle())
	must(io.ReadAll(slow))
	for range pollsOfAWaiter {
		must(slow.Stat())
	}
	sleeper := exec.Command("cat")
	sleeper.ExtraFiles = []*os.File{slow}
	stay := must(sleeper.StdinPipe())
	r.ok(sleeper.Start())
	defer sleeper.Wait()
	defer stay.Close()
	h.node.mu.Lock()
	h.process = uint32(sleeper.Process.Pid)
	h.node.mu.Unlock()

	fast := r.openWith(here.path("log"), os.O_RDONLY)
	must(io.ReadAll(fast))
	r.ok(there.write("log", "new"))
	for range pollsOfAWaiter {
		must(fast.Stat())
	}
	if size := must(fast.Stat()).Size(); size != 3 {
		t.Errorf("the waiter still sees %d bytes", size)
	}
}

func TestAWaiterWhoseProcessHasTwoDescriptorsIsTold(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("log", "an old line"))
	idle, waiter := r.openWith(here.path("log"), os.O_RDONLY), r.openWith(here.path("log"), os.O_RDONLY)
	must(io.ReadAll(waiter))
	r.ok(there.write("log", "new"))
	for range 2 * pollsOfAWaiter {
		must(waiter.Stat())
	}
	time.Sleep(waiterTime)
	_, err := waiter.Stat()
	r.want(err, syscall.ESTALE)
	must(idle.Stat())
	if got := string(must(io.ReadAll(idle))); got != "an old line" {
		t.Errorf("the idle reader gets %q", got)
	}
}

package mount

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

var bothCallers = []meta.Caller{gatewaytest.Admin, gatewaytest.User}

// record returns a function that gives the requests which the cell has had since its last call.
func (r *rig) record() func() []meta.Request {
	var mu sync.Mutex
	var seen []meta.Request
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		mu.Lock()
		defer mu.Unlock()
		for _, call := range calls {
			if call.Request.Op != meta.OpKeepAlive && call.Request.Op != meta.OpOpenSession {
				seen = append(seen, call.Request)
			}
		}
		return gatewaytest.Answered
	})
	return func() []meta.Request {
		mu.Lock()
		defer mu.Unlock()
		requests := seen
		seen = nil
		return requests
	}
}

func (r *rig) awaitReleases(m *Mount) {
	gatewaytest.Eventually(r.T, "every file is released", func() bool {
		return len(m.fs.handles.all())+len(m.fs.releases.all())+len(m.fs.pauses.all()) == 0
	})
}

// closeCopy flushes a file and leaves it open, as a shell's redirection does.
func closeCopy(file *os.File) error { return unix.Close(must(unix.Dup(int(file.Fd())))) }

func TestANewFileTakesTwoWrites(t *testing.T) {
	for _, caller := range bothCallers {
		r := newRig(t)
		m := r.mountAs(caller, 0)
		sent := r.record()
		// On a busy machine a release can come too late, and the file is then opened and closed once more.
		var ops []meta.Op
		for i := 0; i < 20 && len(ops) != 2; i++ {
			name := fmt.Sprint("f", i)
			r.ok(m.write(name, "text"))
			r.awaitReleases(m)
			ops = nil
			for _, request := range sent() {
				if !request.Op.IsRead() {
					ops = append(ops, request.Op)
				}
			}
			if size := must(r.client.Stat(t.Context(), name)).Size; size != 4 {
				t.Fatalf("%s has %d bytes", name, size)
			}
		}
		if !slices.Equal(ops, []meta.Op{meta.OpCreate, meta.OpClose}) {
			t.Errorf("as %s, the writes were %v", caller.Name, ops)
		}
	}
}

func TestAFileThatIsClosedEarlyStaysOpen(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig, m *Mount){
		"nothing":    func(*rig, *Mount) {},
		"removed":    func(r *rig, m *Mount) { r.ok(os.Remove(m.path("d/f"))) },
		"replaced":   func(r *rig, m *Mount) { r.ok(os.Rename(m.path("other"), m.path("d/f"))) },
		"unwritable": func(r *rig, m *Mount) { r.ok(os.Chmod(m.path("d/f"), 0)) },
		"shut away":  func(r *rig, m *Mount) { r.ok(os.Chmod(m.path("d"), 0)) },
	} {
		for _, caller := range bothCallers {
			for _, when := range []string{"before", "after"} {
				t.Run(name+"/"+caller.Name+"/"+when, func(t *testing.T) {
					r := newRig(t)
					m := r.mountAs(caller, 0)
					r.shell(m, 0, "mkdir d; touch other", "")
					file := must(os.Create(m.path("d/f")))
					defer file.Close()
					inode := must(r.client.Stat(t.Context(), "d/f")).Inode
					must(file.WriteString("one"))
					if when == "before" {
						meanwhile(r, m)
					}
					r.ok(closeCopy(file))
					if when == "after" {
						meanwhile(r, m)
					}

					must(file.WriteString("two"))
					r.ok(file.Sync())
					r.ok(file.Chmod(0o640))
					r.ok(flock(file, unix.LOCK_EX))
					attr := must(r.client.Do(t.Context(), &meta.Request{Op: meta.OpStat, At: inode})).Attr
					if attr.Mode != 0o640 || attr.Nlink > 0 && attr.Size != 6 {
						t.Errorf("the file became %+v", attr)
					}
					r.ok(file.Close())
				})
			}
		}
	}
}

// TestAnotherClientRemovesAFileDuringItsPause has the removal come just before the file is opened again.
func TestAnotherClientRemovesAFileDuringItsPause(t *testing.T) {
	for _, caller := range bothCallers {
		t.Run(caller.Name, func(t *testing.T) { removeAFileDuringItsPause(t, caller) })
	}
}

func removeAFileDuringItsPause(t *testing.T, caller meta.Caller) {
	r := newRig(t)
	m := r.mountAs(caller, 0)
	file := must(os.Create(m.path("f")))
	defer file.Close()
	must(file.WriteString("one"))
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Request.Op == meta.OpOpen }) {
			r.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpUnlink, Path: "f"}})
		}
		return gatewaytest.Answered
	})
	r.ok(closeCopy(file))
	must(file.WriteString("two"))
	r.ok(file.Sync())
	r.holds(fmt.Sprint("/proc/self/fd/", file.Fd()), "onetwo")
	if links := must(file.Stat()).Sys().(*syscall.Stat_t).Nlink; links != 0 {
		t.Errorf("it has %d links", links)
	}
	r.ok(file.Close())
}

func TestAnEarlyCloseOverwritesNothingUnseen(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	file := must(os.Create(here.path("f")))
	must(file.WriteString("mine"))
	r.ok(there.write("f", "theirs"))
	r.want(file.Close(), syscall.ESTALE)
	r.holds(here.path("f"), "theirs")
}

func TestAPauseEndsByItself(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	file := must(os.Create(m.path("f")))
	defer file.Close()
	must(file.WriteString("one"))
	r.ok(closeCopy(file))
	gatewaytest.Eventually(t, "the pause ends", func() bool { return len(m.fs.pauses.all()) == 0 })
	r.ok(r.session.Unlink(t.Context(), "f"))
	r.ok(file.Chmod(0o600))
}

func TestAPauseInACellThatIsDownStopsNoChangeInAnother(t *testing.T) {
	r := newRig(t)
	other := r.addVolume()
	m := r.mount()
	r.ok(os.Mkdir(m.path("d"), 0o755))
	r.ok(m.write("d/f", "text"))
	file := r.open(m.path("v/f"))
	must(file.WriteString("one"))
	other.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == meta.OpOpen }) {
			return gatewaytest.NoMajority
		}
		return gatewaytest.Answered
	})
	defer other.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.Answered })
	r.ok(closeCopy(file))
	r.ok(os.Rename(m.path("d/f"), m.path("d/g")))
	r.ok(os.Remove(m.path("d/g")))
	r.ok(os.Chmod(m.path("d"), 0o700))
	if len(m.fs.pauses.all()) == 0 {
		t.Error("the changes waited until the mount gave up on the other cell")
	}
}

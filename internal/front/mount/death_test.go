package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// depositor begins a deposit of the file that is its first argument. Its second is how it goes on.
const depositor = `
import ctypes, mmap, os, signal, subprocess, sys, threading, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
f = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT, 0o644)
os.write(f, b"half")

def die(number=signal.SIGKILL):
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.kill(os.getpid(), number)
    time.sleep(60)

def child(script):
    subprocess.run(["sh", "-c", script], stdout=f)

def threads():
    for _ in range(8):
        threading.Thread(target=time.sleep, args=[60], daemon=True).start()

def link(protection=mmap.PROT_WRITE):
    pages = ctypes.c_void_p(libc.mmap(None, 4, protection, mmap.MAP_SHARED, f, ctypes.c_long(0)))
    os.close(f)
    libc.mprotect(pages, 4, mmap.PROT_WRITE)
    ctypes.memmove(pages, b"HALF", 4)
    return pages

def fill_in_child(end):
    pages = mmap.mmap(f, 4)
    closed, closing = os.pipe()
    if os.fork() == 0:
        os.close(closing)
        os.read(closed, 1)
        pages[:] = b"HALF"
        end(pages)
    pages.close()
    os.close(f)
    os.close(closing)
    os.wait()

def in_child(work):
    if os.fork() == 0:
        work()
        os._exit(0)
    os.wait()

def leave_heir():
    ended, lives = os.pipe()
    subprocess.Popen(["cat"], stdin=ended, pass_fds=[f])

def repeat():
    global f
    in_child(lambda: (os.write(f, b"!"), die()))
    os.close(f)
    f = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)

def fill_as_daemon(end):
    os.ftruncate(f, 0)  # which leaves no page in memory
    os.ftruncate(f, 4)
    pages = libc.mmap(None, 4, mmap.PROT_WRITE, mmap.MAP_SHARED, f, ctypes.c_long(0))
    os.close(f)
    parent = os.getpid()
    if os.fork():
        os._exit(0)
    while os.getppid() == parent:
        time.sleep(0.01)
    ctypes.memmove(pages, b"HALF", 4)
    end()

def fill_beside_helper():
    pages = mmap.mmap(f, 4)
    helper = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
    pages[:] = b"HALF"
    print(helper.pid, flush=True)
    sys.stdin.read()
    helper.terminate()
    helper.wait()

def fill_beside_child(shares_mapping):
    pages = mmap.mmap(f, 4) if shares_mapping else None
    bystander = os.fork()
    if bystander == 0:
        time.sleep(60)
    pages = pages or mmap.mmap(f, 4)
    pages[:] = b"HALF"
    os.close(f)
    pages.close()
    os.kill(bystander, signal.SIGTERM)
    os.wait()

exec(sys.argv[2])
`

func TestAVaultLocksNothingThatAKilledWriterLeaves(t *testing.T) {
	_, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("this test needs python3")
	}
	type ending struct{ script, contents string }
	parts := []ending{
		{"die(signal.SIGINT)", "half"},
		{"die(signal.SIGTERM)", "half"},
		{"threads(); die()", "half"},
		{"os.fsync(f); die()", "half"},
		{"os.close(os.dup(f)); die()", "half"},
		{"child('printf more'); die()", "halfmore"},
		{"child('printf more; kill -9 $$'); os.close(f)", "halfmore"},
		{"link(); die()", "HALF"},
		{"libc.msync(link(), 4, 4); die()", "HALF"},
		{"fill_in_child(lambda pages: die())", "HALF"},
		{"fill_in_child(lambda pages: (pages.flush(), die()))", "HALF"},
		{"child('printf more; kill -9 $$'); os.write(f, b'!')", "halfmore!"},
		{"in_child(lambda: (os.write(f, b'a'), child('printf b'), die()))", "halfab"},
		{"leave_heir(); libc.msync(link(), 4, 4); die()", "HALF"},
		{"link(mmap.PROT_READ); die()", "HALF"},
		{"link(0); die()", "HALF"},
		{"pages = mmap.mmap(f, 4); in_child(lambda: (pages.write(b'HA'), die()))", "HAlf"},
		{"pages = mmap.mmap(f, 4); in_child(lambda: (pages.write(b'HA'), pages.flush(), die()))", "HAlf"},
		{"pages = link(); in_child(lambda: (ctypes.memmove(pages, b'ha', 2), die()))", "haLF"},
		{"pages = link(); in_child(lambda: (ctypes.memmove(pages, b'ha', 2), libc.msync(pages, 4, 4), die()))", "haLF"},
		{"fill_beside_child(True)", "HALF"},
	}
	wholes := []ending{
		{"os._exit(1)", "half"},
		{"threads(); os._exit(0)", "half"},
		{"child('kill -9 $$'); os.close(f)", "half"},
		{"child('printf more; kill -9 $$'); os.ftruncate(f, 0); os.pwrite(f, b'anew', 0)", "anew"},
		{"leave_heir(); link()", "HALF"},
		{"link(); in_child(lambda: os.execlp('true', 'true'))", "HALF"},
		{"link(mmap.PROT_READ)", "HALF"},
		{"pages = link(); in_child(lambda: ctypes.memmove(pages, b'ha', 2))", "haLF"},
		{"libc.msync(link(), 4, 4); child = subprocess.run(['sh', '-c', 'kill -9 $$'])", "HALF"},
		{"os.close(f); die()", "half"},
		{"link()", "HALF"},
		{"fill_in_child(lambda pages: os._exit(0))", "HALF"},
		{"fill_beside_child(False)", "HALF"},
		{"threads(); link(); os._exit(0)", "HALF"},
		{"pages = link(); time.sleep(1); libc.munmap(pages, 4)", "HALF"},
		{"libc.munmap(link(), 4); os.rename(sys.argv[1], sys.argv[1] + '~'); os.rename(sys.argv[1] + '~', sys.argv[1])", "HALF"},
	}
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		for _, e := range append(parts, wholes...) {
			program := exec.Command("python3", "-c", depositor, m.path("v/"+e.script), e.script)
			program.Stderr = os.Stderr
			_ = program.Run() // most are killed
			r.awaitReleases(m)
			r.holds(m.path("v/"+e.script), e.contents)
		}
		for _, e := range wholes {
			r.awaitLock("v/" + e.script)
		}
		r.awaitSettlingTime("v/witness")
		for _, e := range parts {
			r.ok(m.write("v/"+e.script, "repeated"))
		}
		for _, e := range parts {
			r.awaitLock("v/" + e.script)
		}
	})
}

// depositBy returns a depositor of v/f in a new vault.
func (r *rig) depositBy(script string) (*Mount, *exec.Cmd) {
	_, err := exec.LookPath("python3")
	if err != nil {
		r.Skip("this test needs python3")
	}
	r.makeVault("v")
	m := r.mount()
	program := exec.Command("python3", "-c", depositor, m.path("v/f"), script)
	program.Stderr = os.Stderr
	return m, program
}

func TestAKilledHelperLeavesAMappedDepositWhole(t *testing.T) {
	r := newRig(t)
	m, program := r.depositBy("fill_beside_helper()")
	input, output := must(program.StdinPipe()), must(program.StdoutPipe())
	defer input.Close()
	r.ok(program.Start())
	var helper uint32
	must(fmt.Fscan(output, &helper))
	watchesHelper := func(h *handle) bool {
		h.node.work.Lock()
		defer h.node.work.Unlock()
		return slices.Contains(h.progress.mappers.ids(), helper)
	}
	gatewaytest.Eventually(t, "the mount sees the exec", func() bool { return !slices.ContainsFunc(m.fs.handles.all(), watchesHelper) })
	r.ok(errors.Join(input.Close(), program.Wait()))
	r.awaitLock("v/f")
	r.holds(m.path("v/f"), "HALF")
}

func TestARepeatedJobThatIsKilledBeforeItWritesLeavesAPart(t *testing.T) {
	r := newRig(t)
	m, program := r.depositBy("repeat(); child('kill -9 $$'); os.close(f)")
	r.ok(program.Run())
	r.awaitReleases(m)
	r.holds(m.path("v/f"), "")
	r.expectUnlocked("v/f")
}

func TestADaemonsMappingIsLockedUnlessItIsKilled(t *testing.T) {
	for end, isWhole := range map[string]bool{"die": false, "sys.exit": true} {
		t.Run(end, func(t *testing.T) {
			r := newRig(t)
			m, program := r.depositBy("fill_as_daemon(" + end + ")")
			must(program.Output()) // which waits for the daemon too
			r.awaitReleases(m)
			r.holds(m.path("v/f"), "HALF")
			if isWhole {
				r.awaitLock("v/f")
			} else {
				r.expectUnlocked("v/f")
			}
		})
	}
}

func TestAVaultLocksNoFileThatWasMappedWhenItsMountDied(t *testing.T) {
	underEachRules(t, func(t *testing.T, r *rig) {
		r.makeVault("v")
		m := r.mount()
		deferLastCloses(t)
		r.link(m.path("v/f"))
		r.kill(m)
		r.expectUnlocked("v/f")
	})
}

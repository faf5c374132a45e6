package mount

import (
	"os"
	"os/exec"
	"testing"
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

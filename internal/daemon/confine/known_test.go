//go:build known

package confine

import (
	"os"
	"syscall"
	"testing"
)

// The kernel holds 512 MiB for this, of the memory that it allows for all of the machine's sockets.
func TestHoardingInClosedSocketsIsNoticed(t *testing.T) {
	var warden *syscall.Credential
	if os.Geteuid() == 0 {
		warden = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	m := newMachine(t, warden)
	m.Hoard = "closed sockets"
	outcomes, pid, _ := m.attackConfined()
	if outcomes[m.Hoard] == succeeded && m.policy.Excess(pid) == nil {
		t.Fatalf("it keeps %d MiB in the kernel unseen, and its bound is %d MiB", 2*memoryBytes>>20, memoryBytes>>20)
	}
}

// Until the warden's next look, nothing keeps a program from taking them.
func TestABurstOfThreadsCostsNoOtherProgramOfItsUserItsLife(t *testing.T) {
	burst, _ := holdThreads(t, usersThreads*3/4)
	neighbour, _ := holdThreads(t, usersThreads/7)
	if burst == succeeded && neighbour != succeeded {
		t.Fatal("its neighbour died for want of a thread")
	}
}

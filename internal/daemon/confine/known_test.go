//go:build known

package confine

import "testing"

// The kernel holds 512 MiB for this, of the memory that it allows for all of the machine's sockets.
func TestHoardingInSocketBuffersIsNoticed(t *testing.T) {
	m := newMachine(t, nil)
	m.Hoard = "socket buffers"
	outcomes, pid, _ := m.attackConfined()
	if outcomes[m.Hoard] == succeeded && m.policy.Excess(pid) == nil {
		t.Fatalf("it keeps %d MiB in the kernel unseen, and its bound is %d MiB", 2*memoryBytes>>20, memoryBytes>>20)
	}
}

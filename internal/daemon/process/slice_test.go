package process

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestShortSlicesChangeNeitherPolicyNorShare(t *testing.T) {
	before, err := unix.SchedGetAttr(unix.Getpid(), 0)
	if err != nil {
		t.Skip(err)
	}
	askForShortSlices()
	after, err := unix.SchedGetAttr(unix.Getpid(), 0)
	if err != nil {
		t.Fatal(err)
	}
	want := *before
	// A kernel that has no slices to give reports none.
	if before.Policy == unix.SCHED_NORMAL && before.Runtime != 0 {
		want.Runtime = uint64(shortSlice)
	}
	if *after != want {
		t.Errorf("the thread has %+v, and not %+v", *after, want)
	}
}

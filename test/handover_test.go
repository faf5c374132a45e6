package test

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"ledgerline/meta"
)

// shutDown ends a machine's warden in good order.
func (f *fleet) shutDown(name string) {
	f.must(errors.Join(f.wardens[name].Process.Signal(syscall.SIGTERM), f.wardens[name].Wait()))
	delete(f.wardens, name)
}

// loseAFollower returns the machines of the leader, of the other follower, and of the one that is lost.
func (f *fleet) loseAFollower() (leader, follower, lost string) {
	f.load()
	status := f.awaitSeatsApart()
	followers := status.With("follower")
	f.lose(followers[1].Machine)
	f.awaitServiceWithout(followers[1].Machine)
	return status.With("leader")[0].Machine, followers[0].Machine, followers[1].Machine
}

func TestWardensRestartBesideAnAbsentMachineWithNoOperator(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	leader, follower, lost := f.loseAFollower()
	for _, name := range []string{follower, leader} {
		f.shutDown(name)
		f.boot(name)
		f.awaitServiceWithout(lost)
		f.do(meta.Request{Op: meta.OpCreate, Path: "after-" + name})
	}
	f.boot(lost)
}

// The original is the only other log with the write.
func TestARestartedWardenDoesNotVouchForAnOldCopy(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	leader, follower, lost := f.loseAFollower()
	f.shutDown(follower)
	f.must(exec.Command("cp", "-a", f.path("data", follower), f.path("copy")).Run())
	f.boot(follower)
	f.awaitServiceWithout(lost)
	f.do(meta.Request{Op: meta.OpCreate, Path: "confirmed"})
	f.shutDown(follower)
	f.lose(leader)
	f.must(errors.Join(os.RemoveAll(f.path("data", follower)), os.Rename(f.path("copy"), f.path("data", follower))))
	f.boot(follower)
	f.boot(lost)
	f.awaitWaiting(2, leader, "`ledgerline admit`")
	f.boot(leader)
	f.awaitSeatsApart()
	f.do(meta.Request{Op: meta.OpStat, Path: "confirmed"})
}

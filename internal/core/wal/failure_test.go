package wal

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/lab/simdisk"
)

// failSync has one sync fail, and then heals the disk.
func (u *user) failSync() {
	u.t.Helper()
	u.disk.Before = func(op simdisk.Op, _ string) error {
		if op == simdisk.Sync {
			return syscall.EIO
		}
		return nil
	}
	if u.sync() == nil {
		u.t.Fatal("the sync did not fail")
	}
	u.disk.Before = nil
}

// The counts put the failure at every place in a segment, its header included.
func TestAFailedSyncARestartAndARebootLoseNothing(t *testing.T) {
	for count := range 10 {
		u := newUser(t)
		must(t, u.open(), u.append(count), u.sync(), u.append(1))
		u.failSync()
		must(t, u.open(), u.append(2), u.sync())
		u.disk.CutPower(rand.New(rand.NewPCG(1, 0)))
		must(t, u.open())
	}
}

func TestNoSyncSucceedsAfterOneHasFailed(t *testing.T) {
	u := newUser(t)
	must(t, u.open(), u.append(1))
	u.failSync()
	if u.sync() == nil {
		t.Error("a second sync vouched for what the first had lost")
	}
}

func TestFilesBeforeAGapAreKeptUntilTheLogIsTrimmed(t *testing.T) {
	for _, damaged := range []int{0, int(headerBytes) + frameBytes} {
		u := newUser(t)
		must(t, u.open(), u.append(14), u.sync())
		cutOff := u.log.segments[:2]
		flip(t, u.disk, cutOff[1].name, damaged)
		before := u.disk.Backup()

		log, err := Open(u.disk, dir, func(Location, []byte) error { return nil })
		must(t, err)
		for range 10 {
			_, err = log.Append(numbered(0))
			must(t, err, log.Sync(), log.Shrink())
		}
		for _, s := range cutOff {
			was, _ := disk.ReadFile(before, s.name)
			is, _ := disk.ReadFile(u.disk, s.name)
			if !bytes.Equal(was, is) {
				t.Errorf("with byte %d of segment 2 damaged, segment %d was overwritten", damaged, s.number)
			}
		}
	}
}

func TestNoSyncSucceedsOnceAnOlderSegmentIsDeleted(t *testing.T) {
	dir := smallSegments{osdisk.Dir(t.TempDir())}
	log, err := Open(dir, "log", func(Location, []byte) error { return nil })
	must(t, err)
	defer log.Close()
	for n := 0; len(log.segments) < 3; n++ {
		_, err = log.Append(numbered(n))
		must(t, err, log.Sync())
	}
	must(t, dir.Remove(log.segments[1].name))
	_, err = log.Append([]byte("more"))
	if err == nil && log.Sync() == nil {
		t.Error("a sync vouched for a log that no restart will find whole")
	}
}

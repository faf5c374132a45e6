package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// fillForGood is a program that fills a disk in memory, and takes whatever is freed later, until it is stopped.
func fillForGood(t *testing.T, disk string) (stop func()) {
	// Making the disk smaller spares the memory. It fails if the nodes have just grown by more.
	used := smallDiskBytes - freeBytesOf(t, disk)
	_ = syscall.Mount("small", disk, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", used+8<<20))
	file, err := os.Create(filepath.Join(disk, "filler"))
	setUp(t, err)
	zeros := make([]byte, 1<<20)
	fill := func() (err error) {
		for err == nil {
			_, err = file.Write(zeros)
		}
		return err
	}
	if err := fill(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	go func() {
		for errors.Is(fill(), syscall.ENOSPC) {
			time.Sleep(20 * time.Millisecond)
		}
	}()
	return func() {
		_ = file.Close() // it may have been stopped before
		setUp(t, syscall.Mount("small", disk, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("size=", 2*smallDiskBytes)))
	}
}

// startFleetOnTwoSmallDisks gives those to the machines a and b, of three.
func startFleetOnTwoSmallDisks(t *testing.T) (*fleet, []string) {
	f := prepareFleet(t, "gateways = 1\nexecutor_memory = \"256 MiB\"")
	for _, name := range []string{"a", "b", "c"} {
		f.list(name, "")
	}
	disks := []string{f.path("data", "a"), f.path("data", "b")}
	for _, disk := range disks {
		f.must(os.MkdirAll(disk, 0o755))
		mountSmallDisk(t, disk)
	}
	f.start()
	return f, disks
}

// bulkySetting is the largest write that an administrator may make while the disks are nearly full.
func bulkySetting() meta.Request {
	return meta.Request{Op: meta.OpSetXattr, Path: "/", Name: meta.OwnXattrPrefix + "bulk", Value: strings.Repeat("x", meta.MaxXattrValue)}
}

func TestReadsAndRemovalsGoOnWhileTwoMachinesDisksAreFull(t *testing.T) {
	f, disks := startFleetOnTwoSmallDisks(t)
	session, err := f.client.OpenSession(f.patiently(), time.Minute)
	f.must(err)
	_, err = session.Create(f.patiently(), "/kept", 0o644, client.Content{})
	f.must(err)
	const litter = 16
	for i := range litter {
		_, err = session.Create(f.patiently(), fmt.Sprint("/litter-", i), 0o644, client.Content{})
		f.must(err)
	}

	var stops []func()
	for _, disk := range disks {
		stop := fillForGood(t, disk)
		defer stop()
		stops = append(stops, stop)
	}
	// This is more than a monitor's log is ever filled ahead with zeros.
	for i := range litter {
		for _, request := range []meta.Request{bulkySetting(), {Op: meta.OpUnlink, Path: fmt.Sprint("/litter-", i)}} {
			_, err = session.Do(f.patiently(), &request)
			f.must(err)
		}
		f.do(meta.Request{Op: meta.OpStat, Path: "/kept"})
	}

	for _, stop := range stops {
		stop()
	}
	f.awaitWhole()
	f.do(meta.Request{Op: meta.OpStat, Path: "/kept"})
	_, err = f.client.Stat(f.patiently(), "/litter-0")
	if !errors.Is(err, meta.NotFound) {
		t.Errorf("a file that was removed gives %v", err)
	}
}

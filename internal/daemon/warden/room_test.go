package warden

import (
	"syscall"
	"testing"

	"ledgerline/internal/reserve"
)

func inBytes(bytes uint64) reserve.Space { return reserve.Space{Bytes: bytes} }

func TestWhenADiskIsShortOfSpace(t *testing.T) {
	const mb, gb = 1 << 20, 1 << 30
	for name, c := range map[string]struct {
		free, total, own, other uint64
		short                   bool
	}{
		"a large disk that others have nearly filled": {2 * gb, 4000 * gb, gb, gb, false},
		"a small disk that is half empty":             {100 * mb, 200 * mb, 10 * mb, 10 * mb, false},
		"a small store on a full disk":                {400 * mb, 100 * gb, mb, mb, true},
		"a large store, before confinement ends it":   {7 * gb, 300 * gb, 100 * gb, 150 * gb, true},
		"a disk that a liar has filled":               {300 * mb, 5 * gb, 100 * mb, 4 * gb, false},
	} {
		taken := usage{inBytes(c.own), inBytes(hogged(map[string]uint64{"own": c.own, "other": c.other}, "own"))}
		if short := taken.isShort(reserve.Disk{Total: inBytes(c.total), Free: inBytes(c.free)}); short != c.short {
			t.Errorf("%s: short is %v", name, short)
		}
	}
}

func TestADiskIsShortOfInodesAsOfBytes(t *testing.T) {
	const plenty = 1 << 40
	for free, want := range map[uint64][2]bool{500_000: {false, false}, 12_000: {true, false}, 0: {true, true}} {
		disk := reserve.DiskOf(&syscall.Statfs_t{Bsize: 1, Blocks: plenty, Bavail: plenty, Files: 1 << 20, Ffree: free})
		if got := [2]bool{usage{}.isShort(disk), usage{}.isDownTo(2, disk)}; got != want {
			t.Errorf("with %d inodes free, short and nearly full are %v", free, got)
		}
	}
	if (usage{}).isShort(reserve.DiskOf(&syscall.Statfs_t{Bsize: 1, Blocks: plenty, Bavail: plenty})) {
		t.Error("a file system that counts no inodes is short of them")
	}
}

package warden

import (
	"testing"

	"ledgerline/internal/reserve"
)

func TestKeptCheckpointsGiveWayBeforeADiskIsShortOfSpace(t *testing.T) {
	const total, executors, step = 1000 << 30, 3, 64 << 20
	for stores := uint64(300 << 30); stores < 960<<30; stores += 20 << 30 {
		var kept uint64
		disk := func() reserve.Disk {
			return reserve.Disk{Total: inBytes(total), Free: inBytes(total - stores - executors*kept)}
		}
		taken := func() usage { return usage{own: inBytes(stores/executors + kept)} }
		for kept+step <= taken().keepBytes(disk(), executors) {
			kept += step
		}
		room := total - stores - usage{own: inBytes(stores / executors)}.reserve(disk()).Bytes
		if all := executors * kept; taken().isShort(disk()) || all < room*45/100 || all > room*51/100 {
			t.Errorf("beside stores of %d GiB, checkpoints take %d of the %d that are left", stores>>30, all>>30, room>>30)
		}
	}
	if keep := (usage{}).keepBytes(reserve.Disk{Total: inBytes(total)}, executors); keep == 0 || keep > 32<<20 {
		t.Errorf("on a full disk each may keep %d bytes", keep)
	}
}

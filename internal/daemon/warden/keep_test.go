package warden

import "testing"

func TestKeptCheckpointsGiveWayBeforeADiskIsShortOfSpace(t *testing.T) {
	const total, executors, step = 1000 << 30, 3, 64 << 20
	for stores := uint64(300 << 30); stores < 960<<30; stores += 20 << 30 {
		var kept uint64
		free := func() uint64 { return total - stores - executors*kept }
		taken := func() usage { return usage{own: stores/executors + kept} }
		for kept+step <= taken().keepBytes(free(), total, executors) {
			kept += step
		}
		room := total - stores - usage{own: stores / executors}.reserve(total)
		if all := executors * kept; taken().isShort(free(), total) || all < room*45/100 || all > room*51/100 {
			t.Errorf("beside stores of %d GiB, checkpoints take %d of the %d that are left", stores>>30, all>>30, room>>30)
		}
	}
	if keep := (usage{}).keepBytes(0, total, executors); keep == 0 || keep > 32<<20 {
		t.Errorf("on a full disk each may keep %d bytes", keep)
	}
}

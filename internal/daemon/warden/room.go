package warden

import (
	"context"
	"syscall"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/osdisk"
)

const (
	// reserveBytes is kept for what is already on its way to the stores, for the logs, and for removals.
	// A disk that is smaller than reserveParts times that keeps one such part.
	reserveBytes = 512 << 20
	reserveParts = 4
	// A store also keeps one part in storeParts of its own size. That is twice the room
	// below which confinement ends its executor.
	storeParts = 10
	// hogFactor is how much larger than all other variants' folders together one variant's can honestly be.
	hogFactor = 4
	// The monitors hear of a disk's room when that has changed by one part in roomParts.
	roomParts = 64
	// remeasureEvery spaces the walks of the folders while the answer stays the same.
	remeasureEvery = 5 * time.Second
)

// gauge tells the monitors whether a node's disk is short of space, until ctx ends.
// It is apart from the group, which a disk that hangs must not stop.
func (sv *supervisor) gauge(ctx context.Context) {
	var taken usage
	var measuredAt time.Time
	for awaitNext(ctx, reportEvery) {
		var space syscall.Statfs_t
		if syscall.Statfs(string(sv.folder), &space) != nil {
			continue
		}
		free := space.Bavail * uint64(space.Bsize)
		total := space.Blocks * uint64(space.Bsize)
		was := sv.read().shortOfSpace
		// No store is larger than its disk, so most disks need no walk.
		short := usage{own: total - min(free, total)}.isShort(free, total)
		if short && (time.Since(measuredAt) > remeasureEvery || !was && taken.isShort(free, total)) {
			taken = sv.measure(ctx)
			measuredAt = time.Now()
		}
		short = short && taken.isShort(free, total)
		nearlyFull := short && free+taken.hogged < taken.reserve(total)/2
		sv.reportRoom(free + taken.hogged - min(free+taken.hogged, taken.reserve(total)))
		if short != was || nearlyFull != sv.read().nearlyFull {
			sv.log.Warn("the room on the disk has changed", "short", short, "free", free)
			sv.update(func(s *state) { s.shortOfSpace, s.nearlyFull = short, nearlyFull })
		}
	}
}

func (sv *supervisor) reportRoom(bytes uint64) {
	told := sv.read().roomBytes
	if told == nil || max(bytes, *told)-min(bytes, *told) > bytes/roomParts {
		sv.update(func(s *state) { s.roomBytes = &bytes })
	}
}

// usage is the size of an executor's store, and what another variant beside it holds beyond all reason.
type usage struct{ own, hogged uint64 }

// isShort counts what is hogged as free, so that a liar cannot make the cell refuse by filling its own folders.
func (u usage) isShort(free, total uint64) bool {
	return free+u.hogged < u.reserve(total)
}

func (u usage) reserve(total uint64) uint64 {
	return min(reserveBytes, total/reserveParts) + u.own/storeParts
}

func (sv *supervisor) measure(ctx context.Context) (u usage) {
	sizes := map[string]uint64{}
	for _, n := range sv.group.config.Load().cell.Nodes {
		dir := DataDir(sv.warden.dir, sv.group.name, n.ID)
		if n.Kind != node.Executor || n.Machine != sv.node.Machine || !onOneDisk(dir, string(sv.folder)) {
			continue
		}
		size := sizeOf(ctx, dir)
		sizes[n.Variant] += size
		if n.ID == sv.node.ID {
			u.own = size
		}
	}
	u.hogged = hogged(sizes, sv.node.Variant)
	return u
}

// hogged returns by how much a variant other than the given one exceeds hogFactor.
func hogged(sizes map[string]uint64, own string) (excess uint64) {
	var all uint64
	for _, size := range sizes {
		all += size
	}
	for variant, size := range sizes {
		if variant != own {
			excess += size - min(size, hogFactor*(all-size))
		}
	}
	return excess
}

// onlyLacksRoom reports whether a want of room explains an executor's failures, and its folder is of an honest size
// beside the machine's other variants. Such a store is sound, and one that was rebuilt would fit no better.
func (sv *supervisor) onlyLacksRoom(ctx context.Context) bool {
	var space syscall.Statfs_t
	own := sizeOf(ctx, string(sv.folder))
	if syscall.Statfs(string(sv.folder), &space) != nil || !sv.folder.isFull() && space.Bavail*uint64(space.Bsize) >= own/storeParts {
		return false
	}
	var others uint64
	for _, n := range sv.group.config.Load().cell.Nodes {
		if n.Kind == node.Executor && n.Machine == sv.node.Machine && n.Variant != sv.node.Variant {
			others += sizeOf(ctx, DataDir(sv.warden.dir, sv.group.name, n.ID))
		}
	}
	return others == 0 || own <= hogFactor*others
}

func onOneDisk(a, b string) bool {
	var first, second syscall.Stat_t
	return syscall.Stat(a, &first) == nil && syscall.Stat(b, &second) == nil && first.Dev == second.Dev
}

// sizeOf counts only a part of a folder that is overgrown, since that is no honest store.
func sizeOf(ctx context.Context, dir string) (size uint64) {
	_ = osdisk.Dir(dir).Walk(ctx, func(entry *osdisk.Entry) error {
		size += 512 * uint64(entry.Blocks)
		return nil
	})
	return size
}

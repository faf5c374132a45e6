package warden

import (
	"context"
	"sync"
	"syscall"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/reserve"
)

const (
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
		disk, err := sv.folder.disk()
		if err != nil {
			continue
		}
		was := sv.read()
		// No store is larger than its disk, so most disks need no walk.
		short := usage{own: disk.Used()}.isShort(disk)
		if short && (time.Since(measuredAt) > remeasureEvery || !was.shortOfSpace && taken.isShort(disk)) {
			taken = sv.measure(ctx, disk)
			measuredAt = time.Now()
			sv.warden.noteStore(sv.folder, taken.own)
		}
		short = short && taken.isShort(disk)
		nearlyFull, allButFull := short && taken.isDownTo(2, disk), short && taken.isDownTo(4, disk)
		sv.reportRoom(disk.Free.Plus(taken.hogged).Less(taken.reserve(disk)).Bytes)
		if short != was.shortOfSpace || nearlyFull != was.nearlyFull || allButFull != was.allButFull {
			sv.log.Warn("the room on the disk has changed", "short", short, "free", disk.Free.Bytes, "inodes", disk.Free.Files)
			sv.update(func(s *state) { s.shortOfSpace, s.nearlyFull, s.allButFull = short, nearlyFull, allButFull })
		}
	}
}

func (f folder) disk() (reserve.Disk, error) {
	var stat syscall.Statfs_t
	err := syscall.Statfs(string(f), &stat)
	return reserve.DiskOf(&stat), err
}

// storeSizes has the last measure of each store on the disk of a warden's own folder.
type storeSizes struct {
	mu       sync.Mutex
	byFolder map[folder]reserve.Space
	noted    reserve.Space
}

// noteStore tells a content store in the warden's folder, as `up` has one, how much it must leave for the largest store.
func (w *Warden) noteStore(f folder, size reserve.Space) {
	if !onOneDisk(w.dir, string(f)) {
		return
	}
	s := &w.stores
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byFolder == nil {
		s.byFolder = map[folder]reserve.Space{}
	}
	s.byFolder[f] = size
	var largest reserve.Space
	for _, size := range s.byFolder {
		largest = largest.Plus(size.Less(largest))
	}
	// The next measure tries again.
	if largest != s.noted && reserve.Note(w.dir, largest) == nil {
		s.noted = largest
	}
}

func (sv *supervisor) reportRoom(bytes uint64) {
	told := sv.read().roomBytes
	if told == nil || max(bytes, *told)-min(bytes, *told) > bytes/roomParts {
		sv.update(func(s *state) { s.roomBytes = &bytes })
	}
}

// usage is the size of an executor's store, and what another variant beside it holds beyond all reason.
type usage struct{ own, hogged reserve.Space }

func (u usage) isShort(disk reserve.Disk) bool { return u.isDownTo(1, disk) }

// isDownTo reports whether less than one of so many parts of the reserve is free. It counts what
// is hogged as free, so that a liar cannot make the cell refuse by filling its own folders.
func (u usage) isDownTo(parts uint64, disk reserve.Disk) bool {
	whole := u.reserve(disk)
	return disk.Free.Plus(u.hogged).Lacks(reserve.Space{Bytes: whole.Bytes / parts, Files: whole.Files / parts})
}

func (u usage) reserve(disk reserve.Disk) reserve.Space { return reserve.Of(disk.Total, u.own) }

func (sv *supervisor) measure(ctx context.Context, disk reserve.Disk) (u usage) {
	bytes, files := map[string]uint64{}, map[string]uint64{}
	for _, n := range sv.group.config.Load().cell.Nodes {
		dir := DataDir(sv.warden.dir, sv.group.name, n.ID)
		if n.Kind != node.Executor || n.Machine != sv.node.Machine || !onOneDisk(dir, string(sv.folder)) {
			continue
		}
		size := spaceOf(ctx, dir)
		bytes[n.Variant] += size.Bytes
		files[n.Variant] += size.Files
		if n.ID == sv.node.ID {
			u.own = size
		}
	}
	// Honest engines differ far more in their files than in their bytes.
	allowed := reserve.Space{Files: usage{}.reserve(disk).Files}
	u.hogged = reserve.Space{Bytes: hogged(bytes, sv.node.Variant), Files: hogged(files, sv.node.Variant)}.Less(allowed)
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
	own := spaceOf(ctx, string(sv.folder))
	disk, err := sv.folder.disk()
	needed := reserve.Space{Bytes: own.Bytes / reserve.StoreParts, Files: own.Files / reserve.StoreParts}
	if err != nil || !sv.folder.isFull() && !disk.Free.Lacks(needed) {
		return false
	}
	var others reserve.Space
	for _, n := range sv.group.config.Load().cell.Nodes {
		if n.Kind == node.Executor && n.Machine == sv.node.Machine && n.Variant != sv.node.Variant {
			others = others.Plus(spaceOf(ctx, DataDir(sv.warden.dir, sv.group.name, n.ID)))
		}
	}
	hogsFiles := disk.Free.Files <= needed.Files && own.Files > hogFactor*others.Files+usage{}.reserve(disk).Files
	return others.Bytes == 0 || own.Bytes <= hogFactor*others.Bytes && !hogsFiles
}

func onOneDisk(a, b string) bool {
	var first, second syscall.Stat_t
	return syscall.Stat(a, &first) == nil && syscall.Stat(b, &second) == nil && first.Dev == second.Dev
}

// spaceOf counts only a part of a folder that is overgrown, since that is no honest store.
func spaceOf(ctx context.Context, dir string) (size reserve.Space) {
	_ = osdisk.Dir(dir).Walk(ctx, func(entry *osdisk.Entry) error {
		size = size.Plus(reserve.Space{Bytes: 512 * uint64(entry.Blocks), Files: 1})
		return nil
	})
	return size
}

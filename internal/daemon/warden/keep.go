package warden

import (
	"context"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/reserve"
)

const (
	// maxKeepBytes is in files of the checkpoint log, each of which is open, half of an executor's descriptors.
	maxKeepBytes = 128 << 30
	// On any disk the executors may keep one part in keepParts of the least reserve, so that a restart costs no resync.
	keepParts = 8

	allotEvery = time.Second
	// reallotWalkEvery spaces the walks of the folders, since a store grows slowly.
	reallotWalkEvery = time.Minute
)

// allot tells the monitors how much an executor may keep of the checkpoints that an absent copy will need, until ctx ends.
func (sv *supervisor) allot(ctx context.Context) {
	var measured usage
	var executors uint64
	var measuredAt, countedAt time.Time
	for awaitNext(ctx, allotEvery) {
		disk, err := sv.folder.disk()
		if err != nil {
			continue
		}
		// No store is larger than its disk, so most disks need no walk.
		taken := usage{own: disk.Used()}
		if taken.reserve(disk).Bytes > disk.Free.Bytes/4 {
			if time.Since(measuredAt) > reallotWalkEvery {
				measured, measuredAt = sv.measure(ctx, disk), time.Now()
			}
			taken = measured
		}
		if time.Since(countedAt) > reallotWalkEvery {
			executors, countedAt = sv.executorsOnDisk(), time.Now()
		}
		keep := taken.keepBytes(disk, executors)
		// Each update costs a report.
		if told := sv.read().keepBytes; told == nil || max(keep, *told)-min(keep, *told) > keep/roomParts {
			sv.update(func(s *state) { s.keepBytes = &keep })
		}
	}
}

// keepBytes lets a disk's executors together keep as much as is still free above the reserve. So they
// take half of the room at most, and their part falls to nearly nothing before the disk is short of space.
func (u usage) keepBytes(disk reserve.Disk, executors uint64) uint64 {
	room := max(disk.Free.Less(u.reserve(disk)).Bytes, usage{}.reserve(disk).Bytes/keepParts)
	return min(room/executors, maxKeepBytes)
}

// executorsOnDisk counts those of every cell.
func (sv *supervisor) executorsOnDisk() uint64 {
	var count uint64
	for _, cell := range sv.group.config.Load().layout.Cells {
		for _, n := range cell.Nodes {
			if n.Kind == node.Executor && n.Machine == sv.node.Machine && onOneDisk(DataDir(sv.warden.dir, cell.Name, n.ID), string(sv.folder)) {
				count++
			}
		}
	}
	return max(count, 1)
}

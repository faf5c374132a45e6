package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// The spool is where buffers are kept that are too small for a patch. A change may wait in one for hours, so only
// those are written that came since the last time. The spool is a list of reels, oldest first. A reel is an extent that
// has one frame and no leaves, and in that frame, any number of times:
//
//	uint64  the name of a buffer
//	uint32  a length
//	        a sorted batch of changes to that buffer
//
// A buffer gets a new name whenever its log begins anew, and what has a name that the root lacks is garbage.
// Names and serial numbers come from one counter, so a reel that is older than every name is all garbage.
const (
	reelEntryHeaderBytes = 12
	// reelBytes is about that of an extent, so that each fits the holes which the other leaves.
	reelBytes = 160 << 10
)

// spooling says how much of a branch's buffer the spool has. The zero value says that it has nothing.
type spooling struct {
	name     uint64
	logBytes int
	// isStale says that the buffer should next be spooled whole, under a new name.
	isStale bool
}

// spool adds reels with what the branches' buffers have beyond their spooling.
func (t *Tree) spool(branches []savedBranch) error {
	var payload record.Batch
	for i, b := range branches {
		if b.spooled.logBytes < len(b.buffer.log) {
			payload = binary.LittleEndian.AppendUint64(payload, b.spooled.name)
			start := len(payload) + 4
			payload = b.buffer.appendSince(append(payload, 0, 0, 0, 0), b.spooled.logBytes)
			binary.LittleEndian.PutUint32(payload[start-4:], uint32(len(payload)-start))
		}
		if len(payload) == 0 || len(payload) < reelBytes && i+1 < len(branches) {
			continue
		}
		err := t.addReel(payload)
		if err != nil {
			return err
		}
		payload = payload[:0]
	}
	return nil
}

func (t *Tree) addReel(payload []byte) error {
	reel := &extent{serial: t.serial.Add(1), run: t.space.allocate(int64(blocksFor(len(payload))))}
	t.reels = append(t.reels, reel)
	image, release := t.borrow(int(reel.blocks))
	defer release()
	clear(image[len(appendFrame(image[:0], reel.salt(0), payload)):])
	return t.disk.writeLeaves(image, reel.start*blockBytes)
}

// unspool gives the branches of a root their buffers.
func (t *Tree) unspool(saved *root) error {
	logs := map[uint64][]record.Batch{}
	for _, b := range saved.branches {
		logs[b.spooled.name] = nil
	}
	found := make([][]spoolEntry, len(saved.reels))
	err := t.readLastFrames(saved.reels, func(reel int, payload []byte) {
		for len(payload) > 0 {
			name := binary.LittleEndian.Uint64(payload)
			end := reelEntryHeaderBytes + int(binary.LittleEndian.Uint32(payload[8:]))
			_, isLive := logs[name]
			if isLive {
				found[reel] = append(found[reel], spoolEntry{name, slices.Clone(payload[reelEntryHeaderBytes:end])})
			}
			payload = payload[end:]
		}
	})
	if err != nil {
		return err
	}
	for _, entries := range found {
		for _, entry := range entries {
			logs[entry.name] = append(logs[entry.name], entry.changes)
		}
	}
	return inParts(len(saved.branches), func(first, end int) error {
		for i := first; i < end; i++ {
			b := &saved.branches[i]
			batches := logs[b.spooled.name]
			// The merged batch still has room for all that was superseded.
			b.buffer = adopt(slices.Clone(record.Merge(batches...)))
			b.spooled.logBytes = len(b.buffer.log)
			// Otherwise every buffer would be in memory twice.
			clear(batches)
		}
		return nil
	})
}

type spoolEntry struct {
	name    uint64
	changes record.Batch
}

// inParts works on the parts of a list of some length side by side.
func inParts(length int, work func(first, end int) error) error {
	var failures [8]error
	var working sync.WaitGroup
	for i := range failures {
		working.Go(func() { failures[i] = work(i*length/len(failures), (i+1)*length/len(failures)) })
	}
	working.Wait()
	return errors.Join(failures[:]...)
}

// readLastFrames lends visit what follows the leaves of each extent: an index, or all of a reel. Several visits run at once.
func (t *Tree) readLastFrames(extents []*extent, visit func(i int, payload []byte)) error {
	const batch = 32
	return inParts(len(extents), func(first, end int) (err error) {
		for ; first < end && err == nil; first += batch {
			err = t.readLastFramesAtOnce(extents[first:min(first+batch, end)], func(i int, payload []byte) { visit(first+i, payload) })
		}
		return err
	})
}

func (t *Tree) readLastFramesAtOnce(extents []*extent, visit func(i int, payload []byte)) error {
	reads := make([]variant.Read, len(extents))
	for i, e := range extents {
		reads[i].Offset = (e.start + int64(e.indexOffset/blockBytes)) * blockBytes
	}
	release, err := t.readAll(reads, func(i int) int { return int(extents[i].blocks) - extents[i].indexOffset/blockBytes })
	defer release()
	if err != nil {
		return err
	}
	for i, e := range extents {
		read := reads[i].Into[:reads[i].Filled]
		payload, intact := openFrame(read[min(e.indexOffset%blockBytes, len(read)):], e.salt(e.leafBlocks))
		if !intact {
			return corrupt("the last frame of the extent at block %d fails its checksum", e.start)
		}
		visit(i, payload)
	}
	return nil
}

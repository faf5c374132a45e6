package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// The spool is where commits keep the buffers. A change may wait in one for hours, so a commit writes only
// those that came since the last. The spool is a list of reels, oldest first. A reel is an extent that
// has one frame and no leaves, and in that frame, any number of times:
//
//	uint64  the name of a buffer
//	uint32  a length
//	        a sorted batch of changes to that buffer
//
// A buffer gets a new name whenever its log begins anew, and what has a name that the root lacks is garbage.
const (
	reelEntryHeaderBytes = 12
	// reelBytes is about that of an extent, so that each fits the holes which the other leaves.
	reelBytes = 160 << 10
)

// spooling says how much of a branch's buffer the spool has. The zero value says that it has nothing.
type spooling struct {
	name     uint64
	logBytes int
}

// isSpoolWasteful says that the spool should be written anew. That at most doubles what commits write.
func (t *Tree) isSpoolWasteful() bool {
	var blocks int64
	for _, reel := range t.reels {
		blocks += reel.blocks
	}
	return t.isClosing.Load() || blocks*blockBytes > 2*t.bufferedBytes+minRetiredBytes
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
	logs := map[uint64]record.Batch{}
	for _, b := range saved.branches {
		logs[b.spooled.name] = nil
	}
	err := t.readLastFrames(saved.reels, func(_ *extent, payload []byte) {
		for len(payload) > 0 {
			name := binary.LittleEndian.Uint64(payload)
			end := reelEntryHeaderBytes + int(binary.LittleEndian.Uint32(payload[8:]))
			log, isLive := logs[name]
			if isLive {
				logs[name] = append(log, payload[reelEntryHeaderBytes:end]...)
			}
			payload = payload[end:]
		}
	})
	if err != nil {
		return err
	}
	for i := range saved.branches {
		b := &saved.branches[i]
		b.buffer.log = logs[b.spooled.name]
		delete(logs, b.spooled.name)
	}
	return inParts(saved.branches, func(part []savedBranch) error {
		for i := range part {
			b := &part[i]
			// The sorted batch still has room for all that was superseded.
			b.buffer = adopt(slices.Clone(b.buffer.log.Sorted()))
			b.spooled.logBytes = len(b.buffer.log)
		}
		return nil
	})
}

// inParts works on the parts of a list side by side.
func inParts[T any](list []T, work func(part []T) error) error {
	var failures [8]error
	var working sync.WaitGroup
	for i := range failures {
		working.Go(func() { failures[i] = work(list[i*len(list)/len(failures) : (i+1)*len(list)/len(failures)]) })
	}
	working.Wait()
	return errors.Join(failures[:]...)
}

// readLastFrames lends visit what follows the leaves of each extent, in order: an index, or all of a reel.
func (t *Tree) readLastFrames(extents []*extent, visit func(e *extent, payload []byte)) error {
	for some := range slices.Chunk(extents, 64) {
		reads := make([]variant.Read, len(some))
		for i, e := range some {
			reads[i].Offset = (e.start + int64(e.leafBlocks)) * blockBytes
		}
		release, err := t.readAll(reads, func(i int) int { return int(some[i].blocks) - some[i].leafBlocks })
		if err != nil {
			return err
		}
		for i, e := range some {
			payload, intact := openFrame(reads[i].Into[:reads[i].Filled], e.salt(e.leafBlocks))
			if !intact {
				return corrupt("the last frame of the extent at block %d fails its checksum", e.start)
			}
			visit(e, payload)
		}
		release()
	}
	return nil
}

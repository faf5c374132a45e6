package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/lab/naming"
	"ledgerline/internal/lab/sow"
	"ledgerline/meta"
)

const (
	// usedXattr marks the first volume of a share that a run has taken.
	usedXattr = "user.ledgerline-lab.used"
	// MostSampled is the largest share that is held and read back whole.
	MostSampled = 1 << 24
)

// ErrShareUsed says that a share may no longer be as it was sown.
var ErrShareUsed = errors.New("another run has used it")

// A sown is the part of a namespace that follows from a share. It has the first numbers
// of files and directories, for which the tables hold nothing. What it lacks is as it was sown.
type sown struct {
	share sow.Share
	// dirs has those that have been looked at.
	dirs sparse[atomic.Pointer[dir]]
	// hasHeir and isChanged spare most files a look into heirs and files.
	hasHeir, isChanged marks
	// heirs has the fileID in each spot whose own file has been replaced.
	heirs sync.Map
	// files[i] is guarded by the namespace's locks[i].
	files [lockCount]sownFiles
	// sampled is about the most that Verify reads back of what a run has left alone.
	sampled uint32
}

type sownFiles struct {
	changed map[fileID]file
	// held is the one that is locked, and was what it began as. So one that is only read is not remembered.
	held, was file
}

// NewSown returns the namespace of a share, counted from 0, of a cluster that was sown by a plan.
// Verify reads back about sampled of the files that a run has left alone, which must be from 1 to MostSampled.
// Beyond that many, its time and memory do not depend on the number of files.
func NewSown(plan sow.Plan, index, sampled int) *Namespace {
	if plan.Namespace.Files <= sampled {
		return newTabled(plan, index)
	}
	ns := newUntabled(plan, index)
	ns.sown.sampled = uint32(sampled)
	return ns
}

func newShare(plan sow.Plan, index int) (*Namespace, *sown) {
	share := plan.Share(index)
	ns := newNamespace(Plan{plan.Namespace, plan.Seed, share.Prefix()}, share.Speller)
	s := &sown{share: share, sampled: MostSampled}
	ns.tree = s
	return ns, s
}

// newTabled writes the whole share into the tables, as a fill would have. Those can be
// fetched ahead, whereas each look into a sparse namespace is a chain of cache misses.
func newTabled(plan sow.Plan, index int) *Namespace {
	ns, s := newShare(plan, index)
	ns.files.extend(s.share.Files())
	ns.spots.extend(s.share.Files())
	ns.dirs.extend(s.share.Dirs())
	for id := range dirID(s.share.Dirs()) {
		files := s.describe(id, ns.dir(id))
		for i := files.First; i < files.End(); i++ {
			*ns.files.at(i) = s.fileIn(id, i)
			ns.spots.at(i).Store(i)
		}
	}
	return ns
}

// newUntabled remembers only what a run touches.
func newUntabled(plan sow.Plan, index int) *Namespace {
	ns, s := newShare(plan, index)
	ns.sown = s
	s.dirs = newSparse[atomic.Pointer[dir]](s.share.Dirs())
	s.hasHeir, s.isChanged = newMarks(s.share.Files()), newMarks(s.share.Files())
	ns.files.skip(s.share.Files())
	ns.dirs.skip(s.share.Dirs())
	return ns
}

// TakeShare marks a sown namespace as used, or fails with ErrShareUsed. It must precede the load.
func (ns *Namespace) TakeShare(ctx context.Context, conn Conn) error {
	session, err := conn.OpenSession(ctx, time.Minute)
	if err != nil {
		return err
	}
	defer session.Close(ctx)
	answered := make(chan error, 1)
	mark := &meta.Request{Op: meta.OpSetXattr, Path: ns.dirPath(0), Name: usedXattr, Flags: meta.NoReplace}
	session.Go(mark, func(_ *meta.Reply, err error) { answered <- err })
	select {
	case err = <-answered:
	case <-ctx.Done():
		return ctx.Err()
	}
	if errors.Is(err, meta.Exists) {
		return ErrShareUsed
	}
	if err != nil {
		return fmt.Errorf("marking %s: %w", mark.Path, err)
	}
	return nil
}

// hasFile and hasDir are false in a namespace that is not sparse, where s is nil.
func (s *sown) hasFile(id fileID) bool { return s != nil && uint32(id) < s.share.Files() }
func (s *sown) hasDir(id dirID) bool   { return s != nil && uint32(id) < s.share.Dirs() }

// hold returns a file whose lock has just been taken. It lasts until release.
func (s *sown) hold(id fileID) *file {
	files := &s.files[id%lockCount]
	var f file
	if s.isChanged.has(uint32(id)) {
		f = files.changed[id]
	} else {
		f = s.fileIn(s.homeOf(uint32(id)), uint32(id))
	}
	files.held, files.was = f, f
	return &files.held
}

func (s *sown) release(id fileID) {
	files := &s.files[id%lockCount]
	if files.held == files.was {
		return
	}
	if files.changed == nil {
		files.changed = map[fileID]file{}
	}
	files.changed[id] = files.held
	s.isChanged.add(uint32(id))
}

// changedFiles lists the files that are not as they were sown. No load may be running.
func (s *sown) changedFiles() (ids []fileID) {
	for i := range s.files {
		ids = slices.AppendSeq(ids, maps.Keys(s.files[i].changed))
	}
	return ids
}

func (s *sown) dir(id dirID) *dir {
	known := s.dirs.at(uint32(id))
	if known.Load() == nil {
		d := new(dir)
		s.describe(id, d)
		known.CompareAndSwap(nil, d)
	}
	return known.Load()
}

// describe fills in a directory as it was sown, and returns its files.
func (s *sown) describe(id dirID, d *dir) sow.Run {
	shape := s.share.Dir(uint32(id))
	d.depth, d.volume = uint16(shape.Depth), uint8(shape.Volume)
	d.inode.Store(meta.InCell(s.share.Cell(shape.Volume), s.share.DirNumber(uint32(id))))
	d.entries.Store(int32(shape.Subdirs.Count + shape.Files.Count))
	d.moveTo(place{dir: dirID(shape.Parent)})
	return shape.Files
}

func (s *sown) fileIn(home dirID, id uint32) file {
	return file{inode: uint32(s.share.FileNumber(id)), dir: home, state: present}
}

func (s *sown) occupant(spot uint32) fileID {
	if !s.hasHeir.has(spot) {
		return fileID(spot)
	}
	heir, _ := s.heirs.Load(spot)
	return heir.(fileID)
}

func (s *sown) bequeath(spot uint32, heir fileID) {
	s.heirs.Store(spot, heir)
	s.hasHeir.add(spot)
}

func (s *sown) homeOf(spot uint32) dirID { return dirID(s.share.HomeOf(spot).Dir) }

func (s *sown) largest(n int) (homes []home) {
	for _, h := range s.share.Largest(n) {
		homes = append(homes, home{dirID(h.Dir), h.First, h.Count})
	}
	return homes
}

func (s *sown) width(volume, depth int) int { return int(s.share.Level(volume, depth).Count) }

func (s *sown) dirAt(volume, depth, i int) dirID {
	return dirID(s.share.Level(volume, depth).First) + dirID(i)
}

// sampleStride is 1 if all is read back. It is odd, so that it favours no place among eight siblings.
func (s *sown) sampleStride() uint32 { return (s.share.Files()+s.sampled-1)/s.sampled | 1 }

// dirsToVerify returns, in order, the sown directories whose entries a run has written, and an even sample of the rest.
func (s *sown) dirsToVerify() (ids []dirID) {
	for id := uint32(0); id < s.share.Dirs(); id += s.sampleStride() {
		ids = append(ids, dirID(id))
	}
	for id := range s.share.Dirs() {
		d := s.dirs.at(id).Load()
		if d != nil && (d.changed.Load() != 0 || d.changing.Load() != 0) {
			ids = append(ids, dirID(id))
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// filesToVerify returns the sown files that a run has changed, and an even sample of those with an attribute.
func (s *sown) filesToVerify() []fileID {
	ids := s.changedFiles()
	for id := uint32(0); id < s.share.Files(); id += s.sampleStride() * naming.XattrEvery {
		ids = append(ids, fileID(id))
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

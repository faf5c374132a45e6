package lsm

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/pagecache"
)

// shakyDisk is a Writer that knows what has been synced in one folder, and notes after each of its steps what a power cut might leave.
type shakyDisk struct {
	sync.Mutex
	*testing.T
	*rand.Rand
	folder string
	// tree is nil until it is open.
	tree *Tree
	// files has every file by its inode. They stay open, so that no inode is used twice.
	files map[uint64]*os.File
	// Names and contents are as they were last synced.
	names    map[string]uint64
	contents map[uint64][]byte
	cuts     []powerCut
}

type powerCut struct {
	files map[string][]byte
	// mark had been announced by then.
	mark uint64
}

func (d *shakyDisk) WriteAt(f variant.Writable, data []byte, offset int64) error {
	return d.InTurn(func() error {
		_, err := f.WriteAt(data, offset)
		return err
	})
}

func (d *shakyDisk) InTurn(work func() error) error {
	d.Lock()
	defer d.Unlock()
	d.cut()
	defer d.cut()
	return work()
}

func (*shakyDisk) Press(float64) {}

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (d *shakyDisk) list() map[string]uint64 {
	names := map[string]uint64{}
	paths, _ := filepath.Glob(filepath.Join(d.folder, "*"))
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			continue // a draft that has just been renamed
		}
		info, _ := file.Stat()
		names[filepath.Base(path)] = inodeOf(info)
		if d.files[inodeOf(info)] == nil {
			d.files[inodeOf(info)] = file
			d.Cleanup(func() { file.Close() })
		} else {
			file.Close()
		}
	}
	return names
}

func (d *shakyDisk) read(inode uint64) []byte {
	contents, _ := io.ReadAll(io.NewSectionReader(d.files[inode], 0, 1<<30))
	return contents
}

// sync runs within a turn.
func (d *shakyDisk) sync(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	names := d.list()
	if info.IsDir() {
		d.names = names
	} else {
		d.contents[inodeOf(info)] = d.read(inodeOf(info))
	}
	return nil
}

// cut keeps or loses each name that was not synced, and tears what a file has gained.
func (d *shakyDisk) cut() {
	if d.tree == nil {
		return
	}
	cut := powerCut{files: map[string][]byte{}, mark: d.tree.Mark()}
	present := d.list()
	either := maps.Clone(d.names)
	maps.Copy(either, present)
	for name := range either {
		inode, exists := []map[string]uint64{d.names, present}[d.IntN(2)][name]
		if !exists {
			continue
		}
		cut.files[name] = d.contents[inode]
		info, _ := d.files[inode].Stat()
		if int(info.Size()) != len(cut.files[name]) && d.IntN(2) == 0 {
			torn := d.read(inode)
			clear(torn[d.IntN(len(torn)+1):])
			cut.files[name] = torn
		}
	}
	d.cuts = append(d.cuts, cut)
}

// TestAPowerCutAtEveryStep applies checkpoints while flushes and merges run. What each cut leaves must be just the state at its mark.
func TestAPowerCutAtEveryStep(t *testing.T) {
	r := newRig(t, 7)
	r.close()
	disk := &shakyDisk{T: t, Rand: rand.New(rand.NewPCG(7, 2)), folder: filepath.Join(r.dir, "tree"), files: map[uint64]*os.File{}, contents: map[uint64][]byte{}}
	r.check(os.RemoveAll(disk.folder))
	r.writer = disk
	r.syncFile = disk.sync
	r.check(r.open())
	disk.tree = r.tree
	states := []map[string][]byte{{}}
	var flushes sync.WaitGroup
	hasMerged := func() bool {
		r.settle()
		disk.Lock()
		defer disk.Unlock()
		return slices.ContainsFunc(disk.cuts, func(cut powerCut) bool { return cut.files[tableName(1)] == nil && cut.mark > 1 })
	}
	// How much each flush takes is a matter of chance, and so is when the first table is merged.
	for round := 0; round < 10 || !hasMerged(); round++ {
		if round == 100 {
			t.Fatal("no merge removed the first table")
		}
		for step := range 3 {
			changes := map[string][]byte{}
			for range 40 {
				changes[keyOf(r.Uint64N(4), r.IntN(100))] = r.randomValue()
			}
			r.apply(changes)
			states = append(states, maps.Clone(r.truth))
			if step == 0 {
				// Settling reports a failure.
				flushes.Go(func() { _ = r.tree.Flush() })
			}
		}
		flushes.Wait()
	}
	r.close()
	for _, cut := range disk.cuts {
		r.recover(cut)
		if r.tree.Mark() < cut.mark {
			t.Fatalf("the mark fell from %d to %d", cut.mark, r.tree.Mark())
		}
		r.truth = states[r.tree.Mark()]
		r.expectRange("a scan", slices.Sorted(maps.Keys(r.truth)), func(yield func(key, value []byte) bool) error { return r.tree.Scan(nil, nil, yield) })
		r.close()
	}
}

func (r *rig) recover(cut powerCut) {
	folder := filepath.Join(r.dir, "tree")
	r.check(errors.Join(os.RemoveAll(folder), os.Mkdir(folder, 0o700)))
	for name, contents := range cut.files {
		r.check(os.WriteFile(filepath.Join(folder, name), contents, 0o600))
	}
	r.reader = pagecache.New(r.dir)
	r.syncFile = func(*os.File) error { return nil }
	r.writer = new(shakyDisk)
	r.check(r.open())
}

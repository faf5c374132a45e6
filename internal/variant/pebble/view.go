package pebble

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
)

// A view is the durable tier at one checkpoint. It never changes. A key's record is
// its change in the first of the view's parts that has any.
//
// All reading goes through views (lookup.go, scan.go) and none through Pebble's own
// iterators, which spend most of a cold read on their setting up and on a block
// cache that it misses.
type view struct {
	open   generation
	sealed generation // empty unless it is being flushed
	files  *fileSet
	gaps   *gaps
}

func (v *view) generations() [2]*generation { return [...]*generation{&v.open, &v.sealed} }

// acquire returns the present view. Its files stay open until it is released.
func (t *durableTier) acquire() *view {
	for {
		if v := t.view.Load(); v.files.readers.TryRLock() {
			return v
		}
	}
}

func (v *view) release() { v.files.readers.RUnlock() }

// A fileSet is the table files that Pebble had at some moment.
type fileSet struct {
	layers  []layer // newest first
	flushes int     // the layers that level 0 takes up
	byPath  map[string]*tableFile

	_       [lineBytes]byte
	readers sync.RWMutex // locked for good once another set has taken this one's place
}

// A layer is files that are disjoint and ascend.
type layer struct {
	files []*tableFile
	ranks []uint64 // of each file's largest key
}

// reaching returns the position of the first file whose keys are not all below one.
func (l *layer) reaching(b bound) int {
	i := countBelow(l.ranks, b.rank)
	for i < len(l.ranks) && l.ranks[i] == b.rank && l.files[i].largest.below(b) {
		i++
	}
	return i
}

// spanning returns a file that spans some key from first to last, or nil.
func (l *layer) spanning(first, last bound) *tableFile {
	if i := l.reaching(first); i < len(l.files) && !last.below(l.files[i].smallest) {
		return l.files[i]
	}
	return nil
}

// openFileSet opens a database's files, but for those that an earlier set has open.
func openFileSet(d *database, earlier *fileSet) (*fileSet, error) {
	levels, err := d.db.SSTables()
	if err != nil {
		return nil, err
	}
	s := &fileSet{byPath: map[string]*tableFile{}}
	for level, infos := range levels {
		var files []*tableFile
		for _, info := range infos {
			path := filepath.Join(d.dir, fmt.Sprint(info.BackingSSTNum, ".sst"))
			f := earlier.byPath[path]
			if f == nil {
				if f, err = openTableFile(path, info, level, d.options); err != nil {
					s.closeExcept(earlier)
					return nil, err
				}
			}
			s.byPath[path], files = f, append(files, f)
		}
		if level == 0 {
			s.addFlushed(files)
		} else if len(files) > 0 {
			s.layers = append(s.layers, layerOf(files))
		}
	}
	return s, nil
}

func layerOf(files []*tableFile) layer {
	l := layer{files: files}
	for _, f := range files {
		l.ranks = append(l.ranks, f.largest.rank)
	}
	return l
}

// addFlushed takes the files of level 0, oldest first, and puts each just behind the
// newer ones that it overlaps.
func (s *fileSet) addFlushed(files []*tableFile) {
	for _, f := range slices.Backward(files) {
		depth := len(s.layers)
		for depth > 0 && s.layers[depth-1].spanning(f.smallest, f.largest) == nil {
			depth--
		}
		if depth == len(s.layers) {
			s.layers = append(s.layers, layer{})
		}
		l := &s.layers[depth]
		*l = layerOf(slices.Insert(l.files, l.reaching(f.smallest), f))
	}
	s.flushes = len(s.layers)
}

// closeExcept waits for the set's readers, and closes what another set does not share.
func (s *fileSet) closeExcept(other *fileSet) {
	s.readers.Lock()
	for path, f := range s.byPath {
		if other.byPath[path] == nil {
			f.close()
		}
	}
}

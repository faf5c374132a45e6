package pebble

import (
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"ledgerline/internal/record"
)

// usualLayers is more than a view has unless compactions fall behind.
const usualLayers = 16

// A view answers point reads straight from the table files that the durable tier
// had at some moment. The machine's cache has taken the popular records, so what
// is left nearly always misses Pebble's block cache, and DB.Get spends most of its
// time on that cache and on setting up iterators.
//
// A view only ever spares work. For a key that may have changed since its moment,
// or after any error, it gives no answer, and DB.Get is asked.
type view struct {
	// layers are searched in order, newest first. Within one, files are disjoint
	// and descend.
	layers [][]*tableFile
	// changed has every key whose latest change may be in none of the files.
	changed keyFilter
}

// note adds the keys of changes. A view's filter begins to be given them before
// the flush that the view is opened after.
func (f keyFilter) note(changes record.Batch) {
	for c := range changes.All() {
		f.add(xxh3.Hash(c.Key))
	}
}

// openView opens the present files of a database. It takes over those that the
// previous view, which may be nil, has open.
func openView(d *database, changed keyFilter, previous *view) (*view, error) {
	levels, err := d.db.SSTables()
	if err != nil {
		return nil, err
	}
	v, open := &view{changed: changed}, previous.files()
	for _, level := range levels {
		for _, info := range slices.Backward(level) {
			f := open[info.FileNum]
			if f == nil {
				if f, err = openTableFile(d, info); err != nil {
					v.closeExcept(previous)
					return nil, err
				}
			}
			v.add(f)
		}
	}
	return v, nil
}

// add puts a file behind all that the view has.
func (v *view) add(f *tableFile) {
	if n := len(v.layers); n > 0 {
		layer := v.layers[n-1]
		if f.largest.below(layer[len(layer)-1].smallest) {
			v.layers[n-1] = append(layer, f)
			return
		}
	}
	v.layers = append(v.layers, []*tableFile{f})
}

func (v *view) files() map[pebble.TableNum]*tableFile {
	if v == nil {
		return nil
	}
	files := map[pebble.TableNum]*tableFile{}
	for _, f := range slices.Concat(v.layers...) {
		files[f.number] = f
	}
	return files
}

// closeExcept closes the files that another view does not share. Either may be nil.
func (v *view) closeExcept(other *view) {
	shared := other.files()
	for number, f := range v.files() {
		if shared[number] == nil {
			f.close()
		}
	}
}

// get reports whether it could answer. The entry lies in the probe's block.
func (v *view) get(p *probe) (entry, bool) {
	if v == nil {
		return entry{}, false
	}
	files, ok := v.filesAround(bound{p.rank, p.key}, make([]*tableFile, 0, usualLayers))
	if !ok {
		return entry{}, false
	}
	warmth := byte(v.changed.word(p.hash).Load()) // see warm.go
	for _, f := range files {
		if f.filter != nil {
			warmth += f.filter.word(p.hash)[0]
		}
	}
	consume(warmth)
	if v.changed.mayHave(p.hash) {
		return entry{}, false
	}
	for _, f := range files {
		if e, outcome := f.search(p); outcome != notInFile {
			return e, outcome == answered
		}
	}
	return entry{}, true
}

// filesAround appends the files that span a key, newest first, if all are ready.
func (v *view) filesAround(key bound, files []*tableFile) ([]*tableFile, bool) {
	for _, layer := range v.layers {
		i := sort.Search(len(layer), func(i int) bool { return !key.below(layer[i].smallest) })
		if i == len(layer) || layer[i].largest.below(key) {
			continue
		}
		if !layer[i].ready() {
			return nil, false
		}
		files = append(files, layer[i])
	}
	return files, true
}

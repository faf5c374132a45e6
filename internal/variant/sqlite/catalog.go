package sqlite

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

const (
	catalogName    = "catalog.db"
	catalogVersion = 4
	// The catalog's one row is the mark and the list of runs, so that the two
	// change together and one checksum covers both.
	catalogSetup = `PRAGMA journal_mode = DELETE; PRAGMA synchronous = EXTRA;
		CREATE TABLE IF NOT EXISTS layout (version INTEGER PRIMARY KEY, data BLOB NOT NULL)`
	openingGoroutines = 4
)

// catalog is the one database that changes. Committing it is what makes a flush
// happen: a run that it does not name is debris.
type catalog struct {
	dir   string
	cache *blockCache // for its runs
	*conn
}

// openCatalog returns the catalog and its layout, and removes any debris.
func openCatalog(dir string, cache *blockCache) (catalog, *layout, error) {
	path := filepath.Join(dir, catalogName)
	if err := checkCatalogFormat(path); err != nil {
		return catalog{}, nil, err
	}
	db, err := connect(path, forWriting, catalogSetup)
	if err != nil {
		return catalog{}, nil, err
	}
	c := catalog{dir, cache, db}
	l, err := c.recover()
	if err != nil {
		c.close()
	}
	return c, l, err
}

// readLayoutRow returns version 0 if there is no row. The checksum covers the version,
// which tells another format from a damaged number, so every format must keep both.
func readLayoutRow(db *conn) (version int64, data []byte, err error) {
	err = db.query("SELECT version, data FROM layout", func(v int64, d []byte) {
		version = v
		data = bytes.Clone(d)
	})
	if err != nil {
		return 0, nil, err
	}
	_, whole := stripChecksum(0, version, data)
	if whole && version > 0 && version != catalogVersion {
		return 0, nil, foreign(db.path, fmt.Sprintf("version %d, not %d", version, catalogVersion))
	}
	return version, data, nil
}

func (c catalog) recover() (*layout, error) {
	version, data, err := readLayoutRow(c.conn)
	if err != nil {
		return nil, err
	}
	files, err := c.runFiles()
	if err != nil {
		return nil, err
	}
	if version == 0 && len(files) == 0 {
		l := new(layout)
		l.setShelves(nil)
		return l, c.commit(l)
	}
	data, whole := stripChecksum(0, catalogVersion, data)
	if !whole || version != catalogVersion {
		return nil, damaged(c.path, "the layout is missing or fails its checksum")
	}
	l, err := c.openLayout(data)
	if err != nil {
		return nil, err
	}
	for _, r := range l.runs() {
		delete(files, r.path)
	}
	for path := range files {
		err = errors.Join(err, os.Remove(path))
	}
	return l, err
}

func (c catalog) runFiles() (map[string]bool, error) {
	entries, err := os.ReadDir(c.dir)
	files := map[string]bool{}
	for _, e := range entries {
		if filepath.Ext(e.Name()) == runSuffix {
			files[filepath.Join(c.dir, e.Name())] = true
		}
	}
	return files, err
}

func (c catalog) openLayout(d decoder) (*layout, error) {
	var opening errgroup.Group
	opening.SetLimit(openingGoroutines)
	open := func(id uint64, into **run) {
		opening.Go(func() (err error) {
			*into, err = openRun(c.dir, id, c.cache)
			return err
		})
	}
	l := &layout{checkpoint: d.uint()}
	if id := d.uint(); id != 0 {
		open(id, &l.residents)
	}
	var shelves []shelf
	for len(d) > 0 {
		s := shelf{start: d.bytes(), runs: make([]*run, d.uint())}
		for i := range s.runs {
			open(d.uint(), &s.runs[i])
		}
		shelves = append(shelves, s)
	}
	l.setShelves(shelves)
	return l, opening.Wait()
}

func encodeLayout(l *layout) []byte {
	var residents uint64
	if l.residents != nil {
		residents = l.residents.id
	}
	e := encoder{}.uint(l.checkpoint).uint(residents)
	for _, s := range l.shelves {
		e = e.bytes(s.start).uint(uint64(len(s.runs)))
		for _, r := range s.runs {
			e = e.uint(r.id)
		}
	}
	return e
}

// commit puts a layout in force. The contents of its runs are already synced.
func (c catalog) commit(l *layout) error {
	dir, err := os.Open(c.dir)
	if err != nil {
		return err
	}
	if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
		return err
	}
	s, err := c.prepare("REPLACE INTO layout VALUES (?, ?)")
	if err != nil {
		return err
	}
	defer s.finalize()
	return s.insert(catalogVersion, appendChecksum(0, catalogVersion, encodeLayout(l)))
}

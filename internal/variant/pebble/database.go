package pebble

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/variant"
)

// formatVersion is the first byte of the mark, under its block's checksum. A store of
// any other is foreign, whatever follows that byte.
const formatVersion = 2

// markKey holds a database's checkpoint. It sorts before all other keys, which
// begin at firstKey.
var markKey, firstKey = []byte{0}, []byte{1}

// database is what the two tiers have in common. It has no write-ahead log: the
// host keeps every checkpoint after the mark, and that is log enough. Nor does it use
// Pebble's memtable: it changes by ingesting table files, several at once or none.
type database struct {
	db      *pebble.DB
	dir     string
	options *pebble.Options
	fs      *pacedFS
}

// openDatabase completes the options, and returns the database and its mark.
func openDatabase(dir string, o *pebble.Options, fs *pacedFS, h *health) (database, uint64, error) {
	o.DisableWAL = true
	o.Experimental.DisableIngestAsFlushable = func() bool { return true } // it relies on the log
	o.FormatMajorVersion = engineFormat
	o.FS = fs
	o.CacheSize, o.MemTableSize = 1<<20, 256<<10
	o.MaxManifestFileSize = 4 << 20
	o.Logger = quietLogger{}
	o.EventListener = h.listener()
	o.EnsureDefaults()
	db, err := pebble.Open(dir, o)
	if err != nil {
		return database{}, 0, classify(err)
	}
	mark, err := readMark(db)
	if err != nil {
		return database{}, 0, errors.Join(classify(err), db.Close())
	}
	return database{db, dir, o, fs}, mark, nil
}

func readMark(db *pebble.DB) (uint64, error) {
	value, closer, err := db.Get(markKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer closer.Close()
	if len(value) > 0 && value[0] != formatVersion {
		return 0, fmt.Errorf("%w: version %d of the mark", variant.ErrForeignFormat, value[0])
	}
	if len(value) != 9 {
		return 0, errors.New("the mark is malformed")
	}
	return binary.BigEndian.Uint64(value[1:]), nil
}

func encodeMark(checkpoint uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{formatVersion}, checkpoint)
}

func (d *database) close() error {
	d.fs.compactions.hurried.Store(true)
	d.fs.removals.hurried.Store(true)
	return d.db.Close()
}

// paceRemovals suits the pace of removals to the garbage that awaits them.
func (d *database) paceRemovals() {
	garbageBytes := int64(d.db.Metrics().Table.ObsoleteSize)
	d.fs.removals.bytesPerSecond.Store(max(removalBytesPerSecond, garbageBytes/garbageSeconds))
}

// stage writes and syncs a table file for the database to ingest. What a crash
// leaves behind is replaced the next time that the name is used.
func (d *database) stage(name string, level int, p *pace, fill func(*sstable.Writer) error) (path string, err error) {
	path = d.dir + "." + name
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	options := d.options.MakeWriterOptions(level, d.db.TableFormat())
	options.WritingToLowestLevel = false // or readers would skip the file's deletions
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(newPacedFile(file, p)), options)
	return path, errors.Join(fill(w), w.Close())
}

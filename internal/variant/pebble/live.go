package pebble

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"ledgerline/internal/core/record"
)

// liveTables are the short-lived tables, ascending.
const liveTables = string(tableGlobals) + string(tableHandle) + string(tableLease) +
	string(tableRetry) + string(tableSession)

// liveRuns holds each live table, in the order of liveTables.
type liveRuns [len(liveTables)]run

func (r liveRuns) of(table byte) run { return r[strings.IndexByte(liveTables, table)] }

func (r liveRuns) merged(changes [len(liveTables)]record.Batch) liveRuns {
	for i := range r {
		r[i] = r[i].merged(changes[i])
	}
	return r
}

// liveTier keeps the short-lived tables in memory. Most of their records end
// within seconds, so it never writes single changes. Its database is one table
// file, replaced whole: the mark, and each page under its table and position.
type liveTier struct {
	database
	checkpoint uint64
	runs       liveRuns
}

func openLive(dir string, h *health) (*liveTier, error) {
	d, mark, err := openDatabase(dir, &pebble.Options{}, newPacedFS(nil), h)
	if err != nil {
		return nil, err
	}
	t := &liveTier{database: d, checkpoint: mark}
	if err := t.read(); err != nil {
		return nil, errors.Join(classify(err), d.close())
	}
	return t, nil
}

func (t *liveTier) read() error {
	it, err := t.db.NewIter(&pebble.IterOptions{LowerBound: firstKey})
	if err != nil {
		return err
	}
	for valid := it.First(); valid; valid = it.Next() {
		i, page := strings.IndexByte(liveTables, it.Key()[0]), bytes.Clone(it.Value())
		if i < 0 || len(page) == 0 {
			return errors.Join(errors.New("malformed snapshot"), it.Close())
		}
		t.runs[i] = append(t.runs[i], page)
	}
	return it.Close()
}

// save replaces the snapshot on disk, atomically.
func (t *liveTier) save(checkpoint uint64, runs liveRuns, p *pace) error {
	path, err := t.stage("snapshot", bottomLevel, p, func(file *sstable.Writer) error {
		if err := file.Set(markKey, encodeMark(checkpoint)); err != nil {
			return err
		}
		for i, run := range runs {
			for position, page := range run {
				pageKey := binary.BigEndian.AppendUint32([]byte{liveTables[i]}, uint32(position))
				if err := file.Set(pageKey, page); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	everything := pebble.KeyRange{Start: markKey, End: []byte{0xff}}
	_, err = t.db.IngestAndExcise(context.Background(), []string{path}, nil, nil, everything)
	t.paceRemovals()
	return classify(err)
}

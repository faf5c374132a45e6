package sqlite

import (
	"bytes"
	"strings"

	"ledgerline/internal/core/record"
)

// residentTables are those whose records seldom outlive a flush, in key order.
const residentTables = "ghlrs"

// residents holds each resident table as one sorted batch with no deletions.
// Rewriting a table for each checkpoint is a sequential pass over a few
// megabytes, and leaves it in the form that Scan, Start and a flush all want.
type residents struct {
	tables [len(residentTables)]record.Batch
	spares [len(residentTables)]record.Batch // the memory for the next rewrite
	// changed says that the tables differ from those last taken for a flush.
	changed bool
}

// residentIndex returns a table's place in residentTables, or -1.
func residentIndex(table byte) int { return strings.IndexByte(residentTables, table) }

func (r *residents) table(letter byte) record.Batch { return r.tables[residentIndex(letter)] }

// absorb applies the resident part of a sorted batch, and returns the rest.
func (r *residents) absorb(changes record.Batch) record.Batch {
	var others [][]byte
	for rest := changes; len(rest) > 0; {
		var part record.Batch
		var table byte
		table, part, rest = cutTable(rest)
		if i := residentIndex(table); i >= 0 {
			r.tables[i], r.spares[i] = overlay(r.spares[i][:0], r.tables[i], part), r.tables[i]
			r.changed = true
		} else {
			others = append(others, part)
		}
	}
	return bytes.Join(others, nil)
}

// cutTable splits a sorted batch after the changes to its first table.
func cutTable(b record.Batch) (table byte, part, rest record.Batch) {
	first, _ := firstKey(b)
	for rest = b; len(rest) > 0; {
		key, after := firstKey(rest)
		if key[0] != first[0] {
			break
		}
		rest = after
	}
	return first[0], b[:len(b)-len(rest)], rest
}

// overlay appends to dst the records of table as changes leaves them.
func overlay(dst, table, changes record.Batch) record.Batch {
	if need := len(table) + len(changes); cap(dst) < need || cap(dst) > 4*need {
		dst = make(record.Batch, 0, need+need/4)
	}
	for c := range changes.All() {
		rest := skipTo(table, c.Key)
		dst = append(dst, table[:len(table)-len(rest)]...)
		table = rest
		if len(table) > 0 {
			if old, after := firstKey(table); bytes.Equal(old, c.Key) {
				table = after
			}
		}
		if !c.Deleted {
			dst.Put(c.Key, c.Value)
		}
	}
	return append(dst, table...)
}

// take returns a copy of all the tables, as one sorted batch, for a flush.
func (r *residents) take() record.Batch {
	r.changed = false
	parts := make([][]byte, len(r.tables))
	for i, t := range r.tables {
		parts[i] = t
	}
	return bytes.Join(parts, nil)
}

// restore reads what a flush saved.
func (r *residents) restore(saved *run) error {
	if saved == nil {
		return nil
	}
	var m merger
	m.addRun(saved, nil)
	_, err := drain(&m, span{}, func(key, value []byte) bool {
		r.tables[residentIndex(key[0])].Put(key, value)
		return true
	})
	return err
}

// scanBatch yields a table's records in keys, and reports whether yield wanted
// them all.
func scanBatch(table record.Batch, keys span, yield func(key, value []byte) bool) bool {
	for c := range skipTo(table, keys.start).All() {
		if !keys.reaches(c.Key) {
			break
		}
		if !yield(c.Key, c.Value) {
			return false
		}
	}
	return true
}

package backup

import (
	"bytes"
	"context"

	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// The kinds of row in a sorter that brings together what is known of each number. A row's key is a number, its kind and a serial, so they come in this order.
const (
	aboutRow = iota // what the rows that follow need to know of their number
	ownRow
	childRow
)

// rowWriter keeps the keys of its rows apart.
type rowWriter struct{ serial uint64 }

// row leaves a failure to the sorter, which keeps it for Each.
func (w *rowWriter) row(in *spill.Sorter, number uint64, kind byte, value encoder) {
	w.serial++
	_ = in.Put(numberedKey(0, number).byte(kind).be64(w.serial), value)
}

// eachRow gives each row but an aboutRow the value of its number's, which is nil if there is none.
func eachRow(ctx context.Context, rows *spill.Sorter, visit func(number uint64, kind byte, about []byte, value *decoder)) error {
	var about []byte
	var of uint64
	return rows.Each(func(c record.Change) error {
		number, kind := keyNumber(c.Key), c.Key[numberedKeyBytes]
		if number != of {
			of, about = number, nil
		}
		if kind == aboutRow {
			about = bytes.Clone(c.Value)
		} else {
			visit(number, kind, about, &decoder{left: c.Value})
		}
		return ctx.Err()
	})
}

// eachNumber is eachRow for a sorter that has at most a row for each link of a file. It gives them all at once.
func eachNumber(ctx context.Context, sorted *spill.Sorter, visit func(number uint64, about *decoder, rows []*decoder)) error {
	var number uint64
	var about *decoder
	var rows []*decoder
	flush := func() {
		if len(rows) > 0 {
			visit(number, about, rows)
		}
		rows = nil
	}
	err := eachRow(ctx, sorted, func(of uint64, _ byte, its []byte, value *decoder) {
		if of != number || about == nil {
			flush()
			number, about = of, &decoder{left: its}
		}
		rows = appendUpTo(meta.MaxLinks, rows, &decoder{left: bytes.Clone(value.left)})
	})
	flush()
	return err
}

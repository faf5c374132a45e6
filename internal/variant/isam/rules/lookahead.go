package rules

import (
	"strings"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/recent"
	"ledgerline/internal/variant/isam/store"
	"ledgerline/internal/variant/isam/warm"
	"ledgerline/meta"
)

// lookahead does for a plan what warm.go does for the worker. It guesses that each path leads through directories of the atlas to a file.
type lookahead struct {
	stored  store.Warmer
	guesses []guess
	text    field.Writer
	keys    [][]byte
	hashes  []recent.Hash
}

// guess is a path on its way to a table's row. hash is that of the place of its next directory.
type guess struct {
	table byte
	rest  string
	hash  uint64
	// entry is that directory's, probably, and has about entryBytes.
	entry      entry
	entryBytes int
}

// begin takes a path as a request has it.
func (a *lookahead) begin(r *request, table byte, at uint64, path string) {
	if path != "" {
		a.step(r, table, max(at, meta.Root), strings.Trim(path, "/"))
	}
}

// step adds the guess at a path's next directory, or else the key of its row.
func (a *lookahead) step(r *request, table byte, parent uint64, path string) {
	name, rest := cutComponent(path)
	if rest != "" {
		hash := r.atlas.placeHash(place{parent, name})
		warm.Object(r.atlas.bucket(hash))
		a.guesses = append(a.guesses, guess{table: table, rest: rest, hash: hash, entryBytes: nameAt + len(name)})
		return
	}
	from := len(a.text)
	a.text.Byte(table)
	a.text.Be64(parent)
	a.text.Rest(name)
	a.keys = append(a.keys, a.text[from:])
	a.hashes = append(a.hashes, recent.HashOf(a.text[from:]))
}

func (a *lookahead) over(r *request, calls []meta.Call) {
	for i := range calls {
		table := likelyTables(&calls[i])[0]
		a.begin(r, table, calls[i].At, calls[i].Path)
		a.begin(r, table, calls[i].ToAt, calls[i].ToPath)
	}
	// A path may have far more components than its request may take steps.
	for steps := 0; len(a.guesses) > 0 && steps < meta.LightSteps; steps++ {
		a.descend(r)
	}
	r.recent.WarmBuckets(a.hashes)
	r.recent.WarmRows(a.hashes)
	for _, key := range a.keys {
		a.stored.Add(r.query, key)
	}
	a.stored.Run(r.query, a.keys[:0])

	clear(a.guesses[:cap(a.guesses)])
	a.guesses = a.guesses[:0]
	a.text = a.text[:0]
	a.keys = a.keys[:0]
	a.hashes = a.hashes[:0]
}

// descend takes all the paths one directory further.
func (a *lookahead) descend(r *request) {
	guesses := a.guesses
	for i := range guesses {
		g := &guesses[i]
		g.entry, _ = r.atlas.candidate(g.hash)
		warm.Slice(g.entry[:min(g.entryBytes, len(g.entry))])
	}
	a.guesses = guesses[:0]
	for i := range guesses {
		if g := &guesses[i]; g.entry != nil {
			a.step(r, g.table, g.entry.inode(), g.rest)
		}
	}
}

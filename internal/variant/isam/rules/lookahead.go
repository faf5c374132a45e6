package rules

import (
	"strings"
	"sync/atomic"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/recent"
	"ledgerline/internal/variant/isam/warm"
	"ledgerline/meta"
)

// lookahead does for a plan what warm.go does for the worker. It guesses that each path leads along a known trail to a file.
type lookahead struct {
	wanted  warm.List
	guesses []guess
	text    field.Writer
	keys    [][]byte
	hashes  []recent.Hash
}

// guess is one path. Its cell is nil if it has one component.
type guess struct {
	cell   *atomic.Pointer[trail]
	trail  *trail
	parent uint64
	name   string
}

func (a *lookahead) add(r *request, at uint64, path string) {
	path = strings.Trim(path, "/")
	if path == "" {
		return
	}
	nameAt := strings.LastIndexByte(path, '/') + 1
	g := guess{parent: max(at, meta.Root), name: path[nameAt:]}
	if nameAt > 0 {
		g.cell = r.pathCell(g.parent, path[:nameAt])
		warm.Object(&a.wanted, g.cell)
	}
	a.guesses = append(a.guesses, g)
}

func (a *lookahead) over(r *request, calls []meta.Call) {
	for i := range calls {
		a.add(r, calls[i].At, calls[i].Path)
		a.add(r, calls[i].ToAt, calls[i].ToPath)
	}
	a.wanted.Load()
	a.followTrails()
	for _, g := range a.guesses {
		if g.cell != nil && g.trail == nil {
			continue
		}
		from := len(a.text)
		a.text.Byte(field.Entries)
		a.text.Be64(g.parent)
		a.text.Rest(g.name)
		a.keys = append(a.keys, a.text[from:])
		a.hashes = append(a.hashes, recent.HashOf(a.text[from:]))
	}
	r.recent.WarmBuckets(&a.wanted, a.hashes)
	a.wanted.Load()
	r.recent.WarmRows(&a.wanted, a.hashes)
	for _, g := range a.guesses {
		if g.trail != nil {
			r.atlas.warmSlots(&a.wanted, g.trail.to)
		}
	}
	r.query.Warm(&a.wanted, a.keys)

	clear(a.guesses)
	a.guesses = a.guesses[:0]
	a.text = a.text[:0]
	a.keys = a.keys[:0]
	a.hashes = a.hashes[:0]
}

func (a *lookahead) followTrails() {
	for i := range a.guesses {
		g := &a.guesses[i]
		if g.cell != nil {
			g.trail = g.cell.Load()
			warm.Object(&a.wanted, g.trail)
		}
	}
	a.wanted.Load()
	for _, g := range a.guesses {
		if g.trail != nil {
			a.wanted.String(g.trail.path)
			warm.Object(&a.wanted, g.trail.to)
		}
	}
	a.wanted.Load()
	for i, g := range a.guesses {
		if g.trail != nil {
			a.guesses[i].parent = g.trail.to.inode
			warm.Slice(&a.wanted, g.trail.to.marks)
			warm.Object(&a.wanted, g.trail.to.up)
		}
	}
}

package archive

import (
	"context"
	"path"
	"slices"
	"strings"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// This file has Verify name the parts of deposits. They are kept with a run's result and not in the set of bad
// files, since any depositor can make them, and could then crowd out the damaged ones.

const (
	// namedParts and namedPartBytes bound the paths that a record keeps.
	namedParts     = 20
	namedPartBytes = 8 << 10

	partDetail = "its deposit is not finished, so the vault does not lock it"
)

// noteParts gives each part of a page its deposited as a note.
func (v *verifier) noteParts(ctx context.Context, page *walk.Page) error {
	if !mayHaveParts(ctx, v.bulk, page) {
		return nil
	}
	return page.Each(func(e *walk.Entry) error { return v.notePart(ctx, e) })
}

func (v *verifier) notePart(ctx context.Context, e *walk.Entry) error {
	d, err := refreshPart(ctx, v.bulk, e)
	if client.IsOutage(err) {
		return e.About(err)
	}
	if d.isPart {
		e.Note = d
	}
	return nil // it has been removed, or put out of reach with its directory
}

func isNotedPart(e *walk.Entry) bool {
	_, isPart := e.Note.(deposited)
	return isPart
}

// countPart only names a deposit that may be under way, unless a manifest would lack it.
func (v *verifier) countPart(e *walk.Entry) error {
	found := Finding{Path: e.Path(), Condition: Part}
	switch {
	case e.Attr.Digest == (meta.Digest{}) && strings.HasPrefix(path.Base(path.Dir(found.Path)), UploadPrefix):
		return nil
	case e.Note.(deposited).isOverdue(&e.Attr):
		found.Detail = partDetail
	case isPartial(e):
		return nil
	case v.Listed != nil:
		found.Detail = "its deposit may be under way, so it is not in the manifest"
	default:
		found.Detail = "its deposit may be under way"
		return v.Found(found)
	}
	v.now.Parts++
	if len(v.parts) < namedParts && len(slices.Concat(v.parts...))+len(found.Path) <= namedPartBytes {
		v.parts = append(v.parts, []byte(found.Path))
	}
	return v.Found(found)
}

// partFindings are those that the last finished run has kept.
func (r *record) partFindings() (found []Finding) {
	for _, path := range r.Parts {
		found = append(found, Finding{Path: string(path), Condition: Part, Detail: partDetail})
	}
	return found
}

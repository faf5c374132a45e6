package main

import (
	"context"
	"errors"
	"slices"
	"strings"

	"ledgerline/client"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/tools/backup"
)

// Two copies that agree against a third may be a damaged one and a liar. The third may say so to the export, or to the
// cell, which then ejects it and so keeps it from answering.

// disputedSuffix keeps a backup that may be false from replacing a good one, and a liar from preventing every backup.
const disputedSuffix = ".disputed"

var errDisputed = errors.New("the backup may be false")

type statusReader func(context.Context) (*client.Status, error)

// disputes gathers who has contradicted one export.
type disputes struct {
	status statusReader
	// before is nil if the cells did not tell.
	before *client.Status
}

func watchDisputes(ctx context.Context, status statusReader) disputes {
	before, _ := status(ctx) // without it, every ejection counts
	return disputes{status, before}
}

// disputants names them, once the export has its parts.
func (d disputes) disputants(ctx context.Context, parts []backup.Exported) (string, error) {
	var all []string
	for _, part := range parts {
		for _, executor := range part.DisputedBy {
			all = append(all, executor+" of "+part.Name)
		}
	}
	if d.before == nil || slices.ContainsFunc(d.before.Cells, isSmallPool) {
		after, err := d.status(ctx)
		if err != nil {
			return "", err
		}
		for _, cell := range after.Cells {
			for _, e := range cell.Ejections {
				if e.Reason == "wrong" && !canRefute(cell, e.Variant) && !d.wasMended(cell.Name, e) {
					all = append(all, e.Node+" of "+cell.Name)
				}
			}
		}
	}
	slices.Sort(all)
	return strings.Join(slices.Compact(all), ", "), nil
}

// wasMended reports whether an ejected executor could serve again when the export began, or its variant had voted since.
// An absence after that is another fault.
func (d disputes) wasMended(cell string, e client.Ejection) bool {
	return d.before != nil && slices.ContainsFunc(d.before.Cells, func(c client.CellStatus) bool {
		known := slices.IndexFunc(c.Ejections, func(known client.Ejection) bool { return known.Serial == e.Serial })
		isAway := slices.ContainsFunc(c.Nodes, func(n client.Node) bool { return n.ID == e.Node && (n.Role == "rebuilding" || n.Role == "down") })
		return c.Name == cell && known >= 0 && (!isAway || c.Ejections[known].RestoredMS != nil)
	})
}

// canRefute reports whether a cell's other variants have so many copies that a sound one is among them.
func canRefute(cell client.CellStatus, variant string) bool {
	var others []string
	for _, n := range cell.Nodes {
		if n.Kind == "executor" && n.Variant != variant {
			others = append(others, n.Variant)
		}
	}
	return quorum.Corroborated(others, "")
}

func isSmallPool(cell client.CellStatus) bool {
	return slices.ContainsFunc(cell.Nodes, func(n client.Node) bool { return !canRefute(cell, n.Variant) })
}

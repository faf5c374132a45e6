// Package sow computes a namespace from a plan, so that a cluster of any size can begin full.
// Executors of the build with faults make their stores from its records, and the lab's generators
// check answers against the same arithmetic. No release's node links it. See journal/sowing.md.
package sow

import (
	"bytes"
	"encoding/json"
	"fmt"

	"ledgerline/internal/lab/naming"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

const (
	// PlanXattr is the attribute of a sown root that holds the plan, for generators to read.
	PlanXattr = "user.ledgerline-lab.sown"

	// version changes whenever a plan would give other records.
	version = 1
	// maxShareFiles leaves room in 32 bits for the directories above them, and for what a run creates.
	maxShareFiles = 1 << 30
	// maxShares leaves each cell room for its volumes' vouchers.
	maxShares = 512
)

// Plan is all that determines a sown cluster's namespace.
type Plan struct {
	Version int `json:"version"`
	// Namespace describes each share, and not their sum.
	Namespace workload.Namespace `json:"namespace"`
	Seed      int64              `json:"seed"`
	Cells     int                `json:"cells"`
	// Shares are trees of one shape, with names and volumes of their own. Each serves one generator once.
	Shares int `json:"shares"`
	// Locators gives files locators and whole backlinks, as "put" does.
	Locators bool `json:"locators,omitempty"`
}

// NewPlan divides a workload's files among shares, rounding up.
func NewPlan(w *workload.Workload, cells, shares int, locators bool) (Plan, error) {
	p := Plan{Version: version, Namespace: w.Namespace, Seed: w.Seed, Cells: cells, Shares: shares, Locators: locators}
	if shares > 0 {
		p.Namespace.Files = (w.Namespace.Files + shares - 1) / shares
	}
	return p, p.check()
}

// ParsePlan reads the value of PlanXattr.
func ParsePlan(text []byte) (Plan, error) {
	var p Plan
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&p)
	if err != nil {
		return p, fmt.Errorf("reading the plan of a sowing: %w", err)
	}
	return p, p.check()
}

func (p Plan) check() error {
	switch {
	case p.Version != version:
		return fmt.Errorf("the plan of the sowing has version %d, and this build sows version %d", p.Version, version)
	case p.Shares < 1 || p.Shares > maxShares:
		return fmt.Errorf("a sowing has from 1 to %d shares", maxShares)
	case p.Cells < 1 || p.Cells > meta.MaxCells:
		return fmt.Errorf("a sowing has from 1 to %d cells", meta.MaxCells)
	case p.Cells > p.Shares*Volumes:
		return fmt.Errorf("some of %d cells would be empty, since a share has only %d volumes: sow more shares", p.Cells, Volumes)
	case p.Namespace.Files > maxShareFiles:
		return fmt.Errorf("a share has at most %d files: sow more shares", maxShareFiles)
	}
	return p.Namespace.Check()
}

func (p Plan) text() []byte {
	text, _ := json.Marshal(p) // it has only numbers
	return text
}

// A Share is one generator's tree. It never changes.
type Share struct {
	*Shape
	naming.Speller
	plan  Plan
	index int
}

// Share returns one of the plan's, counted from 0.
func (p Plan) Share(index int) Share { return p.shareOf(newShape(p), index) }

func (p Plan) shareOf(shape *Shape, index int) Share {
	key := naming.Hash(naming.Hash(uint64(p.Seed)) + uint64(index))
	return Share{shape, naming.Speller{Key: key, NameLen: p.Namespace.NameLen}, p, index}
}

// Prefix begins the names of the share's volumes. It counts from 1, as users do.
func (s Share) Prefix() string { return fmt.Sprintf("sown-%d", s.index+1) }

// VolumeName returns the name of a top-level directory.
func (s Share) VolumeName(volume int) string { return naming.Volume(s.Prefix(), volume) }

// Cell returns the index of a volume's cell. Each cell takes an equal run of all the shares' volumes. So a
// single share spreads over the cells, and if the shares are a multiple of the cells, each lies in one.
func (s Share) Cell(volume int) int {
	return (s.index*Volumes + volume) * s.plan.Cells / (s.plan.Shares * Volumes)
}

// DirNumber returns a directory's inode number in its own cell. No two cells use the
// same, so in the first cell a volume's number is free for its forward.
func (s Share) DirNumber(dir uint32) uint64 {
	return meta.Root + 1 + uint64(s.index)*s.inodes() + uint64(dir)
}

// FileNumber returns a file's inode number in its own cell.
func (s Share) FileNumber(file uint32) uint64 { return s.DirNumber(s.dirs) + uint64(file) }

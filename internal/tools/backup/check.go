package backup

import (
	"context"
	"fmt"
	"io"

	"ledgerline/meta"
)

// maxListed bounds the problems that a report describes.
const maxListed = 100

// Report is the result of checking one cell's tree.
type Report struct {
	Cell        string `json:"cell"`
	Checkpoint  uint64 `json:"checkpoint"`
	Records     uint64 `json:"records"`
	Inodes      uint64 `json:"inodes"`
	Directories uint64 `json:"directories"`
	// LeaseMillis is the lease time from which a restored cell resumes.
	LeaseMillis uint64 `json:"lease_time_ms"`
	// Converted says that the cell followed the first specification. The report is of the state that an import makes of it.
	Converted bool `json:"converted,omitempty"`
	// Unwatched are the directories whose watches that conversion drops.
	Unwatched Inodes `json:"unwatched,omitzero"`
	// Deep are the directories whose entries no request can reach. They are no problem.
	Deep Inodes `json:"deep,omitzero"`
	// Defaults are no problem either.
	Defaults Defaults `json:"defaults,omitzero"`
	// Strays are the entries of a backup's root that no client would find, and that an import leads to.
	Strays Strays `json:"strays,omitzero"`
	// Problems counts all, and Listed describes the first of them.
	Problems uint64   `json:"problems"`
	Listed   []string `json:"listed,omitempty"`
}

func (r *Report) problem(format string, args ...any) {
	if r.Problems++; len(r.Listed) < maxListed {
		r.Listed = append(r.Listed, fmt.Sprintf(format, args...))
	}
}

func (r *Report) require(holds bool, format string, args ...any) {
	if !holds {
		r.problem(format, args...)
	}
}

// Defaults is what is left of default retention (spec/SPEC.md §19).
type Defaults struct {
	Directories Inodes `json:"directories,omitzero"`
	// Files are empty, and have not had their default applied.
	Files Inodes `json:"files,omitzero"`
}

// Inodes counts some inodes, and describes the first of them.
type Inodes struct {
	Count  uint64  `json:"count"`
	Listed []Inode `json:"listed"`
}

// Inode is one that an operator must attend to.
type Inode struct {
	Inode uint64 `json:"inode"`
	// Path is from the cell's root. It begins with "..." if it is longer than a request's may be.
	Path string `json:"path"`
	// at is a place of a file, and zero for a directory.
	at meta.Place
}

func (d *Inodes) add(directory uint64) { d.addFile(directory, meta.Place{}) }

func (d *Inodes) addFile(inode uint64, at meta.Place) {
	d.Count++
	if len(d.Listed) < maxListed {
		d.Listed = append(d.Listed, Inode{Inode: inode, at: at})
	}
}

// Strays counts some top-level entries, and describes the first of them.
type Strays struct {
	Count  uint64  `json:"count"`
	Listed []Stray `json:"listed"`
}

// Stray is an entry that was made or moved while the cells were being copied.
type Stray struct {
	Name string `json:"name"`
	// RestoredAs is another name only if an entry of another cell keeps this one.
	RestoredAs string `json:"restored_as"`
}

func (s *Strays) add(stray Stray) {
	s.Count++
	if len(s.Listed) < maxListed {
		s.Listed = append(s.Listed, stray)
	}
}

// Lost reports whether a running cluster has an inode under a top-level name, by which a client does not find it.
type Lost func(name string, inode uint64) (bool, error)

// CheckLive checks the tree of each running cell, as of one checkpoint. Those are of
// different moments, so an entry that seems to have no way to it is a problem only if lost says so.
func (j Job) CheckLive(ctx context.Context, cells []Live, lost Lost) (reports []Report, err error) {
	r := j.newRoots(len(cells))
	defer r.close()
	reports = make([]Report, len(cells))
	err = j.sideBySide(ctx, len(cells), func(ctx context.Context, j Job, i int) (err error) {
		reports[i], err = j.checkLiveCell(ctx, cells[i], func(put visitor) visitor { return r.before(i, put) })
		return err
	})
	if err != nil {
		return nil, err
	}
	return reports, r.eachTangle(ctx, func(t tangle) error {
		for _, e := range t.entries {
			isLost, err := lost(t.name, e.number())
			if err != nil {
				return err
			}
			reports[e.cell].require(!isLost, "the root holds %.300q, but clients are not led to it; `ledgerline volumes adopt` or `drop` mends that, or else an export and an import", t.name)
		}
		return nil
	})
}

// visitor takes records in order.
type visitor = func(key, value []byte) error

func (j Job) checkLiveCell(ctx context.Context, cell Live, before func(visitor) visitor) (Report, error) {
	s, err := j.snapshot(ctx, cell)
	if err != nil {
		return Report{}, err
	}
	defer s.close()
	described, err := s.describe(ctx)
	if err != nil {
		return Report{}, err
	}
	t := j.newTree(described)
	t.live = true
	defer t.close()
	if err := s.each(ctx, "reading", before(t.add)); err != nil {
		return Report{}, err
	}
	s.close()
	return t.check(ctx)
}

// CheckFile checks every checksum and every tree of a backup, and returns its SHA-256.
func (j Job) CheckFile(ctx context.Context, file *io.SectionReader) (reports []Report, digest string, err error) {
	sections, digest, err := j.sections(ctx, file)
	if err != nil {
		return nil, "", err
	}
	r := j.newRoots(len(sections))
	defer r.close()
	reports = make([]Report, len(sections))
	err = j.sideBySide(ctx, len(sections), func(ctx context.Context, j Job, i int) error {
		t := j.newTree(sections[i].Cell)
		defer t.close()
		return j.readSection(ctx, sections[i], "reading", destination{report: &t.Report, put: r.before(i, t.add), end: func() (err error) {
			reports[i], err = t.check(ctx)
			return err
		}})
	})
	if err != nil {
		return nil, "", err
	}
	return reports, digest, r.eachTangle(ctx, func(t tangle) error {
		for _, e := range t.entries {
			stray := Stray{Name: t.name, RestoredAs: t.restoredName(e, digest)}
			if e != t.reached || stray.RestoredAs != t.name {
				reports[e.cell].Strays.add(stray)
			}
		}
		return nil
	})
}

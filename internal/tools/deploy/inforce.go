package deploy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"ledgerline/internal/core/layout"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/tools/planner"
)

// A folder only says what somebody once wanted. It may be a stale copy, or hold a step that was never
// copied to the machines. So every plan begins from what the wardens say that the cells have committed.

// Running returns the layout that Apply would begin from, and changes nothing.
func (f Folder) Running(ctx context.Context, own *cluster.Layout) (*cluster.Layout, error) {
	s, err := f.surveyNewest(ctx, own)
	if err != nil {
		return nil, err
	}
	return s.InForce(ctx, io.Discard), nil
}

func (f Folder) surveyNewest(ctx context.Context, l *cluster.Layout) (*Survey, error) {
	for {
		s, err := f.Survey(ctx, l)
		if err != nil {
			return nil, err
		}
		l = s.newestLayout()
		if l == s.layout {
			return s, nil
		}
	}
}

// InForce returns the surveyed layout with every node where its cell has committed it, and
// tells of each step that this withdraws. The survey then covers the machines of that layout.
func (s *Survey) InForce(ctx context.Context, out io.Writer) *cluster.Layout {
	l := s.missedSettings().Over(s.layout)
	for s.isUnsent(l.Cells[len(l.Cells)-1].Name) {
		l.Cells = l.Cells[:len(l.Cells)-1]
	}
	for i := range l.Cells {
		c := &l.Cells[i]
		committed := s.committed(c.Name)
		switch {
		case s.overtaken(l, c):
			c.Set(committed)
		case s.IsAhead(c) && s.view(c.Name) != nil, i == 0 && len(l.Cells) < len(s.layout.Cells):
			// Some machine may hold the step. Once the cell has committed this layout, it can never take that.
			c.Set(committed.Child(l.Of(c).Serial+1, committed.Nodes))
			fmt.Fprintf(out, "%s has not taken the step that an earlier `deploy` wrote, so this run begins without it\n", c.Name)
		}
		if i == 0 {
			planner.KeepClaims(l, s.layout)
		}
	}
	planner.Readmit(l, s.otherLayouts())
	elsewhere := map[string]*orders.Request{}
	for _, m := range l.Machines {
		asked, listed := s.layout.Machine(m.Name)
		if !listed || s.layout.WardenAddress(asked) != l.WardenAddress(m) {
			elsewhere[m.Name] = new(orders.Request)
			delete(s.answers, m.Name)
			delete(s.failures, m.Name)
		}
	}
	rest := Survey{authority: s.authority, layout: l, answers: s.answers, failures: s.failures}
	rest.ask(ctx, elsewhere)
	return l
}

// isUnsent reports whether a cell is only in the folder: the first has a leader and has not committed its claim, and no warden that answers knows of it.
func (s *Survey) isUnsent(cell string) bool {
	first := &s.layout.Cells[0]
	committed := s.committed(first.Name)
	isPending := layout.Claim(s.layout.Of(first), cell) != nil && committed != nil && layout.Claim(committed, cell) == nil
	if s.isBeingSent || !isPending || s.view(first.Name) == nil {
		return false
	}
	text := string(s.layout.Text())
	for _, answer := range s.answers {
		if _, runs := answer.Cells[cell]; runs || answer.Layout == text {
			return false
		}
	}
	return !slices.ContainsFunc(s.otherLayouts(), func(l *cluster.Layout) bool { return l.Cell(cell) != nil })
}

// IsAhead reports whether the surveyed layout has moves that a cell could commit, and is not known to have.
// Only a warden that hears the leader can show that it has not.
func (s *Survey) IsAhead(c *cluster.Cell) bool {
	part, committed := s.layout.Of(c), s.committed(c.Name)
	// Wardens ran the layouts up to the base without any commit.
	if committed.GetSerial() <= part.Base || !part.Follows(committed) {
		return false
	}
	var running cluster.Cell
	running.Set(committed)
	return !slices.Equal(c.Nodes, running.Nodes)
}

// overtaken reports whether a cell has committed a layout that its part of l neither is nor may follow.
func (s *Survey) overtaken(l *cluster.Layout, c *cluster.Cell) bool {
	return !s.hasCommitted(l, c) && !layout.Succeeds(l.Of(c), s.committed(c.Name))
}

// IsStale reports whether another copy of the folder has changed the cluster in a way that the surveyed layout lacks.
func (s *Survey) IsStale() bool {
	own := s.layout
	return s.missedSettings().Edits != nil || slices.ContainsFunc(own.Cells, func(c cluster.Cell) bool { return s.overtaken(own, &c) }) ||
		slices.ContainsFunc(s.otherLayouts(), func(l *cluster.Layout) bool {
			// A rotation of the keys keeps the serial, so another signature shows nothing.
			return l.Serial > own.Serial || len(l.Cells) > len(own.Cells) || l.Serial == own.Serial && !slices.Equal(l.Machines, own.Machines)
		})
}

// CheckKeys refuses a copy of the folder that has missed a step of a rotation. The folders that it wrote would shut their machines out.
func (s *Survey) CheckKeys(f Folder) error {
	series := s.authority.Trust().Series
	for _, m := range s.layout.Machines {
		its := cmp.Or(s.answers[m.Name], new(orders.Answer)).Series
		if its.Newest > series.Newest || its.Oldest > series.Oldest || errors.Is(s.failures[m.Name], errNewerKeys) {
			return fmt.Errorf("%s has newer keys than %s: use the copy of that folder in which they were rotated", m.Name, f)
		}
	}
	return nil
}

// otherLayouts returns the signed ones that wardens have, apart from the surveyed one.
func (s *Survey) otherLayouts() (layouts []*cluster.Layout) {
	seen := map[string]bool{"": true, string(s.layout.Text()): true}
	for _, answer := range s.answers {
		for _, text := range []string{answer.Layout, answer.InUse} {
			if seen[text] {
				continue
			}
			seen[text] = true
			l, err := cluster.Parse(text)
			if err == nil && l.IsSigned(s.authority.Trust()) {
				layouts = append(layouts, l)
			}
		}
	}
	return layouts
}

// newestLayout returns the surveyed one, unless a warden has a later one from another copy of the folder.
// No cell is ever removed, so one that lacks a cell is stale, however often it was written.
func (s *Survey) newestLayout() *cluster.Layout {
	return slices.MaxFunc(append([]*cluster.Layout{s.layout}, s.otherLayouts()...), func(a, b *cluster.Layout) int {
		return cmp.Or(cmp.Compare(len(a.Cells), len(b.Cells)), cmp.Compare(a.Serial, b.Serial), bytes.Compare(a.Signature, b.Signature))
	})
}

func (s *Survey) highestSerial() uint64 {
	highest := s.layout.Serial
	for _, l := range s.otherLayouts() {
		highest = max(highest, l.Serial)
	}
	return highest
}

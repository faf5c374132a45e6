package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/tools/deploy"
	"ledgerline/internal/tools/planner"
)

var errOvertaken = errors.New("nothing was written, because the cluster has a layout that this folder lacks: `deploy --apply` catches up with it")

// clusterState is what a single step of `deploy` goes by.
type clusterState struct {
	// layout has the nodes where the cells have committed them, as far as that is known.
	layout *cluster.Layout
	// health is by cell, and nil for one that has no leader.
	health map[string]deploy.Health
	// survey is nil if no warden answers.
	survey *deploy.Survey
}

// stateOf asks the wardens. It gives the cells time to commit a step that was just copied to them, and to elect a leader if nodes are to move.
func stateOf(ctx context.Context, folder deploy.Folder, written *cluster.Layout, moving bool, out io.Writer) (*clusterState, error) {
	state := &clusterState{layout: written, health: map[string]deploy.Health{}}
	for began := time.Now(); ; time.Sleep(electionPatience / 30) {
		survey, err := folder.Survey(ctx, written)
		if err == nil {
			err = survey.CheckKeys(folder)
		}
		if err != nil {
			return nil, err
		}
		if survey.IsEmpty() {
			return state, nil
		}
		if survey.IsStale() {
			return nil, errOvertaken
		}
		settled := !slices.ContainsFunc(written.Cells, func(c cluster.Cell) bool { return survey.IsAhead(&c) || moving && survey.Health(&c) == nil })
		if settled || time.Since(began) > electionPatience {
			state.survey, state.layout = survey, survey.InForce(ctx, out)
			for _, c := range state.layout.Cells {
				state.health[c.Name] = survey.Health(&c)
			}
			return state, nil
		}
	}
}

// isSpent reports whether a machine has no nodes and is silent, although it is not new. Such is one that --watch has replaced.
func (s *clusterState) isSpent(machine string) bool {
	m, known := s.layout.Machine(machine)
	return known && !m.Awaited && s.survey != nil && !s.survey.Answers(machine) && m.Host != "" && planner.IsEmpty(s.layout, machine)
}

func (s *clusterState) isOff(machine string) bool {
	return s.isSpent(machine) || slices.ContainsFunc(s.layout.Cells, func(c cluster.Cell) bool { return s.health[c.Name] != nil && s.health[c.Name].IsOff(&c, machine) })
}

func (s *clusterState) checkAffordable(moves []planner.Move) error {
	for _, c := range s.layout.Cells {
		if !slices.ContainsFunc(moves, func(m planner.Move) bool { return m.Cell == c.Name }) {
			continue
		}
		if s.health[c.Name] == nil {
			return fmt.Errorf("nothing was written, because %s has no leader: `ledgerline status` says what to do", c.Name)
		}
		err := s.health[c.Name].CheckAffordable(&c, moves)
		if err != nil {
			return fmt.Errorf("nothing was written, since %w: try again when that has changed", err)
		}
		for _, m := range moves {
			if m.Cell == c.Name && m.To != m.From {
				err = cmp.Or(err, s.survey.CheckRelease(c.Name, m.To))
			}
		}
		if err != nil {
			return fmt.Errorf("nothing was written, because %w", err)
		}
		for _, m := range moves {
			if m.Cell == c.Name {
				err = cmp.Or(err, s.health[c.Name].CheckNotLastCopy(&c, moves, m))
			}
		}
		if err != nil {
			return fmt.Errorf("nothing was written, because %w: `deploy --apply` moves them in turn", err)
		}
	}
	return nil
}

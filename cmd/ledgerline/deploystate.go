package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/tools/deploy"
)

var errOvertaken = errors.New("nothing was written, because the cluster has a layout that this folder lacks: `deploy --apply` catches up with it")

// clusterState is what a single step of `deploy` goes by.
type clusterState struct {
	layout *cluster.Layout
	// health is by cell, and nil for one that has no leader.
	health map[string]deploy.Health
	// survey is nil if no warden answers.
	survey *deploy.Survey
}

// stateOf asks the wardens. If none answers, as none of the last release does, it asks a gateway, provided that nodes are to move.
func stateOf(ctx context.Context, folder deploy.Folder, running *cluster.Layout, moving bool) (*clusterState, error) {
	state := &clusterState{layout: running, health: map[string]deploy.Health{}}
	for began := time.Now(); ; time.Sleep(electionPatience / 30) {
		survey, err := folder.Survey(ctx, running)
		if err != nil {
			return nil, err
		}
		if survey.IsEmpty() && moving {
			return state, state.askGateway(ctx, folder)
		}
		state.survey = survey
		led := true
		for _, c := range running.Cells {
			if survey.Overtaken(running, &c) {
				return nil, errOvertaken
			}
			state.health[c.Name] = survey.Health(&c)
			led = led && state.health[c.Name] != nil
		}
		if led || !moving || time.Since(began) > electionPatience {
			return state, nil
		}
	}
}

func (s *clusterState) askGateway(ctx context.Context, folder deploy.Folder) error {
	status, err := statusOfFolder(ctx, folder)
	if err != nil {
		return fmt.Errorf("nothing was written, because nodes move only while a warden or a gateway says that the others are ready. "+
			"Keep %s, and start the wardens. The status failed: %w", folder, err)
	}
	for _, seen := range status.Cells {
		c := s.layout.Cell(seen.Name)
		if c != nil && !seen.Stale {
			s.health[c.Name] = healthIn(seen, c)
		}
	}
	return nil
}

func healthIn(status client.CellStatus, c *cluster.Cell) deploy.Health {
	health := deploy.Health{}
	for _, seen := range status.Nodes {
		n := c.Node(seen.ID)
		switch {
		// The incarnation shows whether the node's last move has happened.
		case n == nil, seen.Role == "down", seen.Incarnation < n.Identity(c.Name).Incarnation:
		case seen.Role == "rebuilding", seen.Flushing:
			health[seen.ID] = deploy.CatchingUp
		default:
			health[seen.ID] = deploy.Ready
		}
	}
	return health
}

// isSpent reports whether a machine has no nodes and is silent, although it is not new. Such is one that --watch has replaced.
func (s *clusterState) isSpent(machine string) bool {
	m, known := s.layout.Machine(machine)
	return known && !m.Awaited && s.survey != nil && !s.survey.Answers(machine) && m.Host != "" && s.layout.IsEmpty(machine)
}

func (s *clusterState) isOff(machine string) bool {
	return s.isSpent(machine) || slices.ContainsFunc(s.layout.Cells, func(c cluster.Cell) bool { return s.health[c.Name] != nil && s.health[c.Name].IsOff(&c, machine) })
}

func (s *clusterState) checkAffordable(moves []cluster.Move) error {
	for _, c := range s.layout.Cells {
		if !slices.ContainsFunc(moves, func(m cluster.Move) bool { return m.Cell == c.Name }) {
			continue
		}
		if s.health[c.Name] == nil {
			return fmt.Errorf("nothing was written, because %s has no leader: `ledgerline status` says what to do", c.Name)
		}
		err := s.health[c.Name].CheckAffordable(&c, moves)
		if err != nil {
			return fmt.Errorf("nothing was written, since %w: try again when that has changed", err)
		}
	}
	return nil
}

package warden

import (
	"errors"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// A node whose program, settings or series of keys have changed is outdated, and
// says so to the monitors. The wardens of a cell then take turns without talking to
// each other: all see the same view, and only the first outdated node in it restarts.
const (
	// turnTicks is how long a node must have been first. By then a warden that
	// acted on an earlier view has been seen to.
	turnTicks = int(time.Second / reportEvery)
	// reliefTicks is how long an active or the leader waits to be relieved. It
	// then restarts all the same, since the cell may have no standby for it.
	reliefTicks = 30 * turnTicks
)

var errOutdated = errors.New("it is its turn to restart with a new program, new settings or new keys")

// build is what a life starts with, and cannot change.
type build struct {
	program     program
	series      pki.Series
	ratedLoad   int
	rotateEvery time.Duration
	admitAfter  time.Duration
	memoryBytes int64
	directory   string
}

func (sv *supervisor) build(cfg *config) (e build, err error) {
	e.program, err = sv.program.read()
	if err != nil {
		return e, err
	}
	e.series = cfg.authority.Trust().Series
	switch sv.node.Kind {
	case node.Monitor:
		e.ratedLoad, e.rotateEvery = cfg.cell.RatedLoad, cfg.cell.RotateEvery
		e.admitAfter = cfg.cell.AdmitAfter
	case node.Executor:
		e.memoryBytes = int64(cfg.cell.ExecutorMemory)
	case node.Gateway:
		e.directory = strings.Join(cfg.directory, "\n")
	}
	return e, nil
}

// review notes whether the node is outdated, and restarts it if its turn has come.
func (sv *supervisor) review(view *wire.View) {
	wanted, err := sv.build(sv.group.config.Load())
	sv.mu.Lock()
	defer sv.mu.Unlock()
	s := &sv.state
	s.versions.installed = wanted.program
	if view != nil {
		s.versions.rules = meta.Rules(view.Rules)
	}
	// A node that runs is not ended for a program that could not take its place.
	fits := err == nil && wanted.program.check(s.versions.rules) == nil
	s.outdated = fits && s.pid != 0 && wanted != s.build
	if !s.outdated {
		sv.waited = 0
		return
	}
	wait, ok := turnOf(sv.node.ID, s.life, view)
	if sv.waited++; !ok {
		sv.waited = 0
	} else if sv.waited >= wait {
		s.renewed = s.life
		signal(sv.sentenced)
	}
}

// turnOf reports whether a life is the next to end, and how many ticks it must stay so.
func turnOf(id string, life uint64, view *wire.View) (ticks int, ok bool) {
	i := slices.IndexFunc(view.GetMembers(), func(m *wire.Member) bool { return m.Id == id })
	if i < 0 || view.Members[i].Process.GetLife() != life {
		return 0, false
	}
	if view.Members[i].Role == wire.Member_DOWN {
		return turnTicks, true // so that a bad program can be taken back
	}
	if !view.Whole() {
		return 0, false
	}
	for _, inOffice := range []bool{false, true} {
		for _, m := range view.Members {
			if !m.Process.GetOutdated() || inOffice != (m.Role == wire.Member_ACTIVE || m.Role == wire.Member_LEADER) {
				continue
			}
			if inOffice {
				return reliefTicks, m.Id == id
			}
			return turnTicks, m.Id == id
		}
	}
	return 0, false
}

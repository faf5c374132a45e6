package warden

import (
	"errors"
	"strconv"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

var errOutdated = errors.New("it is its turn to restart with a new program, new settings or new keys")

// build is what an instance starts with, and cannot change. A node whose build would
// now differ is outdated, says so to the monitors, and awaits its turn.
type build struct {
	program     program
	series      pki.Series
	ratedLoad   int
	rotateEvery time.Duration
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
	case node.Executor:
		// Only the setting counts, so that an executor's arrival restarts none of its neighbours.
		e.memoryBytes = int64(cfg.cell.ExecutorMemory)
	case node.Gateway:
		e.directory = strconv.Itoa(len(cfg.directory))
	}
	return e, nil
}

// review notes whether the node is outdated, and restarts it if its turn has come.
func (sv *supervisor) review(view *wire.View) {
	wanted, err := sv.build(sv.group.config.Load())
	sv.mu.Lock()
	defer sv.mu.Unlock()
	s := &sv.state
	if s.lacksPermit && s.pid != 0 && !sv.group.founding.past() {
		// The permit has come since. A cell that has not begun has no turns to wait for.
		s.renewed = s.instance
		signal(sv.newDirective)
	}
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
	wait, ok := turnOf(sv.node.ID, s.instance, view)
	if sv.waited++; !ok {
		sv.waited = 0
	} else if sv.waited >= wait {
		s.renewed = s.instance
		signal(sv.newDirective)
	}
}

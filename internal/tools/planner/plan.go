// Package planner decides where nodes run: it turns a cluster file, or the flags of "up", into a
// layout, and finds the moves from one layout to the next. No node links it.
package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/input"
	"ledgerline/internal/input/settings"
)

// Plan is the cluster file: what an operator asks for. Place turns it into a Layout.
type Plan struct {
	Shape
	// ExecutorMemory is as in cluster.Cell. If it is nil, a running cell keeps what it has.
	ExecutorMemory *input.Bytes `toml:"executor_memory"`
	// RatedLoad is each cell's. If 0, it follows from the cores that the cell gets.
	RatedLoad   int            `toml:"rated_load"`
	RotateEvery input.Duration `toml:"rotate_every"`
	// FirstPort is where each machine's ports begin.
	FirstPort int    `toml:"first_port"`
	Hosts     []Host `toml:"machines"`
}

// Host is a machine as the cluster file lists it.
type Host struct {
	// Address is the name or IP address by which the others reach it.
	Address string `toml:"host"`
	// Name follows from the address unless given. Nodes stay with the name.
	Name  string `toml:"name"`
	Cores int    `toml:"cores"`
	Site  string `toml:"site"`
	// Roles are the kinds of node, or the variants, that it may run. None means any.
	Roles []string `toml:"roles"`
	// Cells are the cells that it may serve. None means any.
	Cells []string `toml:"cells"`
	// Drain asks that its nodes move elsewhere.
	Drain bool `toml:"drain"`

	// off is set by Avoiding.
	off bool
}

// DefaultRatedLoad is each cell's operations a second, where so many cells share so many cores. Cores beyond 32
// a cell add nothing: most belong to standbys, and up to the rating nothing waits for the third seat.
func DefaultRatedLoad(cores, cells int) int {
	const perCore, mostCores = 4000, 32
	return min(perCore*cores/cells, perCore*mostCores)
}

// DefaultPlan has every setting that a cluster file, or the flags of "up", may leave out.
func DefaultPlan() *Plan {
	return &Plan{
		Shape:       Shape{Cells: 1, Gateways: 3, Standbys: 6, Variants: []string{"lsm", "btree", "isam", "pagelog"}},
		RotateEvery: input.Duration(24 * time.Hour), FirstPort: 7000,
	}
}

// ReadPlan reads and checks the cluster file of a new cluster.
func ReadPlan(path string) (*Plan, error) { return ReadPlanFor(path, nil) }

// ReadPlanFor is ReadPlan with hosts and sites spelt as in the cluster's layout, which is nil if it has none yet.
func ReadPlanFor(path string, running *cluster.Layout) (*Plan, error) {
	p := DefaultPlan()
	fields, err := settings.Read(path, p)
	switch {
	case err != nil:
	case len(fields.Undecoded()) > 0 && fields.Undecoded()[0][0] == "machines":
		err = fmt.Errorf("unknown field %s: check its spelling, and put the whole cluster's settings above the first [[machines]]", fields.Undecoded()[0])
	case len(fields.Undecoded()) > 0:
		err = fmt.Errorf("unknown field %s", fields.Undecoded()[0])
	default:
		err = p.complete(cmp.Or(running, new(cluster.Layout)))
	}
	if err != nil {
		return nil, fmt.Errorf("reading the cluster file %s: %w", path, err)
	}
	return p, nil
}

// complete names the machines, and checks what Layout.Check cannot.
func (p *Plan) complete(running *cluster.Layout) error {
	if len(p.Variants) == 0 || len(p.Hosts) == 0 {
		return errors.New("a cluster needs variants and machines")
	}
	if p.FirstPort < 1 || p.FirstPort > lastPort {
		return fmt.Errorf("first_port must be from 1 to %d", lastPort)
	}
	p.settleSites(running)
	isDeployed := make([]bool, len(p.Hosts))
	holders := map[string]int{}
	for i := range p.Hosts {
		h := &p.Hosts[i]
		typed := h.Address
		plainWords(h.Roles)
		plainWords(h.Cells)
		var err error
		isDeployed[i], err = h.settleHost(running)
		holder, isTaken := holders[hostKey(h.Address)]
		// Two that are deployed so already get a warning, since a refusal would end `--watch` and every other change.
		if err == nil && isTaken && !(isDeployed[i] && isDeployed[holder]) {
			err = fmt.Errorf("it needs a host of its own, and this is that of machine %d", holder+1)
		}
		err = cmp.Or(err, p.checkHost(h))
		if err != nil {
			return fmt.Errorf("machine %d (%s): %w", i+1, typed, err)
		}
		holders[hostKey(h.Address)] = i
	}
	return nil
}

func (p *Plan) checkHost(h *Host) error {
	switch {
	case h.Cores < 1:
		return errors.New("it needs a number of cores")
	case (h.Site == "") != (p.Hosts[0].Site == ""):
		return errors.New("either every machine names a site, or none does")
	}
	known := append([]string{string(node.Monitor), string(node.Gateway), string(node.Executor)}, p.Variants...)
	for _, role := range h.Roles {
		if !hasRole(known, role) {
			return fmt.Errorf("unknown role %q: the roles are %s", role, strings.Join(known, ", "))
		}
	}
	return nil
}

func nameFor(address string) string {
	name := strings.NewReplacer(".", "-", ":", "-").Replace(strings.ToLower(address))
	if !cluster.IsPlainName(name) {
		name = "host-" + name
	}
	return name
}

// takes reports whether the machine may run a node.
func (h *Host) takes(cell string, n *cluster.Node) bool {
	return !h.Drain && (len(h.Cells) == 0 || slices.Contains(h.Cells, cell)) &&
		(len(h.Roles) == 0 || hasRole(h.Roles, string(n.Kind)) || hasRole(h.Roles, n.Variant))
}

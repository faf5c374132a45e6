package cluster

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"regexp"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/input"
	"ledgerline/meta"
)

// A cell has from MinMonitors to MaxMonitors monitors.
const (
	MinMonitors = 3
	MaxMonitors = 5
)

const minExecutorMemory = input.Bytes(64 << 20)

// Names end up in paths and certificates.
var plainName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,62}$`)

// IsPlainName reports whether a machine, cell, node or variant may have a name.
func IsPlainName(name string) bool { return plainName.MatchString(name) }

// names is a set of distinct plain names.
type names map[string]bool

func (n names) add(name string) error {
	if !IsPlainName(name) {
		return fmt.Errorf("%q is not a name of lower-case letters, digits and hyphens", name)
	}
	if n[name] {
		return fmt.Errorf("the name %q is used twice", name)
	}
	n[name] = true
	return nil
}

// Check returns the first reason why the layout cannot run.
func (l *Layout) Check() error {
	machines, wardens, cells := names{}, names{}, names{}
	for _, m := range l.Machines {
		if err := errors.Join(machines.add(m.Name), wardens.add(m.Warden)); err != nil {
			return err
		}
	}
	if len(l.Cells) == 0 || len(l.Cells) > meta.MaxCells {
		return fmt.Errorf("a cluster has from 1 to %d cells", meta.MaxCells)
	}
	for _, c := range l.Cells {
		if err := cells.add(c.Name); err != nil {
			return err
		}
		if err := c.check(machines, maps.Clone(wardens)); err != nil {
			return fmt.Errorf("%s: %w", c.Name, err)
		}
	}
	return l.checkVariantNames()
}

func (c *Cell) check(machines, ids names) error {
	variants := names{}
	for _, n := range c.Nodes {
		if err := ids.add(n.ID); err != nil {
			return err
		}
		if err := n.check(machines); err != nil {
			return fmt.Errorf("%s: %w", n.ID, err)
		}
		if n.Kind == node.Executor {
			variants[n.Variant] = true
		}
	}
	switch described := c.Describe(); {
	case len(described.Monitors) < MinMonitors || len(described.Monitors) > MaxMonitors:
		return fmt.Errorf("a cell has from %d to %d monitors", MinMonitors, MaxMonitors)
	case len(described.Gateways) == 0:
		return errors.New("a cell needs a gateway")
	case len(variants) < wire.SeatCount:
		return fmt.Errorf("a cell needs executors of %d different variants", wire.SeatCount)
	case c.RatedLoad <= 0:
		return errors.New("the rated load must be positive")
	case c.ExecutorMemory != 0 && c.ExecutorMemory < minExecutorMemory:
		return fmt.Errorf("an executor needs at least %v of memory", minExecutorMemory)
	case c.RotateEvery < 0:
		return errors.New("the time between rotations cannot be negative")
	}
	return nil
}

func (n *Node) check(machines names) error {
	metrics, _ := netip.ParseAddrPort(n.Metrics)
	switch {
	case n.Kind != node.Monitor && n.Kind != node.Gateway && n.Kind != node.Executor:
		return fmt.Errorf("unknown kind %q", n.Kind)
	case !machines[n.Machine]:
		return fmt.Errorf("unknown machine %q", n.Machine)
	case (n.Kind == node.Executor) != IsPlainName(n.Variant):
		return errors.New("executors, and only they, name a variant")
	case (n.Kind == node.Gateway) != (n.Clients != ""):
		return errors.New("gateways, and only they, have an address for clients")
	case n.Links == "":
		return errors.New("it has no address for links")
	case !metrics.Addr().IsLoopback():
		return errors.New("the address for metrics must be a loopback IP address and a port")
	}
	return nil
}

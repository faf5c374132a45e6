package planner

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
)

// Warnings says which single losses, of a machine or of a site, would cost a
// cell more than one monitor and one seat.
func Warnings(l *cluster.Layout) (warnings []string) {
	warnings = sharedHosts(l)
	for i := range l.Cells {
		c := &l.Cells[i]
		warnings = append(warnings, lossWarnings(c, "machine", func(n cluster.Node) string { return n.Machine })...)
		warnings = append(warnings, sharedMachines(c)...)
		if l.Machines[0].Site != "" {
			warnings = append(warnings, lossWarnings(c, "site", func(n cluster.Node) string { return siteOf(l, n.Machine) })...)
		}
	}
	return warnings
}

// sharedHosts warns of machines that were deployed with two spellings of one host.
func sharedHosts(l *cluster.Layout) (warnings []string) {
	holders := map[string]string{}
	for _, m := range l.Machines {
		key := hostKey(l.HostOf(m))
		if holders[key] != "" && key != "" {
			warnings = append(warnings, fmt.Sprintf("%s and %s have one host, whose loss would take both: give one of them another", holders[key], m.Name))
		}
		holders[key] = m.Name
	}
	return warnings
}

// Advice is for a cell that has yet to start, since it keeps its number of monitors. It is empty if there is none.
func Advice(c *cluster.Cell) string {
	if len(c.Describe().Monitors) > cluster.MinMonitors {
		return ""
	}
	return c.Name + " gets three monitors, so while one is away, a reboot of another's machine needs `ledgerline admit`, and the loss of its disk " +
		"`ledgerline recover`. Four machines or more (five, in three sites) would need neither, but must be listed before the cell first starts"
}

// lossWarnings considers the loss of each place, be it a machine or a site.
func lossWarnings(c *cluster.Cell, noun string, placeOf func(cluster.Node) string) (warnings []string) {
	places := map[string]bool{}
	for _, n := range c.Nodes {
		places[placeOf(n)] = true
	}
	for _, place := range slices.Sorted(maps.Keys(places)) {
		left, variants := map[node.Kind]int{}, map[string]bool{}
		for _, n := range c.Nodes {
			if placeOf(n) != place {
				if left[n.Kind]++; n.Kind == node.Executor {
					variants[n.Variant] = true
				}
			}
		}
		monitors := len(c.Describe().Monitors)
		lostMonitors := monitors - left[node.Monitor]
		var harm string
		switch {
		case lostMonitors > minority(monitors):
			harm = "stops: the other monitors are no majority"
		case left[node.Gateway] == 0:
			harm = "stops: it holds every gateway"
		case len(variants) < 2:
			harm = "stops: fewer than two variants have a copy elsewhere"
		case lostMonitors > 1 && noun == "machine":
			harm = "may lose writes: it holds two monitors, which one disk could roll back together"
		case len(variants) < 3:
			harm = "votes only two ways: it holds every copy of a variant"
		default:
			continue
		}
		warnings = append(warnings, fmt.Sprintf("without %s %s, %s %s", noun, place, c.Name, harm))
	}
	return warnings
}

// sharedMachines warns of machines that could come to hold two seats.
func sharedMachines(c *cluster.Cell) []string {
	variantOn, shared := map[string]string{}, map[string]bool{}
	for _, n := range c.Nodes {
		if n.Kind != node.Executor {
			continue
		}
		if other, ok := variantOn[n.Machine]; ok && other != n.Variant {
			shared[n.Machine] = true
		}
		variantOn[n.Machine] = n.Variant
	}
	if len(shared) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("after an ejection, two seats of %s may share a machine for a while (%s): giving each variant two machines of its own would prevent it",
		c.Name, strings.Join(slices.Sorted(maps.Keys(shared)), ", "))}
}

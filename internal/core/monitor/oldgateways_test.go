package monitor_test

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

func TestAGatewayThatLacksTheRulesIsToldNothingAndOrdersNothing(t *testing.T) {
	for last, isServed := range map[meta.Rules]bool{meta.NewestRules - 1: false, meta.NewestRules: true} {
		c := newCell(t)
		leader := c.monitor(c.view.Leader)
		old := *gateway
		old.LastRules = last
		c.view = nil
		leader.Link(&old, true)
		leader.Receive(spare, &wire.Message{Body: &wire.Message_Processes{Processes: new(wire.Processes)}})
		bundle := &wire.Bundle{Gateway: gateway.ID, Id: 1, Urgent: true, Count: 1, Cost: 1}
		leader.Receive(&old, &wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
		c.run(node.Tenth)
		if isTold := c.view != nil; isTold != isServed || (len(c.refusals) == 0) != isServed {
			t.Errorf("with rules %d: it has a view: %v, and the refusals %v", last, isTold, c.refusals)
		}
		alarms := c.toSpare[len(c.toSpare)-1].GetView().GetAlarms()
		if slices.ContainsFunc(alarms, func(a string) bool { return strings.HasPrefix(a, "g1 needs another release") }) == isServed {
			t.Errorf("with rules %d, the alarms are %q", last, alarms)
		}
	}
}

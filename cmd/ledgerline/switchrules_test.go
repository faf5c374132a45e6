package main

import (
	"strings"
	"testing"

	"ledgerline/client"
	"ledgerline/meta"
)

func TestOnlyTheLastSwitchIsSaidToFinishTheUpgrade(t *testing.T) {
	for rules := meta.NewestRules - 2; rules < meta.NewestRules; rules++ {
		line := describeVersions(client.CellStatus{Rules: rules, AttestedRules: rules + 1})
		if strings.Contains(line, "finishes") != (rules+1 == meta.NewestRules) {
			t.Error(line)
		}
	}
}

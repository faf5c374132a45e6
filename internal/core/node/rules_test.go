package node

import (
	"errors"
	"strings"
	"testing"

	"ledgerline/meta"
)

func TestEachRefusalOfOlderRulesNamesTheNextStep(t *testing.T) {
	for rules, step := range map[meta.Rules]string{
		1:           "`ledgerline export`",
		3:           "`ledgerline export`",
		meta.Rules4: "release 0.4.0, and run `ledgerline switch-rules 5`; then run it with release 0.6.0",
		meta.Rules5: "release 0.6.0, and run that release's `ledgerline switch-rules 7`",
		meta.Rules6: "release 0.6.0, and run that release's `ledgerline switch-rules 7`; then run it with release 0.7.0",
		meta.Rules7: "no longer has: run it with release 0.7.0, and run that release's `ledgerline switch-rules 8` first",
	} {
		err := CheckRules(rules)
		if !errors.Is(err, ErrForeign) || !strings.Contains(err.Error(), step) {
			t.Errorf("rules %d give %v", rules, err)
		}
	}
}

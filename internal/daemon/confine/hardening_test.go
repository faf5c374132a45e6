package confine

import (
	"slices"
	"testing"
)

func TestOnlyWhatAnOrdinaryUserLacksIsNoAlarm(t *testing.T) {
	alarming := []string{fileRules, portRules, callRations, "a later release's measure", noCapabilities, limits, callFilter}
	plain := []string{sharesNotAsked, sharesNotKnown, ownRoot, ownUser}
	needed, further := Classify(slices.Concat(plain, alarming, plain))
	if !slices.Equal(needed, alarming) || !slices.Equal(further, plain) {
		t.Errorf("%q raise an alarm, and %q do not", needed, further)
	}
}

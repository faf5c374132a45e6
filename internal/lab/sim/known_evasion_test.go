//go:build known

package sim

import "testing"

func TestALiarThatBreaksLinksAndHidesTimersLosesItsSeatInTime(t *testing.T) {
	_, err := RunEvasions(lingeringLiar, nil)
	if err != nil {
		t.Error(err)
	}
}

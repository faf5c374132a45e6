//go:build known

package numbering

import (
	"testing"
	"time"
)

// A cluster is imported and backed up, and runs at its rated load for an hour more. The clock that imports that backup is 50 minutes slow.
func TestASlowClockDrawsNoNumberAgain(t *testing.T) {
	base := leap(100, monday.Add(-day), monday)
	drawn := base + drawnIn(time.Hour)
	next := leap(base, monday, monday.Add(10*time.Minute))
	if next <= drawn {
		t.Errorf("%d numbers are drawn again", drawn-next)
	}
}

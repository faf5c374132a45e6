package gateway

import "testing"

type closings int

func (c *closings) Close() error {
	*c++
	return nil
}

func TestAHandshakePushesOutOnlyTheOldestOfItsKind(t *testing.T) {
	var all handshakes
	var honest, silent, stalled closings
	spoken := all.begin(&honest)
	spoken.answer()
	for range 3 * maxHandshakes {
		all.begin(&silent)
	}
	if honest != 0 || silent != 2*maxHandshakes {
		t.Errorf("silent callers pushed out %d honest ones, and %d of their own", honest, silent)
	}
	spoken.end()
	for range 3 * maxHandshakes {
		all.begin(&stalled).answer()
	}
	if honest != 0 || stalled != 2*maxHandshakes {
		t.Errorf("callers that stalled pushed out %d that had finished, and %d of their own", honest, stalled)
	}
}

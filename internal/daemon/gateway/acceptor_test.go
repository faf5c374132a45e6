package gateway

import (
	"net"
	"testing"
	"testing/synctest"
)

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

// talker is a caller who always has more to say.
type talker struct{ net.Conn }

func (talker) Read(p []byte) (int, error) { return len(p), nil }

func TestLongProofsAreWorkedOnOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := handshakes{turn: make(chan struct{}, 1)}
		prove := func(bytes int) (*handshake, chan error) {
			h, read := all.begin(new(closings)), make(chan error, 1)
			h.answer()
			go func() {
				_, err := h.read(talker{}, make([]byte, bytes))
				read <- err
			}()
			synctest.Wait()
			return h, read
		}
		first, firstRead := prove(shortProofBytes + 1)
		_, secondRead := prove(shortProofBytes + 1)
		_, thirdRead := prove(shortProofBytes + 1)
		_, shortRead := prove(shortProofBytes)
		if len(firstRead) != 1 || len(secondRead) != 0 || len(shortRead) != 1 {
			t.Fatalf("%d long proofs and %d short ones are being worked on", len(firstRead)+len(secondRead), len(shortRead))
		}
		first.end()
		if err := <-secondRead; err != nil {
			t.Errorf("the next in turn got %v", err)
		}
		for range maxHandshakes {
			all.begin(new(closings)).answer()
		}
		if <-thirdRead == nil {
			t.Error("one that was pushed out is worked on")
		}
	})
}

package meta_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"ledgerline/meta"
)

func TestARefusalKeepsItsCauseAndItsWait(t *testing.T) {
	sent := meta.Refusal{Cause: meta.DisksFull, Wait: 1500 * time.Millisecond}
	got, found := meta.RefusalIn(sent.Reply())
	if !found || got != sent || !errors.Is(got, meta.Overloaded) || !strings.Contains(got.Error(), "short of space") {
		t.Errorf("%v came back as %v", sent, got)
	}
	for _, reply := range [][]byte{nil, meta.Overloaded.Reply(), sent.Reply()[:3], {byte(meta.OK), 1, 1}} {
		if got, found := meta.RefusalIn(reply); found {
			t.Errorf("%v was read as %v", reply, got)
		}
	}
}

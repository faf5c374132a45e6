//go:build known

package intake

import (
	"testing"

	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// journal/bugs/J76-replies-that-turn-large.md explains this.
func TestRepliesThatSuddenlyTurnLargeStillFitASeatsLink(t *testing.T) {
	s, admin := newStalled(), NewAccount("admin", true, AdminQuota)
	for range 3 {
		who := s.connect(meta.Caller{}, admin)
		who.noteReply(100)
		for range connectionBulky {
			who.Submit(voter.Request{Op: meta.OpList, Call: []byte("call"), To: s})
		}
	}
	s.Flush()
	asked := 0
	for _, bundle := range s.env.bundles {
		asked += int(bundle.Count) * meta.MaxReplyBytes
	}
	if asked > GatewayBulky*pageBytes {
		t.Errorf("the replies on their way can hold %d MiB", asked>>20)
	}
}

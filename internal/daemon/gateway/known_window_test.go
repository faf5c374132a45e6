//go:build known

package gateway

import (
	"testing"

	"google.golang.org/grpc/credentials"

	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// journal/bugs/J76-replies-that-turn-large.md explains this.
func TestRepliesThatSuddenlyTurnLargeStillFitASeatsLink(t *testing.T) {
	s, admin := newStalled(), newAccount("admin", adminQuota)
	for range 3 {
		who := newIdentity(s.gateway, meta.Caller{}, credentials.TLSInfo{}, admin)
		who.noteReply(100)
		for range connectionBulky {
			s.submit(who, voter.Request{Op: meta.OpList, Call: []byte("call"), To: s})
		}
	}
	s.Flush()
	asked := 0
	for _, bundle := range s.env.bundles {
		asked += int(bundle.Count) * meta.MaxReplyBytes
	}
	if asked > gatewayBulky*pageBytes {
		t.Errorf("the replies on their way can hold %d MiB", asked>>20)
	}
}

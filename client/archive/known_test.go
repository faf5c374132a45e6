//go:build known

package archive

import (
	"fmt"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAUsersFalseLocatorCountsAsNoLoss(t *testing.T) {
	r := newRig(t)
	must(r.session.Mkdir(t.Context(), "/open", 0o777))
	r.become(gatewaytest.User)
	file := must(r.session.Create(t.Context(), "/open/hers", 0o600, client.Content{}))
	cluster := r.client.Cluster()
	forged := fmt.Sprintf("%x/00/%d-%d-AAAAAAAAAAAAAAAA", cluster[:8], file.Inode, file.Version)
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpSetAttr, At: file.Inode, Set: meta.SetContent, Size: 1, Digest: meta.Digest{1}, Value: forged}))
	r.become(gatewaytest.Admin)
	if found, _, _ := r.verify(Verification{}, "/"); found != nil {
		t.Errorf("nothing was lost, but verify finds %q", found)
	}
}

//go:build known

package archive

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAKillDuringAReplacementLocksNoPartialFile(t *testing.T) {
	r := newRig(t)
	r.shell("echo draft > old; echo deed > f")
	r.makeVault(time.Hour)
	r.put("old", "/vault/f")
	victim := r.client
	kill := sync.OnceFunc(func() { go victim.Close() })
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if renames(calls) {
			kill()
			return gatewaytest.Overloaded
		}
		return gatewaytest.Answered
	})
	_, _ = Put(t.Context(), &Deposit{Session: r.session, Store: r.store}, r.local("f"), "/vault/f", r) // it is killed
	r.become(gatewaytest.Admin)
	if left := r.find("/vault", Query{}, "name", PartialPrefix+"*", "size", "+0"); left != nil {
		t.Errorf("a whole file is kept under its partial name: %q", left)
	}
}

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

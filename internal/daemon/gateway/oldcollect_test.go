package gateway_test

import (
	"testing"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestOnlyAnOldCollectionIsRefusedItsWalk(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	store := meta.Request{Op: meta.OpGetXattr, Name: meta.StoreXattr}
	stat, statAsRoot := meta.Request{Op: meta.OpStat}, meta.Request{Op: meta.OpStat, As: new(meta.User)}
	list, listAsRoot := meta.Request{Op: meta.OpList}, meta.Request{Op: meta.OpList, As: new(meta.User)}
	inode := meta.Request{Op: meta.OpStat, At: 100}
	for who, c := range map[string]struct {
		protocol string
		requests []meta.Request
		refused  int
	}{
		"the collect of 0.4.0":             {api.BareProtocol, []meta.Request{store, statAsRoot, store, stat, list}, 1},
		"one that has lost its connection": {api.BareProtocol, []meta.Request{inode, inode, list}, 1},
		"a program of 0.4.0":               {api.BareProtocol, []meta.Request{inode, stat, list, inode, list}, 0},
		"the collect of 0.5.0":             {api.ExplainingProtocol, []meta.Request{store, statAsRoot, store, stat, list}, 0},
		"a shared mount of 0.4.0":          {api.BareProtocol, []meta.Request{store, statAsRoot, listAsRoot}, 0},
		"another mount of 0.4.0":           {api.BareProtocol, []meta.Request{store, stat, statAsRoot, list}, 0},
	} {
		conn := must(tryProtocol(t, cell, cell.Credentials(gatewaytest.Admin), c.protocol))
		for _, request := range c.requests {
			conn.send(request, 1)
		}
		if refused := conn.collect()[meta.Invalid]; refused != c.refused {
			t.Errorf("%s had %d requests refused, not %d", who, refused, c.refused)
		}
	}
}

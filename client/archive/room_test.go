package archive

import (
	"strings"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestARemovedLinkIsChargedForItsRecord(t *testing.T) {
	const target = 4000
	r := newRig(t)
	r.become(gatewaytest.User)
	r.send(meta.Request{Op: meta.OpSymlink, Path: "s", Value: strings.Repeat("x", target)})
	before := must(r.client.Gauges(t.Context(), 0)).Used
	r.send(meta.Request{Op: meta.OpLink, Path: "s", ToPath: "link"})
	r.send(meta.Request{Op: meta.OpUnlink, Path: "link"})
	if charged := must(r.client.Gauges(t.Context(), 0)).Used - before; charged < target {
		t.Errorf("a record of over %d bytes is charged only %d", target, charged)
	}
}

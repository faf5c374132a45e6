package link

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/pki"
)

func TestOnlyTheTwinThatAnswersAtTheAddressGetsALink(t *testing.T) {
	c := newCell(t)
	old := c.issue("e1", node.Executor, 1)
	clone := must(c.authority.Marking("another start").Remark(old))
	var resident atomic.Pointer[pki.Credentials]
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		for {
			raw, err := listener.Accept()
			if err != nil {
				return
			}
			if shown := resident.Load(); shown != nil {
				tls.Server(raw, shown.KnockConfig("m1")).Handshake()
			}
			raw.Close()
		}
	}()
	nodes := slices.Clone(c.nodes)
	nodes[1].HostPort = listener.Addr().String()
	c.monitor.Update(nodes)
	isGreeted := func(caller *pki.Credentials) bool {
		raw := c.dial(caller, Versions())
		defer raw.Close()
		_, err := io.ReadFull(raw, make([]byte, 1))
		return err == nil
	}
	expect := func(when string, welcome, refused *pki.Credentials) {
		t.Helper()
		if !isGreeted(welcome) {
			t.Errorf("%s, the resident got no link", when)
		}
		if isGreeted(refused) {
			t.Errorf("%s, its twin got a link", when)
		}
	}
	resident.Store(old)
	expect("at first", old, clone)
	resident.Store(clone)
	expect("after the replacement", clone, old)
	resident.Store(nil)
	expect("with the address cut off", clone, old)
	resident.Store(old)
	expect("with the old machine back at the address", old, clone)
}

package link

import (
	"io"
	"net"
	"slices"
	"testing"

	"ledgerline/internal/core/node"
)

func TestLinksFollowAMove(t *testing.T) {
	c := newCell(t)
	executor := c.executor("e1")
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	nodes := slices.Clone(c.nodes)
	nodes[0].HostPort, nodes[0].Incarnation = listener.Addr().String(), 5
	c.start(c.issue("m1", node.Monitor, 5), listener, nodes)
	executor.Update(nodes[:1])
	executor.until(func() bool { return executor.up["m1"] != nil && executor.up["m1"].Incarnation == 5 })
}

func TestWhatALayoutLeavesBehindIsRefused(t *testing.T) {
	c := newCell(t)
	c.monitor.Update([]Address{c.nodes[0], {ID: "e1", Kind: node.Executor, Incarnation: 5}, {ID: "e3", Kind: node.Executor}})
	for _, id := range []string{"e1", "e2"} {
		left := c.dial(c.issue(id, node.Executor, 1), Versions())
		io.Copy(io.Discard, left)
		if c.monitor.peer(id).newest != nil {
			t.Errorf("%s was accepted", id)
		}
	}
	c.executor("e3")
}

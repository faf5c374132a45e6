package link

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/pki/pkitest"
)

func TestEachPassHasItsOwnRation(t *testing.T) {
	c := newCell(t)
	nodes := slices.Clone(c.nodes)
	nodes[1].Pass, nodes[2].Pass = "one", "two"
	c.monitor.Update(nodes)
	// The flooder e2 has used up all that it can reach, for good.
	c.monitor.peer("e2").ration.SetBurst(0)
	c.monitor.strangers.SetBurst(0)

	config := c.issue("e2", node.Executor, 1).NodeConfig("cell-0", func(pki.Node) error { return nil })
	for _, config.ServerName = range []string{"e2.two", "e1.two", "e1", "e3.one", ""} {
		if conn, err := tls.Dial("tcp", nodes[0].HostPort, config.Clone()); err == nil {
			conn.Close()
			t.Errorf("%q was granted a handshake", config.ServerName)
		}
	}
	honest := c.start(c.issue("e1", node.Executor, 1), nil, []Address{{ID: "m1", Kind: node.Monitor, HostPort: nodes[0].HostPort, Pass: "one"}})
	honest.until(func() bool { return honest.up["m1"] != nil })
}

func TestIdleCallersPushOutNoLink(t *testing.T) {
	c := newCell(t)
	linked := c.executor("e1")
	for range maxCallers + 1 {
		defer must(net.Dial("tcp", c.nodes[0].HostPort)).Close()
	}
	c.executor("e2")
	linked.Send("m1", replies(1, 1))
	if c.monitor.until(func() bool { return len(c.monitor.got["e1"])+len(c.monitor.downs) > 0 }); len(c.monitor.downs) > 0 {
		t.Errorf("a link went down: %v", c.monitor.downs)
	}
}

func TestALongHelloIsNotRead(t *testing.T) {
	c := newCell(t)
	config := c.issue("e1", node.Executor, 1).NodeConfig("cell-0", func(pki.Node) error { return nil })
	config.NextProtos = slices.Repeat([]string{"padding"}, maxHelloBytes/len("padding"))
	if conn, err := tls.Dial("tcp", c.nodes[0].HostPort, config); err == nil {
		conn.Close()
		t.Error("it was granted a handshake")
	}
}

// The chain is a peer's own, and would be accepted but for the padding in its last certificate.
func TestALongHandshakeIsNotRead(t *testing.T) {
	c := newCell(t)
	for padding, accepted := range map[int]bool{0: true, 100_000: false} {
		config := c.issue("e1", node.Executor, 1).NodeConfig("cell-0", func(pki.Node) error { return nil })
		shown := &config.Certificates[0]
		shown.Certificate = append(shown.Certificate, pkitest.PaddedAuthority(padding))
		conn := tls.Client(must(net.Dial("tcp", c.nodes[0].HostPort)), config)
		defer conn.Close()
		if _, err := greet(conn); (err == nil) != accepted {
			t.Errorf("with %d bytes of padding: %v", padding, err)
		}
	}
}

func TestASilentCallerIsDropped(t *testing.T) {
	t.Parallel()
	silent := must(net.Dial("tcp", newCell(t).nodes[0].HostPort))
	defer silent.Close()
	silent.SetDeadline(time.Now().Add(patience))
	if _, err := io.Copy(io.Discard, silent); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("it is still connected")
	}
}

// FuzzPass demands that only a peer's exact pass reach its ration.
func FuzzPass(f *testing.F) {
	for _, serverName := range []string{"e1.one", "e1.one.", "e1.", "e2.", "e2.one", ".", ""} {
		f.Add(serverName)
	}
	m := &Mesh{strangers: newRation(), peers: map[string]*peer{"e1": newPeer(Address{ID: "e1", Pass: "one"}), "e2": newPeer(Address{ID: "e2"})}}
	f.Fuzz(func(t *testing.T, serverName string) {
		want := m.strangers
		if serverName == "e1.one" {
			want = m.peers["e1"].ration
		}
		if m.rationFor(serverName) != want {
			t.Errorf("%q was given the wrong ration", serverName)
		}
	})
}

package test

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// countConnections returns a configuration that reaches each gateway through a relay, which counts the connections.
func (r *rig) countConnections() (*client.Config, *atomic.Int64) {
	made, config := new(atomic.Int64), *r.config
	relayed := client.CellConfig{Name: config.Cells[0].Name}
	for _, gateway := range config.Cells[0].Gateways {
		relay, err := net.Listen("tcp", "127.0.0.1:0")
		r.must(err)
		r.Cleanup(func() { relay.Close() })
		relayed.Gateways = append(relayed.Gateways, relay.Addr().String())
		go func() {
			for near, err := relay.Accept(); err == nil; near, err = relay.Accept() {
				made.Add(1)
				go passBetween(near, gateway)
			}
		}()
	}
	config.Cells = []client.CellConfig{relayed}
	return &config, made
}

func passBetween(near net.Conn, address string) {
	defer near.Close()
	far, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(far, near)
		far.Close()
	}()
	_, _ = io.Copy(near, far)
}

// A busy machine can stretch the stall until each client tries its third gateway, so that much is allowed.
// client.TestAStallOfTheCellMakesNoConnectionAndRepeatsNoCall has an exact clock, and allows none.
func TestAStallBecomesNoStorm(t *testing.T) {
	r := start(t, setup{})
	config, made := r.countConnections()
	var sessions []*client.Session
	for i := range form(30, 1000) {
		c, err := client.Dial(r.patiently(), config, client.Options{Gateway: i, Patience: patience})
		r.must(err)
		t.Cleanup(c.Close)
		s, err := c.OpenSession(r.patiently(), 20*time.Second)
		r.must(err)
		sessions = append(sessions, s)
	}
	clients := int64(len(sessions))
	status := r.await("a spare connection for each client", func(cell.Status) bool { return made.Load() >= 2*clients })
	before := made.Load()

	var pauses []int
	for _, n := range status.Nodes {
		if n.Kind == "monitor" {
			pauses = append(pauses, r.inject(cell.On(cell.Pause, n.ID).Lasting(untilHealed)))
		}
	}
	var answered sync.WaitGroup
	for _, s := range sessions {
		answered.Add(1)
		s.Go(&meta.Request{Op: meta.OpKeepAlive}, func(_ *meta.Reply, err error) {
			defer answered.Done()
			if err != nil {
				t.Errorf("a keepalive gave %v", err)
			}
		})
	}
	time.Sleep(3 * time.Second)
	r.heal(pauses...)
	answered.Wait()
	more := made.Load() - before
	t.Logf("%d clients opened %d connections", clients, more)
	if more > clients {
		t.Error("that is a storm")
	}
}

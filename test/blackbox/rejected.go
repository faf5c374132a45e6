package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
)

// These scenarios try what a gateway must turn away.

// sendJunk sends bad requests, and bad frames that begin with a good request. Only a control may leave a trace.
func (n *nemesis) sendJunk() {
	w := n.load.users.owner.newWorker(n.Rand)
	defer w.retire()
	_, dir := w.make("Mkdir", w.root, "junk")
	item := func(name string) []byte {
		return append(binary.AppendUvarint(nil, 1), withLength(encodeRequest("Mkdir", &api.MkdirRequest{At: dir, Path: name}))...)
	}
	tails := map[string][]byte{
		"cut":     item("cut")[:5],
		"endless": bytes.Repeat([]byte{0xff}, 20),
		"crowded": bytes.Repeat(item("crowded"), 4096),
		"large":   append([]byte{2}, withLength(make([]byte, 256<<10))...),
	}
	requests := []*api.MkdirRequest{
		{At: dir, Path: "a\x00b"},
		{At: dir, Path: strings.Repeat("x", 256)},
		{At: dir, Path: strings.Repeat("./", 4096) + "x"},
		{At: dir, Path: "mode", Mode: proto.Uint32(0o10000)},
	}
	var controls []string
	for _, g := range w.gateways {
		for by := range routes {
			for _, in := range requests {
				outcome, code := w.send(g, by, promptly, "Mkdir", in, new(api.Attr))
				n.expect(outcome == refused || code == "INVALID" || code == "NAME_TOO_LONG", "malformed", "%s answers %s to a %s Mkdir of %.20q", g.address, code, by, in.Path)
			}
			if by == unary {
				continue
			}
			for how, tail := range tails {
				replied, ended := w.sendFrame(g, by, append(item(freshName(how)), tail...))
				n.expect(!replied && ended, "malformed", "%s got a %s frame that is %s: replied is %t, and ended is %t", g.address, by, how, replied, ended)
			}
			controls = append(controls, freshName("control"))
			replied, _ := w.sendFrame(g, by, item(controls[len(controls)-1]))
			n.expect(replied, "set-up", "%s does not answer a sound %s frame", g.address, by)
		}
	}
	for _, e := range w.list(dir, 0) {
		n.expect(slices.Contains(controls, e.Name), "malformed", "bad input made %q", e.Name)
	}
}

// sendFrame sends one frame on a pipeline of its own, and says whether a reply came, or else whether the gateway ended it.
func (c *client) sendFrame(g *gateway, by route, items []byte) (replied, ended bool) {
	ctx, cancel := context.WithTimeout(context.Background(), promptly)
	defer cancel()
	f, err := g.connect(ctx, by)
	if err != nil {
		return false, false
	}
	f.send(items) // the gateway may hang up before it has read it all
	for {
		reply, err := f.receive()
		if err != nil || len(reply) > 0 {
			return err == nil, err != nil && ctx.Err() == nil
		}
	}
}

// outliveACertificate lets one expire beside its successor, which must inherit its session.
func (n *nemesis) outliveACertificate() {
	const life = 10 * time.Second
	name := freshName("ida")
	issue := func(flags ...string) (*client, error) {
		words := []string{n.cell.bin, "cert", "issue", name, "--dir", n.cell.dir, "--out", n.cell.beside(name), "--uid", "1005", "--gid", "1005"}
		if err := run(append(words, flags...)...); err != nil {
			return nil, err
		}
		return dial(n.cell.beside(name, "client.toml"), n.record)
	}
	old, err := issue("--valid-for", life.String())
	if n.must(err); err != nil {
		return
	}
	expired := now() + life + time.Second
	session := new(api.OpenSessionReply)
	_, code := old.send(old.pick(), unary, promptly, "OpenSession", &api.OpenSessionRequest{TtlMs: millis(time.Minute)}, session)
	renewed, err := issue()
	if n.must(err); err != nil || !n.expect(code == "OK", "set-up", "a new certificate gets %s", code) {
		return
	}
	keep := &api.SessionRequest{Session: session.Session}
	knock := func(then func(g *gateway, outcome outcome, code string)) {
		for _, g := range old.gateways {
			for by := range routes {
				outcome, code := old.send(g, by, time.Second, "KeepAlive", keep, new(emptypb.Empty))
				then(g, outcome, code)
			}
		}
	}
	knock(func(*gateway, outcome, string) {}) // so that it has connections when it expires
	time.Sleep(expired - now())
	for range 2 {
		knock(func(g *gateway, outcome outcome, code string) {
			n.expect(outcome != answered, "expired", "%s answers %s to an expired certificate", g.address, code)
		})
	}
	r := renewed.call("KeepAlive", keep, new(emptypb.Empty))
	n.expect(r.ok(), "expired", "a renewed certificate keeps its session alive: %v", r)
	for _, g := range slices.Concat(old.gateways, renewed.gateways) {
		g.hangUp()
	}
}

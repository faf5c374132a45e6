package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"path/filepath"
	"reflect"
	"testing"

	"ledgerline/meta"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestIdentitiesSurviveTheirFiles(t *testing.T) {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	caller := meta.Caller{Name: "ada &admin=true/é", User: meta.User{UID: 1<<32 - 1, GID: 7, Groups: []uint32{4, 27}}}
	executor := Node{Cell: "cell-0", ID: "e7", Kind: "executor", Variant: "btree", Incarnation: 3}
	err := errors.Join(
		must(must(OpenAuthority(in("authority"))).IssueClient(caller)).WriteApart(in("a"), in("c"), in("k")),
		must(must(OpenAuthority(in("authority"))).IssueNode(executor)).Write(in("e7")))
	if err != nil {
		t.Fatal(err)
	}
	client, node := must(ReadCredentials(in("a"), in("c"), in("k"))), must(ReadCredentials(in("e7")))
	if got := must(CallerOf(client.Certificate)); !reflect.DeepEqual(got, caller) {
		t.Errorf("the caller became %+v", got)
	}
	if got := must(NodeOf(node.Certificate)); got != executor {
		t.Errorf("the node became %+v", got)
	}
	if !client.Trust.SameCluster(node.Trust) {
		t.Error("opening the authority again made a new one")
	}
	if _, err := ReadCredentials(in("a"), in("a"), in("k")); err == nil {
		t.Error("a key was accepted with another's certificate")
	}
}

func TestRolesDecideWhoMayConnect(t *testing.T) {
	ours, theirs := must(NewAuthority()), must(NewAuthority())
	issue := func(a *Authority, cell, kind string) *Credentials {
		c := must(a.IssueNode(Node{Cell: cell, ID: "n1", Kind: kind, Incarnation: 1}, "127.0.0.1"))
		c.Trust = ours.Trust()
		return c
	}
	anyNode := func(c *Credentials) *tls.Config { return c.NodeConfig("cell-0", func(Node) error { return nil }) }
	gateway, executor := issue(ours, "cell-0", "gateway"), issue(ours, "cell-0", "executor")
	client, forged := must(ours.IssueClient(meta.Caller{Name: "ada"})), must(theirs.IssueClient(meta.Caller{Name: "ada"}))
	forged.Trust = client.Trust
	anonymous := client.ClientConfig("cell-0")
	anonymous.Certificates = nil
	for _, c := range []struct {
		name           string
		dialer, server *tls.Config
		accepted       bool
	}{
		{"client to gateway", client.ClientConfig("cell-0"), gateway.GatewayConfig(), true},
		{"executor to gateway's link", anyNode(executor), anyNode(gateway), true},
		{"no certificate", anonymous, gateway.GatewayConfig(), false},
		{"forged client", forged.ClientConfig("cell-0"), gateway.GatewayConfig(), false},
		{"forged gateway", client.ClientConfig("cell-0"), issue(theirs, "cell-0", "gateway").GatewayConfig(), false},
		{"executor as a client", executor.ClientConfig("cell-0"), gateway.GatewayConfig(), false},
		{"executor as a gateway", client.ClientConfig("cell-0"), executor.GatewayConfig(), false},
		{"client as a node", anyNode(client), anyNode(gateway), false},
		{"another cell's node", anyNode(issue(ours, "cell-1", "executor")), anyNode(gateway), false},
	} {
		if err := handshake(c.dialer, c.server); (err == nil) != c.accepted {
			t.Errorf("%s: accepted should be %v, and the error is %v", c.name, c.accepted, err)
		}
	}
}

func handshake(dialer, server *tls.Config) error {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near, far := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
	defer near.Close()
	defer far.Close()
	served := make(chan error)
	go func() { served <- tls.Server(far, server).Handshake() }()
	return errors.Join(tls.Client(near, dialer).Handshake(), <-served)
}

// This is how a TLS library verifies a server when it has been told not to check the host.
func TestOnlyAGatewayPassesForAServer(t *testing.T) {
	authority := must(NewAuthority())
	roots := x509.NewCertPool()
	roots.AddCert(authority.Trust().Authorities[0])
	for _, kind := range []string{"gateway", "executor", "monitor", "warden"} {
		node := must(authority.IssueNode(Node{Cell: "cell-0", ID: "n1", Kind: kind, Incarnation: 1}))
		_, err := node.Certificate.Verify(x509.VerifyOptions{Roots: roots})
		if (err == nil) != (kind == "gateway") {
			t.Errorf("verifying a %s as a server gave %v", kind, err)
		}
	}
}
